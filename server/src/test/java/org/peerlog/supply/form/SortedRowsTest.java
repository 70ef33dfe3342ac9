package org.peerlog.supply.form;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** The test plays the engine, and gives the rows (N, N mod 10) in a shuffled order. */
class SortedRowsTest {
  private static final Verdict COMPLETE =
      new Verdict(
          List.of(), Map.of(), new Verdict.Stats(9, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0), Map.of());

  private final MemoryBudget memory = new MemoryBudget(1 << 20);
  private final MemoryAccount account = memory.open(new Asker(0, "tester"));
  private final Client client = new Client();

  @Test
  void aLimitKeepsTheFirstRowsInLittleMemory() {
    SummaryAnswer answer = ask("order by Digit desc limit 3");
    giveRows(answer, 100_000);
    assertThat(client.firsts).isEmpty();
    Verdict verdict = finish(answer);
    assertThat(client.firsts).containsExactly(Value.of(9), Value.of(19), Value.of(29));
    assertThat(verdict.missing()).isEmpty();
    assertThat(verdict.stats().rows()).isEqualTo(3);
  }

  @Test
  void withoutALimitEveryRowComesInOrder() {
    SummaryAnswer answer = ask("order by N desc");
    giveRows(answer, 3000);
    assertThat(finish(answer).isComplete()).isTrue();
    assertThat(client.firsts).hasSize(3000).isSortedAccordingTo(Collections.reverseOrder());
  }

  @Test
  void aLimitOfZeroGivesNoRows() {
    SummaryAnswer answer = ask("limit 0");
    giveRows(answer, 5);
    assertThat(finish(answer).stats().rows()).isZero();
  }

  @Test
  void anAnswerTooLargeToSortEndsTheQueryWithTheReasonLimit() {
    SummaryAnswer answer = ask("order by N");
    assertThatThrownBy(() -> giveRows(answer, 100_000)).isInstanceOf(MemoryLimitException.class);
    assertThat(finish(answer).missing()).map(Missing::reason).containsExactly(Missing.Reason.LIMIT);
  }

  @Test
  void rowsThatAreDroppedForOthersSakeMakeACompleteAnswerIncomplete() {
    SummaryAnswer answer = ask("order by N");
    var _ = giveRowsAndTakeTheirMemory(answer);
    assertThatThrownBy(() -> giveRows(answer, 1)).isInstanceOf(MemoryLimitException.class);
    assertThat(finish(answer).missing()).map(Missing::reason).containsExactly(Missing.Reason.BUSY);
  }

  @Test
  void anAnswerThatLosesItsMemoryAfterItsLastRowIsWholeOrIncomplete() {
    SummaryAnswer answer = ask("order by N");
    int rows = giveRowsAndTakeTheirMemory(answer);
    Verdict verdict = finish(answer);
    assertThat(verdict.isComplete()).isEqualTo(client.firsts.size() == rows);
  }

  @Test
  void noEventIsLostToADefaultMethod() throws NoSuchMethodException {
    for (Method event : Queries.Client.class.getMethods()) {
      assertThat(SummaryAnswer.class.getMethod(event.getName(), event.getParameterTypes()))
          .matches(method -> !method.isDefault());
    }
  }

  /** Returns how many rows it gave. */
  private int giveRowsAndTakeTheirMemory(SummaryAnswer answer) {
    int rows = 0;
    while (memory.heldBytes() < memory.limitBytes() - (190 << 10)) {
      answer.rows(List.of(Row.of(Value.of(rows++), Value.of(0))));
    }
    try (MemoryAccount other = memory.open(new Asker(7, "other"))) {
      other.reserve(200 << 10);
    }
    assertThat(account.isRevoked()).isTrue();
    return rows;
  }

  /** A virtual thread keeps its core until it blocks, and a node may have only one. */
  @Test
  void aLargeAnswerIsSortedOnAThreadThatGivesWayToOthers() {
    Query query = Query.parse("?- n@b(N, Digit) order by N.", Program.EMPTY);
    try (MemoryAccount roomy = new MemoryBudget(64 << 20).open(new Asker(0, "a"))) {
      var rows = new SortedRows(List.of("N", "Digit"), requireNonNull(query.ordering()), roomy);
      var answer = new SummaryAnswer(new Running(), rows, () -> rows, Value.of("a"), () -> false);
      answer.start(client);
      giveRows(answer, 100_000);
      var isVirtual = new CompletableFuture<Boolean>();
      var _ = client.verdict.thenRun(() -> isVirtual.complete(Thread.currentThread().isVirtual()));
      answer.verdict(COMPLETE);
      assertThat(isVirtual.join()).isFalse();
    }
  }

  private SummaryAnswer ask(String ending) {
    Query query = Query.parse("?- n@b(N, Digit) " + ending + ".", Program.EMPTY);
    var rows = new SortedRows(List.of("N", "Digit"), requireNonNull(query.ordering()), account);
    var answer = new SummaryAnswer(new Running(), rows, () -> rows, Value.of("a"), () -> false);
    answer.start(client);
    return answer;
  }

  private static void giveRows(SummaryAnswer answer, int count) {
    List<Integer> numbers = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    Collections.shuffle(numbers, new Random(1));
    numbers.forEach(n -> answer.rows(List.of(Row.of(Value.of(n), Value.of(n % 10)))));
  }

  private Verdict finish(SummaryAnswer answer) {
    answer.verdict(COMPLETE);
    return client.verdict.join();
  }

  private static final class Running implements Queries.Admitted {
    @Override
    public long queryId() {
      return 1;
    }

    @Override
    public void start(Queries.Client client) {}

    @Override
    public void cancel() {}
  }

  private static final class Client implements Queries.Client {
    final List<Value> firsts = new ArrayList<>();
    final CompletableFuture<Verdict> verdict = new CompletableFuture<>();

    @Override
    public void rows(List<Row> rows) {
      rows.forEach(row -> firsts.add(row.values()[0]));
    }

    @Override
    public void verdict(Verdict reached) {
      verdict.complete(reached);
    }

    @Override
    public void confirmed() {}

    @Override
    public void refused(Queries.Busy busy) {}
  }
}
