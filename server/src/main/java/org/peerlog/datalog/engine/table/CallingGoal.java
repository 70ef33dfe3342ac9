package org.peerlog.datalog.engine.table;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.evaluation.Evaluator;
import org.peerlog.datalog.engine.evaluation.Expansion;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.plan.Plan;

/**
 * The goal whose rules make a call.
 *
 * @param negated see {@link org.peerlog.datalog.engine.wire.ReturnAddress#negated}
 */
record CallingGoal(TableContext context, Evaluator evaluator, LongList negated) {
  Plan plan() {
    return evaluator.plan();
  }

  int level() {
    return negated.size();
  }

  /** Runs some of a subgoal's rules. Null if its peer's are too costly, and it then fails. */
  @Nullable Expansion unlessTooCostly(Subgoal subgoal, Supplier<Expansion> work) {
    if (evaluator.isQueryText()) {
      return work.get();
    }
    if (!evaluator.peer().isOutOfFuel()) {
      try {
        return work.get();
      } catch (MemoryLimitException e) {
        evaluator.peer().giveUp(e);
      }
    }
    context.router.fail(level(), evaluator.peer().outOfFuel());
    subgoal.fail();
    return null;
  }

  /** Each subgoal that rests on this must then {@linkplain Subgoal#fail fail}. */
  void report(Missing.Reason reason, String detail) {
    context.router.fail(level(), evaluator.peer().missing(reason, detail));
  }
}
