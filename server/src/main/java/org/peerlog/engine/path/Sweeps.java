package org.peerlog.engine.path;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.plan.Goal;
import org.peerlog.plan.Plan;
import org.peerlog.store.UnreadableException;
import org.peerlog.value.Date;

/**
 * Decides where walks begin, and paces them. A goal is swept at a peer once a walk has come there
 * with it, and then not again for a day. So a consortium whose queries never go deep never walks.
 */
final class Sweeps {
  private static final long DAY_MILLIS = 24 * 3_600_000;
  private static final int MOST_WAITING = 1024;
  private static final long TICK_MILLIS = 250;

  /** A worker that is busier than this begins walks at a fraction of the usual rate. */
  private static final int BUSY_PERCENT = 35;

  private static final int SLOWER_WHEN_BUSY = 5;

  private final Hints hints;
  private final WalkContext context;
  private final SequencedMap<Hints.PeerGoal, Sweep> waiting = new LinkedHashMap<>();
  private long forgetAt;
  private long tickAt = Long.MIN_VALUE;
  private long walksLeft;

  Sweeps(Hints hints, WalkContext context) {
    this.hints = hints;
    this.context = context;
    this.forgetAt = context.nowMillis() + DAY_MILLIS;
  }

  void request(PeerContext peer, Goal goal, Date today, long now) {
    if (now >= forgetAt) {
      forgetAt = now + DAY_MILLIS;
      hints.forgetSweeps();
    }
    var key = new Hints.PeerGoal(peer.id(), goal);
    if (hints.settings().walksPerSecond() > 0
        && waiting.size() < MOST_WAITING
        && !waiting.containsKey(key)
        && !hints.isSwept(key)
        && TailCalls.planOf(peer, goal) instanceof Plan plan) {
      // Nobody pays for the rules that a waiting sweep holds, so it may not outlast them.
      waiting.values().removeIf(other -> other.isOfOtherRulesThan(peer));
      waiting.put(key, new Sweep(key, today, peer.snapshot(), plan, context.randomLong()));
    }
  }

  long dueAt() {
    return waiting.isEmpty() ? Long.MAX_VALUE : walksLeft > 0 ? Long.MIN_VALUE : tickAt;
  }

  /** The first step of a walk, or null if the walker should end its slice. */
  WalkStep.@Nullable Visit next(long now) {
    if (dueAt() > now) {
      return null;
    }
    if (walksLeft == 0) {
      int slowdown = context.load() > BUSY_PERCENT ? SLOWER_WHEN_BUSY : 1;
      int perSecond = Math.ceilDiv(hints.settings().walksPerSecond(), slowdown);
      walksLeft = Math.ceilDiv(perSecond * TICK_MILLIS, 1000);
      tickAt = now + walksLeft * 1000 / perSecond;
    }
    Sweep sweep = waiting.firstEntry().getValue();
    try {
      if (sweep.next() instanceof Call call && call.isEligible()) {
        walksLeft--;
        hints.counter(Hints.Event.WALKS).increment();
        return new WalkStep.Visit(call.peer(), call, sweep.today, 0, context.randomLong(), null);
      }
      if (sweep.isOver()) {
        hints.markSwept(waiting.pollFirstEntry().getKey());
      }
    } catch (UnreadableException _) {
      waiting.pollFirstEntry(); // The next walk to come asks for it again.
    }
    return null;
  }
}
