package org.peerlog.datalog.engine.evaluation;

import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.EvaluationException;
import org.peerlog.datalog.plan.Operands;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Target;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;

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
