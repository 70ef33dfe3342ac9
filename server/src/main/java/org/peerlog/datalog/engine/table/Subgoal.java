package org.peerlog.datalog.engine.table;

import org.peerlog.datalog.engine.evaluation.Arguments;
import org.peerlog.datalog.engine.evaluation.Expansion;
import org.peerlog.datalog.value.Row;

/** One goal with one binding, being evaluated. Each subclass sends its answers somewhere else. */
abstract class Subgoal implements Expansion.Handler {
  /** The table of the subgoal's goal. */
  interface Owner {
    /** Carries out an expansion of the subgoal's rules. */
    void apply(Expansion expansion, Subgoal subgoal);

    /** See {@link Expansion.Handler#suspend}. */
    void park(Subgoal subgoal, int callSite, Arguments arguments, Row frame);
  }

  final Owner owner;

  /** Unique within its table, once one of its rules has been parked; until then 0. */
  int number;

  private boolean hasFailed;

  Subgoal(Owner owner) {
    this.owner = owner;
  }

  /** It rests on a call that failed, so some of its answers may never come. */
  final void fail() {
    if (!hasFailed) {
      hasFailed = true;
      tellOfFailure();
    }
  }

  final boolean hasFailed() {
    return hasFailed;
  }

  /** Tells all who get its answers. */
  abstract void tellOfFailure();

  @Override
  public void forward(int callSite, Arguments arguments) {
    throw new IllegalStateException("a tail call from a subgoal that has no return address");
  }

  @Override
  public void answerAndForward(int callSite, Arguments arguments) {
    answer(arguments.all());
    forward(callSite, arguments);
  }

  @Override
  public final void suspend(int callSite, Arguments arguments, Row frame) {
    owner.park(this, callSite, arguments, frame);
  }
}
