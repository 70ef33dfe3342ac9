package org.peerlog.datalog.engine.path;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.evaluation.Arguments;
import org.peerlog.datalog.engine.evaluation.Evaluator;
import org.peerlog.datalog.engine.evaluation.Expansion;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.plan.Callee;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.value.Row;

/**
 * Finds the tail calls that one subgoal makes to other peers, itself or by way of tail calls within
 * its peer. It makes no call and keeps no answer.
 *
 * <p>Invariant: whoever called the subgoal in this snapshot would cause every call that is found,
 * with the same return address. Some may be left out, since the work is bounded.
 */
final class TailCalls implements Expansion.Handler {
  static final int MOST = 64;

  private static final int MOST_FUEL = 16_384;

  private final PeerContext peer;
  private final Set<Call> leaving = new LinkedHashSet<>();
  private final Set<Call> answersToo = new HashSet<>();
  private final Set<Call> own = new HashSet<>();
  private final ArrayDeque<Pending> pending = new ArrayDeque<>();
  private final @Nullable Goal passedOver;
  private Plan plan;
  private int fuel;

  private record Pending(Plan plan, Row binding) {}

  private TailCalls(PeerContext peer, Plan plan, @Nullable Goal passedOver) {
    this.peer = peer;
    this.passedOver = passedOver;
    this.plan = plan;
  }

  /** Null unless any peer may call the goal, and it makes tail calls. */
  static @Nullable TailCalls of(PeerContext peer, Call subgoal) {
    return of(peer, subgoal, MOST, /* descends= */ true);
  }

  /**
   * @param most it looks no further once it has found so many
   * @param descends whether it follows the peer's calls of the same goal with other keys
   */
  static @Nullable TailCalls of(PeerContext peer, Call subgoal, int most, boolean descends) {
    if (!(Exports.planIfPublic(peer, subgoal.goal()) instanceof Plan plan && keepsAddress(plan))) {
      return null;
    }
    var calls = new TailCalls(peer, plan, descends ? null : subgoal.goal());
    calls.pending.add(new Pending(plan, subgoal.binding()));
    calls.expandAll(Math.min(most, MOST));
    return calls;
  }

  Set<Call> leaving() {
    return leaving;
  }

  /** Whether the call's arguments are also one of the subgoal's answers. */
  boolean isAnswerToo(Call call) {
    return answersToo.contains(call);
  }

  int fuel() {
    return fuel;
  }

  @Override
  public void forward(int callSite, Arguments arguments) {
    add(callSite, arguments, /* isAnswerToo= */ false);
  }

  private void add(int callSite, Arguments arguments, boolean isAnswerToo) {
    Callee callee = ((Step.Forward) plan.callSite(callSite).step()).target().callee();
    var call = new Call(arguments.peerId(), callee.goal(), arguments.binding().copy());
    if (call.peer() == peer.id()) {
      if (!call.goal().equals(passedOver)
          && Exports.planOwnCall(peer, plan, callee) instanceof Plan next
          && keepsAddress(next)
          && own.add(call)) {
        pending.add(new Pending(next, call.binding()));
      }
    } else if (call.peer() != Arguments.UNRESOLVED && call.isEligible() && leaving.size() < MOST) {
      leaving.add(call);
      if (isAnswerToo) {
        answersToo.add(call);
      }
    }
  }

  @Override
  public void answerAndForward(int callSite, Arguments arguments) {
    add(callSite, arguments, /* isAnswerToo= */ true);
  }

  @Override
  public void answer(Row answer) {}

  @Override
  public void suspend(int callSite, Arguments arguments, Row frame) {}

  /** A plan that joins another peer's answers passes on its address without the continuation. */
  private static boolean keepsAddress(Plan plan) {
    return plan.forwards() && !plan.joinsCalls();
  }

  private void expandAll(int most) {
    while (fuel < MOST_FUEL && leaving.size() < most && pending.poll() instanceof Pending next) {
      plan = next.plan;
      var evaluator = new Evaluator(peer, plan);
      Expansion expansion = evaluator.expand(next.binding, evaluator.hash(next.binding));
      fuel += 1 + expansion.fuel();
      expansion.replay(this);
    }
  }
}
