package org.peerlog.datalog.engine.evaluation;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.LocalGoal;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;

/** A plan as the {@link Solver} runs it. A plan has only one, which never changes. */
final class Routine {
  final Plan plan;
  final int frameSize;
  final int bindingWidth;
  final int answerWidth;

  /** The columns of an answer that are not its proof. */
  final int wanted;

  final int shapeHash;
  final @Nullable Instruction first;

  private Routine(Plan plan) {
    this.plan = plan;
    frameSize = plan.frameSize();
    bindingWidth = plan.bindingWidth();
    answerWidth = plan.answerWidth();
    wanted = plan.goal().adornment().wanted();
    shapeHash = plan.shapeHash();
    first = Instruction.of(plan.roots(), 1);
  }

  static Routine of(Plan plan) {
    return plan.attachment() instanceof Routine made
        ? made
        : (Routine) plan.attach(new Routine(plan));
  }

  /** The same; but if the plan only passes on a call and its answers, then the callee's. */
  static Routine answering(Plan plan) {
    Branch[] roots = plan.roots();
    if (plan.goal().evidence() == Evidence.NONE
        && roots.length == 1
        && roots[0].step() instanceof Step.Call(var target, var match, var _, var refinement)
        && refinement == null
        && target.local() instanceof LocalGoal callee
        && target.callee().goal().evidence() == Evidence.NONE
        && target.arguments().size() == plan.bindingWidth() + 1
        && target.arguments().startsWithSlots(Plan.BINDING_SLOT, plan.bindingWidth())
        && match.width() == plan.answerWidth()
        && match.columns().startsWithSlots(match.firstNew(), match.width())
        && roots[0].next().length == 1
        && roots[0].next()[0].step() instanceof Step.Emit emit
        && emit.answer().startsWithSlots(match.firstNew(), match.width())) {
      return of(callee.plan());
    }
    return of(plan);
  }
}
