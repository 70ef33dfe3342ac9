package org.peerlog.engine.origin;

import org.peerlog.engine.wire.Route;

/** Says when a suspected node or link has held an attempt up for long enough to go round it. */
final class SuspectWatch {
  /** How often an attempt that involves a suspected node considers starting over without it. */
  private static final long HEDGE_REVIEW_MILLIS = 25;

  private final CoordinatorContext context;
  private final RoutePlanner routePlanner;
  private final Blame blame;

  final Hedging hedging = new Hedging();

  private long reviewHedgeAt;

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

  /** If the origin suspects that node too, the link is not what is at fault. */
  boolean shouldAvoidLink(Attempt attempt, int reporter, int silent, long now) {
    return !context.health().isSilent(silent)
        && attempt.hasOutstanding(reporter, silent)
        && hedging.isDue(attempt.probes.stalledMillis(now), attempt.millisAtStake(now))
        && routePlanner.hasWayAround(reporter, silent);
  }
}
