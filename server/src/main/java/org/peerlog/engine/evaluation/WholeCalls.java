package org.peerlog.engine.evaluation;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.peerlog.plan.Adornment;
import org.peerlog.plan.Evidence;
import org.peerlog.plan.Goal;
import org.peerlog.plan.Operand;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Step;
import org.peerlog.plan.Target;

/**
 * Compares a goal's tail calls with the calls that its relation makes when it is asked for whole. A
 * relation that only passes its caller's key on needs no mode of its own, and is still as closed as
 * the relation that it calls.
 */
public final class WholeCalls {
  private final PeerContext peer;
  private final Set<List<Goal>> compared = new HashSet<>();

  private WholeCalls(PeerContext peer) {
    this.peer = peer;
  }

  /** Whether a call with nothing given would give each callee all that this goal gives it. */
  public static boolean cover(PeerContext peer, Goal goal) {
    var columns = new byte[goal.adornment().arity()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = (byte) i;
    }
    var whole = new Goal(goal.relation(), new Adornment(columns), Evidence.NONE);
    return new WholeCalls(peer).covers(whole, goal);
  }

  private boolean covers(Goal wider, Goal goal) {
    if (givesAsMuch(wider, goal) || !compared.add(List.of(wider, goal))) {
      return true;
    }
    // Any member may ask for the plans as written, and they leave no value out of a call.
    // Only tail calls are compared, so a helper that makes any other call is not covered.
    if (!(peer.planner.plan(goal) instanceof Plan plan
        && !plan.joinsCalls()
        && peer.planner.asWritten().plan(wider) instanceof Plan widerPlan)) {
      return false;
    }
    for (int site = 0; site < plan.callSites(); site++) {
      if (plan.callSite(site).step() instanceof Step.Forward(Target tail)) {
        List<Target> calls = callsOf(widerPlan, tail.callee().goal().relation());
        if (calls.isEmpty() || !calls.stream().allMatch(call -> covers(call, tail))) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean covers(Target wider, Target tail) {
    boolean areOwn = wider.peer().equals(Operand.Slot.SELF) && tail.peer().equals(wider.peer());
    return areOwn
        ? covers(wider.callee().goal(), tail.callee().goal())
        : givesAsMuch(wider.callee().goal(), tail.callee().goal());
  }

  private static List<Target> callsOf(Plan plan, String relation) {
    return IntStream.range(0, plan.callSites())
        .mapToObj(site -> plan.callSite(site).step())
        .<Target>mapMulti(
            (step, found) -> {
              switch (step) {
                case Step.Forward forward -> found.accept(forward.target());
                case Step.Call call -> found.accept(call.target());
                default -> {}
              }
            })
        .filter(target -> target.callee().goal().relation().equals(relation))
        .toList();
  }

  private static boolean givesAsMuch(Goal wider, Goal goal) {
    Adornment given = goal.adornment();
    return wider.adornment().arity() == given.arity()
        && IntStream.range(0, given.arity())
            .allMatch(column -> wider.adornment().isGiven(column) || !given.isGiven(column));
  }
}
