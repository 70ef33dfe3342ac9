package org.peerlog.node.query;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.api.Queries;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.api.Verdict;
import org.peerlog.fairness.Asker;
import org.peerlog.language.Program;
import org.peerlog.language.Query;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.memory.MemoryBudget;
import org.peerlog.memory.MemoryLimitException;
import org.peerlog.value.Dates;
import org.peerlog.value.Row;
import org.peerlog.value.Value;

/** The test plays the engine, and gives the rows (N, N mod 10) in a shuffled order. */
class OrderedAnswerTest {
  private static final Verdict COMPLETE =
      new Verdict(List.of(), Map.of(), new Verdict.Stats(9, 0, 0, 0, 0, 0, 0, 1, 0, 0), Map.of());

  private final MemoryBudget memory = new MemoryBudget(1 << 20);
  private final Queue<Runnable> background = new ArrayDeque<>();
  private final Client client = new Client();

  @AfterEach
  void allMemoryIsGivenBack() {
    assertThat(memory.heldBytes()).isZero();
  }

  @Test
  void aLimitKeepsTheFirstRowsInLittleMemory() {
    OrderedAnswer answer = ask("order by Digit desc limit 3");
    giveRows(answer, 100_000);
    assertThat(client.firsts).isEmpty();
    Verdict verdict = finish(answer);
    assertThat(client.firsts).containsExactly(Value.of(9), Value.of(19), Value.of(29));
    assertThat(verdict.missing()).isEmpty();
    assertThat(verdict.stats().rows()).isEqualTo(3);
  }

  @Test
  void withoutALimitEveryRowComesInOrder() {
    OrderedAnswer answer = ask("order by N desc");
    giveRows(answer, 3000);
    assertThat(finish(answer).isComplete()).isTrue();
    assertThat(client.firsts).hasSize(3000).isSortedAccordingTo(Collections.reverseOrder());
  }

  @Test
  void aLimitOfZeroGivesNoRows() {
    OrderedAnswer answer = ask("limit 0");
    giveRows(answer, 5);
    assertThat(finish(answer).stats().rows()).isZero();
  }

  @Test
  void anAnswerTooLargeToSortEndsTheQueryWithTheReasonLimit() {
    OrderedAnswer answer = ask("order by N");
    assertThatThrownBy(() -> giveRows(answer, 100_000)).isInstanceOf(MemoryLimitException.class);
    assertThat(finish(answer).missing()).map(Missing::reason).containsExactly(Missing.Reason.LIMIT);
  }

  @Test
  void rowsThatAreDroppedForOthersSakeMakeACompleteAnswerIncomplete() {
    OrderedAnswer answer = ask("order by N");
    giveRows(answer, 4000);
    try (MemoryAccount other = memory.open(new Asker(7, "other"))) {
      other.reserve(200 << 10);
    }
    assertThat(finish(answer).missing()).map(Missing::reason).containsExactly(Missing.Reason.BUSY);
  }

  @Test
  void ofARefusalAndAVerdictTheFirstCounts() {
    OrderedAnswer early = ask("limit 2");
    giveRows(early, 5);
    early.refused(Queries.Busy.FOR_A_SECOND);
    early.verdict(COMPLETE);
    assertThat(background).isEmpty();

    OrderedAnswer late = ask("limit 2");
    giveRows(late, 5);
    late.verdict(COMPLETE);
    late.refused(Queries.Busy.FOR_A_SECOND);
    background.remove().run();
    assertThat(client.refusals).isEqualTo(1);
    assertThat(client.firsts).hasSize(2);
  }

  @Test
  void cancellingFreesTheRows() {
    OrderedAnswer answer = ask("order by N");
    giveRows(answer, 100);
    assertThat(memory.heldBytes()).isPositive();
    answer.cancel();
  }

  @Test
  void noEventIsLostToADefaultMethod() throws NoSuchMethodException {
    for (Method event : Queries.Client.class.getMethods()) {
      assertThat(OrderedAnswer.class.getMethod(event.getName(), event.getParameterTypes()))
          .matches(method -> !method.isDefault());
    }
  }

  private OrderedAnswer ask(String ending) {
    Query query = Query.parse("?- n@b(N, Digit) " + ending + ".", Program.EMPTY);
    var question =
        new Question(
            new Peer(0, Value.of("a"), 0, 1),
            "tester",
            false,
            query,
            Map.of(),
            Dates.TODAY,
            Duration.ofMinutes(1));
    var answer =
        new OrderedAnswer(
            new Running(), question, requireNonNull(query.ordering()), memory, background::add);
    answer.start(client);
    return answer;
  }

  private static void giveRows(OrderedAnswer answer, int count) {
    List<Integer> numbers = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    Collections.shuffle(numbers, new Random(1));
    numbers.forEach(n -> answer.rows(List.of(Row.of(Value.of(n), Value.of(n % 10)))));
  }

  private Verdict finish(OrderedAnswer answer) {
    answer.verdict(COMPLETE);
    while (background.poll() instanceof Runnable task) {
      task.run();
    }
    return requireNonNull(client.verdict);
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
    @Nullable Verdict verdict;
    int refusals;

    @Override
    public void rows(List<Row> rows) {
      rows.forEach(row -> firsts.add(row.values()[0]));
    }

    @Override
    public void verdict(Verdict reached) {
      verdict = reached;
    }

    @Override
    public void confirmed() {}

    @Override
    public void refused(Queries.Busy busy) {
      refusals++;
    }
  }
}
