package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.wire.Subquery;
import org.peerlog.plan.Branch;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Step;
import org.peerlog.plan.Target;
import org.peerlog.store.Page;
import org.peerlog.value.Value;

/**
 * One call in one table's rules: where it leads when it stays at this peer, and what it has sent.
 */
final class CallSite {
  private final SubgoalTable caller;
  private final Branch branch;
  private final Target target;

  private boolean resolved;
  private @Nullable SubgoalTable selfContainedCallee;
  private @Nullable CallTable table;
  private @Nullable Subquery lastForwarded;

  CallSite(SubgoalTable caller, Branch branch, Target target) {
    this.caller = caller;
    this.branch = branch;
    this.target = target;
  }

  /** The call's answers, if it stays at this peer and can be finished at once. */
  @Nullable Page onTheSpot(Value[] arguments, long deadlineFuel) {
    if (!arguments[arguments.length - 1].equals(caller.visit.peer.name())) {
      return null;
    }
    if (!resolved) {
      resolved = true;
      Plan plan = caller.site.switchboard.ownPlan(caller, target.callee(), _ -> {});
      // Finished answers are the same at every level, so all levels share the first's.
      selfContainedCallee =
          plan != null && plan.isSelfContained() ? caller.visit.table(plan, LongList.of()) : null;
    }
    return selfContainedCallee == null
        ? null
        : selfContainedCallee.onTheSpot(arguments, deadlineFuel);
  }

  /** Makes the call, and parks the frame until answers come. */
  void park(Subgoal subgoal, Value[] frame, Value[] arguments) {
    if (table == null) {
      table =
          branch.step() instanceof Step.Await await
              ? new AwaitTable(caller, branch, await)
              : new JoinTable(caller, branch, (Step.Call) branch.step());
    }
    subgoal.postpone();
    table.park(subgoal, frame, arguments);
  }

  void forward(Subgoal.Forwarding subgoal, Value[] arguments) {
    if (lastForwarded == null || !lastForwarded.address().equals(subgoal.address)) {
      lastForwarded = new Subquery(target.callee().goal(), subgoal.address, caller.negated, true);
    }
    subgoal.postpone();
    caller.site.switchboard.call(caller, target.callee(), lastForwarded, subgoal.tag, arguments);
  }
}
