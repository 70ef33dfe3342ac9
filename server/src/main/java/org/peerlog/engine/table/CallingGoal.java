package org.peerlog.engine.table;

import it.unimi.dsi.fastutil.longs.LongList;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.evaluation.Evaluator;
import org.peerlog.plan.Plan;

/**
 * The goal whose rules make a call.
 *
 * @param negated see {@link org.peerlog.engine.wire.ReturnAddress#negated}
 */
record CallingGoal(TableContext context, Evaluator evaluator, LongList negated) {
  Plan plan() {
    return evaluator.plan();
  }

  int level() {
    return negated.size();
  }

  void fail(Missing.Reason reason, String detail) {
    context.router.fail(level(), evaluator.peer().missing(reason, detail));
  }
}
