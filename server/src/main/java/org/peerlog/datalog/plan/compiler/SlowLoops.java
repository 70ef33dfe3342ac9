package org.peerlog.datalog.plan.compiler;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.plan.Callee;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Operand;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.plan.Target;

/** Tells whether a goal recurses across peers in a way that remembered paths can't shorten. */
final class SlowLoops {
  /** It looks no further into the goal's helpers. */
  private static final int MOST_PLANS = 32;

  private final Plan first;
  private final Function<Goal, @Nullable Plan> plans;
  private final Set<Plan> seen = new HashSet<>();
  private boolean forwardsToItself;
  private boolean joinsItselfElsewhere;
  private boolean joinsItselfHere;
  private boolean joinsCalls;

  private SlowLoops(Plan first, Function<Goal, @Nullable Plan> plans) {
    this.first = first;
    this.plans = plans;
  }

  /**
   * The cause and its cure, or null if there is nothing to warn of.
   *
   * @param plans those that the asker may see
   */
  static @Nullable String warningFor(Plan plan, Function<Goal, @Nullable Plan> plans) {
    var loops = new SlowLoops(plan, plans);
    loops.visit(plan, /* isTail= */ true);
    return loops.cause() instanceof String cause
        ? "a long chain of %s is followed hop by hop, since %s"
            .formatted(ProgramExtension.installed().writtenName(plan.goal().relation()), cause)
        : null;
  }

  private @Nullable String cause() {
    if (joinsItselfElsewhere) {
      return "the answers of its recursive call come back to this peer; make that call the last of"
          + " its rule, with the head's free columns as its own";
    } else if (forwardsToItself && joinsCalls) {
      return "one of its rules waits for another peer's answer; ask that peer from another"
          + " relation, such as a status";
    } else if (forwardsToItself && !first.isPublic()) {
      return "it is not exported to all";
    } else if (joinsItselfHere && joinsCalls) {
      return "this peer asks the others one step at a time; let each peer call the next, in the"
          + " last place of a rule";
    }
    return null;
  }

  private void visit(Plan plan, boolean isTail) {
    if (plan.staysAtPeer() || seen.size() == MOST_PLANS || !seen.add(plan)) {
      return;
    }
    Fuel.spend(plan.callSites(), 0);
    joinsCalls |= isTail && plan.joinsCalls();
    for (int i = 0; i < plan.callSites(); i++) {
      Step step = plan.callSite(i).step();
      if (step instanceof Step.Forward(Target target)) {
        visit(target, isTail);
      } else if (step instanceof Step.Await await) {
        visit(await.target(), /* isTail= */ false);
      } else if (step instanceof Step.Call call) {
        visit(call.target(), /* isTail= */ false);
        if (call.refinement() instanceof Plan refinement) {
          visit(refinement, /* isTail= */ false);
        }
      }
    }
  }

  private void visit(Target target, boolean isTail) {
    boolean isHere = target.peer().equals(Operand.Slot.SELF);
    Goal goal = target.callee().goal();
    if (target.callee() instanceof Callee.Inline(Plan body)) {
      visit(body, isTail);
    } else if (target.callee() instanceof Callee.Deferred) {
      return; // It repeats the rest of a body that has been seen.
    } else if (goal.relation().equals(first.goal().relation())) {
      forwardsToItself |= !isHere && isTail;
      joinsItselfElsewhere |= !isHere && !isTail;
      // One that gives fewer columns is the planner's own, more general question.
      joinsItselfHere |= isHere && !isTail && goal.adornment().given() >= first.bindingWidth();
    } else if (isHere && plans.apply(goal) instanceof Plan helper) {
      visit(helper, isTail);
    }
  }
}
