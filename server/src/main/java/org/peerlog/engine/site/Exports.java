package org.peerlog.engine.site;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.wire.Subquery;
import org.peerlog.plan.Callee;
import org.peerlog.plan.Goal;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Target;
import org.peerlog.value.Value;

/**
 * Finds the plan that a call may run, or refuses the call.
 *
 * <p>Invariant: a call from another peer, or from an auditor's text, gets a plan only if the newest
 * rules export its relation to that caller. A call from another peer or from any query's text must
 * also fit the newest rules' modes.
 */
final class Exports {
  private Exports() {}

  /** The plan of a call, if it stays at its peer and may be finished on the spot. */
  static @Nullable Plan selfContained(SubgoalTable caller, Target target, Value[] frame) {
    if (target.local() != null) {
      return target.local().plan();
    }
    return target.arguments().last(frame).equals(caller.visit.name)
            && ownPlan(caller, target.callee()) instanceof Plan plan
            && plan.isSelfContained()
        ? plan
        : null;
  }

  /** The plan for a call that stays at its peer; null if it is refused. */
  static @Nullable Plan ownPlan(SubgoalTable caller, Callee callee) {
    if (callee instanceof Callee.Inline inline) {
      return inline.plan();
    }
    if (!caller.plan.source().isQueryText()) {
      return caller.visit.plan(callee.goal());
    }
    return callee instanceof Callee.OfQuery
        ? requireNonNull(caller.site.queryText).planner().plan(callee.goal())
        : plan(caller.visit, callee.goal(), outsider(caller));
  }

  /** A peer's own rules may call anything there, as may its owner. An auditor's text may not. */
  static @Nullable Peer outsider(SubgoalTable caller) {
    return caller.plan.source().isQueryText() && !requireNonNull(caller.site.queryText).isOwners()
        ? caller.visit.peer
        : null;
  }

  /**
   * Null if the call is refused.
   *
   * @param outsider the caller, unless it may read private relations
   */
  static @Nullable Plan plan(PeerContext visit, Goal goal, @Nullable Peer outsider) {
    Plan plan = visit.planForOutsider(goal);
    return plan == null
            || outsider == null
            || visit.isPublic(plan)
            || visit.refusal(goal.relation(), outsider) == null
        ? plan
        : null;
  }

  /** Says why there is no {@link #plan}. */
  static void refuse(int level, PeerContext visit, Goal goal, @Nullable Peer outsider) {
    visit.site.outbox.fail(
        level,
        outsider != null && visit.refusal(goal.relation(), outsider) instanceof Missing refusal
            ? refusal
            : visit.planner.modeRefusal(goal, visit.snapshot.currentProgram()) instanceof String why
                ? visit.missing(Missing.Reason.NO_MODE, why)
                : visit.missing(
                    Missing.Reason.UNKNOWN_RELATION,
                    "it has no relation %s with %d columns"
                        .formatted(goal.relation(), goal.adornment().arity())));
  }

  /**
   * A continuation shows answers to third peers, so it goes no further than a relation that not all
   * may read, nor than one that may be a go-between for such a relation.
   *
   * @param isEntry false for a tail call inside one peer, whose answers are its caller's
   */
  static Subquery admitted(Subquery subquery, PeerContext visit, Plan plan, boolean isEntry) {
    return subquery.address().continuation() == null
            || (!plan.joinsCalls() && (!isEntry || visit.isPublic(plan)))
        ? subquery
        : subquery.withoutContinuation();
  }
}
