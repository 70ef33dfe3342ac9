package org.peerlog.datalog.engine.evaluation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.SharedMemory;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** When a remembered expansion may stand in for the interpreter. */
class EvaluatorTest {
  private static final Program RULES =
      Program.parse(
          """
          .decl stock(item: int).
          total(N) :- N = count { X : stock(X) }.
          .mode share(+, ?).
          share(K, S) :- total(N), S = N / K.
          .mode overdue(+, ?).
          overdue(Days, N) :- total(N), 1970-01-01 + Days < today.
          """);

  private static final long RULES_BYTES = 100_000;

  private final Workspace workspace = new Workspace(new ExpansionCache(1 << 16, 1));
  private final Planner planner = Planner.of(RULES);
  private final MemoryBudget memory = new MemoryBudget(1 << 20);
  private final SharedMemory rulesMemory = new SharedMemory(0, this, () -> RULES_BYTES);
  private Program installed = RULES;
  private int reads;

  @Test
  void aLaterQueryReadsNothingAndStillCountsTheFactsThatItsAnswerRestsOn() {
    assertThat(share(query(new Stock(1, 1, 6)), 2)).isEqualTo("[3]");
    PeerContext later = query(new Stock(1, 1, 6));
    assertThat(share(later, 2)).isEqualTo("[3]");
    assertThat(reads).isEqualTo(1);
    assertThat(later.takeWork().factsRead()).isEqualTo(6);
  }

  @Test
  void peersThatShareAPlanDoNotShareItsExpansions() {
    assertThat(share(query(new Stock(1, 1, 6)), 2)).isEqualTo("[3]");
    assertThat(share(query(new Stock(2, 1, 8)), 2)).isEqualTo("[4]");
  }

  /** The second binding reuses the query's costly total, and so makes no lookup of its own. */
  @Test
  void aWriteSpoilsAnExpansionThatRestsOnAnEarlierInlineCall() {
    PeerContext first = query(new Stock(1, 1, 1000));
    assertThat(share(first, 2)).isEqualTo("[500]");
    assertThat(share(first, 4)).isEqualTo("[250]");
    assertThat(reads).isEqualTo(1);
    assertThat(share(query(new Stock(1, 2, 800)), 4)).isEqualTo("[200]");
  }

  @Test
  void aQueryWithAnotherDateDoesNotShareAnExpansion() {
    assertThat(answers(query(new Stock(1, 1, 6), 3), "overdue", 2)).isEqualTo("[6]");
    assertThat(answers(query(new Stock(1, 1, 6), 2), "overdue", 2)).isEmpty();
  }

  @Test
  void aSiteIsChargedForAProgramOnlyIfItIsNoLongerInstalled() {
    var _ = query(new Stock(1, 1, 6));
    long usual = memory.heldBytes();
    installed = Program.EMPTY;
    var _ = query(new Stock(1, 1, 6));
    assertThat(memory.heldBytes()).isGreaterThan(2 * usual);
  }

  @Test
  void aSiteHoldsItsRulesUntilItsAccountIsClosed() {
    PeerContext site = query(new Stock(1, 1, 6));
    long usual = memory.heldBytes();
    rulesMemory.abandon();
    assertThat(memory.heldBytes()).isGreaterThanOrEqualTo(usual + RULES_BYTES);
    site.query.memory.close();
    assertThat(memory.heldBytes()).isZero();
  }

  private PeerContext query(Snapshot snapshot) {
    return query(snapshot, 0);
  }

  private PeerContext query(Snapshot snapshot, int today) {
    var peer = new Peer(0, Value.of("a"), 0, 1);
    var query =
        new QueryContext(
            new Directory(1, List.of(), List.of()),
            peer,
            requireNonNull(Date.ofEpochDay(today)),
            EngineLimits.usual(0),
            memory.open(new Asker(0, "tester")),
            workspace);
    return new PeerContext(query, peer, snapshot, planner, _ -> {});
  }

  private String share(PeerContext peer, long divisor) {
    return answers(peer, "share", divisor);
  }

  private String answers(PeerContext peer, String relation, long given) {
    var goal = new Goal(relation, new Adornment(new byte[] {Adornment.BOUND, 0}), Evidence.NONE);
    Plan plan = requireNonNull(planner.plan(goal));
    var evaluator = new Evaluator(peer, plan);
    Row binding = Row.of(Value.of(given));
    var in = evaluator.expand(binding, evaluator.hash(binding)).effects().reader();
    List<String> answers = new ArrayList<>();
    while (in.remaining() > 0) {
      assertThat(in.getInt()).isEqualTo(Expansion.ANSWER);
      answers.add(in.getRow(new Row()).toString());
    }
    return String.join(" ", answers);
  }

  /** Every version writes to the one relation. */
  private final class Stock implements Snapshot {
    private final long generation;
    private final long version;
    private final int items;

    Stock(long generation, long version, int items) {
      this.generation = generation;
      this.version = version;
      this.items = items;
    }

    @Override
    public void holdPrograms(MemoryAccount holder, int peer) {
      rulesMemory.hold(holder, peer);
    }

    @Override
    public long generation() {
      return generation;
    }

    @Override
    public long version() {
      return version;
    }

    @Override
    public Program program() {
      return RULES;
    }

    @Override
    public Program currentProgram() {
      return installed;
    }

    @Override
    public long epoch() {
      return 1;
    }

    @Override
    public boolean isUnchanged(int keyHash, long otherVersion) {
      return otherVersion == version;
    }

    @Override
    public Page read(Index index, Value[] key) {
      reads++;
      return new Page(
          LongStream.range(0, items).mapToObj(Value::of).toArray(Value[]::new), items, null);
    }
  }
}
