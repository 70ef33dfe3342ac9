package org.peerlog.datalog.engine.origin;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.Route;

/**
 * Says when a slow or suspected node, or a link, has held an attempt up for long enough to go round
 * it.
 */
final class SuspectWatch {
  /** How often an attempt that involves a suspected node considers starting over without it. */
  private static final long HEDGE_REVIEW_MILLIS = 25;

  /** How long an attempt bears with a lagging node. */
  private static final long SLOW_MILLIS = 2000;

  private static final int LATE_LOOKS = Integer.getInteger("lateLooks", 1000);

  private final CoordinatorContext context;
  private final RoutePlanner routePlanner;
  private final Blame blame;

  final Hedging hedging = new Hedging();

  private long reviewHedgeAt;
  private boolean hasLeftSlowNode;

  SuspectWatch(CoordinatorContext context, RoutePlanner routePlanner, Blame blame, long startedAt) {
    this.context = context;
    this.routePlanner = routePlanner;
    this.blame = blame;
    reviewHedgeAt = startedAt;
  }

  long reviewsAt(Attempt attempt) {
    return attempt.involvesSuspect() ? reviewHedgeAt : Long.MAX_VALUE;
  }

  boolean shouldStartOver(Attempt attempt, long now) {
    if (now < reviewHedgeAt || !attempt.involvesSuspect()) {
      return false;
    }
    reviewHedgeAt = now + HEDGE_REVIEW_MILLIS;
    return isHeldUpBySuspect(attempt, now);
  }

  /** An attempt that waits for no suspect goes on, and so does one with no better route. */
  private boolean isHeldUpBySuspect(Attempt attempt, long now) {
    long suspected = attempt.probes.suspectedMillis(now);
    if (suspected < 0 || !hedging.isDue(suspected, attempt.millisAtStake(now))) {
      return false;
    }
    Route next = routePlanner.route(now, blame::calledPeers);
    return !next.suspected().equals(attempt.route.suspected())
        || !next.down().equals(attempt.route.down());
  }

  /**
   * A lagging node that the attempt waits for, though a prompt one has the same peer; or null. The
   * query may just be a long one, so it turns only once, and while it has time to redo its work.
   */
  @Nullable Integer slowNode(Attempt attempt, long now, long deadline) {
    // An experiment that lost: see journal/twins.md.
    if (!hasLeftSlowNode && attempt.walk() != null) {
      for (var late : attempt.probes.silentLooks.int2IntEntrySet()) {
        if (late.getIntValue() >= LATE_LOOKS && attempt.probes.silentLooks.size() * 4 <= attempt.nodes.size()) {
          hasLeftSlowNode = true;
          return late.getIntKey();
        }
      }
    }
    long patience = Math.min(SLOW_MILLIS, (deadline - attempt.startedAt) / Hedging.AGE_DIVISOR);
    if (hasLeftSlowNode
        || now - attempt.startedAt < patience
        || attempt.millisAtStake(now) > deadline - now) {
      return null;
    }
    for (Ledger.Outstanding each : attempt.probes.outstanding()) {
      int node = each.message().node();
      if (context.links().isLagging(node)
          && context.directory().peer(each.message().peer()) instanceof Peer peer
          && peer.livesOn(node)
          && peer.othersThan(node).stream().anyMatch(other -> isPrompt(peer, other))) {
        hasLeftSlowNode = true;
        return node;
      }
    }
    return null;
  }

  private boolean isPrompt(Peer peer, int node) {
    return !context.health().isSilent(node)
        && !context.links().isLagging(node)
        && !routePlanner.isUnavailable(peer.id(), node);
  }

  /** If the origin suspects that node too, the link is not what is at fault. */
  boolean shouldAvoidLink(Attempt attempt, int reporter, int silent, long now) {
    return !context.health().isSilent(silent)
        && attempt.hasOutstanding(reporter, silent)
        && hedging.isDue(attempt.probes.stalledMillis(now), attempt.millisAtStake(now))
        && routePlanner.hasWayAround(reporter, silent);
  }
}
