package org.peerlog.datalog.plan.compiler;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.access.TwoCopies.eventually;

import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Plan;

class PlanCacheTest {
  private static final int COLUMNS = 16;
  private static final String RULES = "p(1" + ", 1".repeat(COLUMNS - 1) + ").";

  @Test
  void aPlanThatIsHeldStaysTheSameWhileOthersAreDropped() {
    Planner planner = Planner.of(Program.parse(RULES));
    Plan held = planner.plan(goal(0));
    var unheld = new WeakReference<>(planner.plan(goal(1)));
    for (int pattern = 2; pattern < 20_000; pattern++) {
      assertThat(planner.plan(goal(pattern))).isNotNull();
    }
    eventually(() -> isCollected(unheld));
    assertThat(planner.plan(goal(0))).isSameAs(held);
  }

  @Test
  void aPlannerDoesNotKeepItsProgramAlive() {
    var planner = new WeakReference<>(Planner.of(Program.parse(RULES)));
    eventually(() -> isCollected(planner));
  }

  @Test
  void aPreparedQueryNeedsNoMorePlanningUnlessWhatItMayReadHasChanged() {
    Program program = Program.parse("secret(1).");
    Query query =
        Query.parse("q(X) :- r(X), not r(2). r(X) :- secret(X), s@b(X). ?- q(X).", program);
    Planner planner = Planner.of(program);
    planner.prepare(query, Evidence.NONE, program, _ -> true);

    var steps = new AtomicLong();
    Planner prepared = planner.forQuery(query, program, _ -> true);
    Fuel.runPaidBy(
        (more, _) -> steps.addAndGet(more),
        () -> {
          prepared.plan(query, Evidence.NONE);
          requireNonNull(
              prepared.plan(
                  new Goal("r", new Adornment(new byte[] {Adornment.FIXED}), Evidence.NONE)));
        });
    assertThat(steps).hasValue(0);
    assertThat(planner.forQuery(query, program, _ -> false)).isNotSameAs(prepared);
    planner.forget(query);
    assertThat(planner.forQuery(query, program, _ -> true)).isNotSameAs(prepared);
  }

  private static boolean isCollected(WeakReference<?> reference) {
    System.gc();
    return reference.refersTo(null);
  }

  private static Goal goal(int pattern) {
    var columns = new byte[COLUMNS];
    for (int i = 0; i < COLUMNS; i++) {
      columns[i] = (pattern >> i & 1) == 1 ? Adornment.BOUND : Adornment.IGNORED;
    }
    return new Goal("p", new Adornment(columns), Evidence.NONE);
  }
}
