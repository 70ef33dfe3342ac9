package org.peerlog.engine.evaluation;

import org.peerlog.plan.Branch;
import org.peerlog.plan.EvaluationException;
import org.peerlog.plan.Operands;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Target;
import org.peerlog.value.SizeLimits;
import org.peerlog.value.Value;

/** Where the interpreter puts what comes of one plan: an expansion, or an inline call's answers. */
abstract class Output {
  final Plan plan;

  /** The work must stop once the interpreter has spent this much in all. */
  final int fuelLimit;

  Output(Plan plan, int fuelLimit) {
    this.plan = plan;
    this.fuelLimit = fuelLimit;
  }

  abstract void answer(Operands columns, Value[] frame);

  /** A call that can't be answered inline. */
  abstract void call(Branch branch, Target target, Value[] frame);

  abstract void pause(Paused rest);

  abstract void fail(EvaluationException error);

  /** Whether the first so many values may be one row or binding. If not, the rule has failed. */
  final boolean admits(Value[] values, int count) {
    boolean fits = SizeLimits.textBytes(values, count) <= SizeLimits.ROW_TEXT_BYTES;
    if (!fits) {
      fail(new EvaluationException(SizeLimits.LONG_ROW));
    }
    return fits;
  }
}
