package org.peerlog.node.admission;

/**
 * How many queries this origin may have running: a congestion window. Its signal is the time that a
 * query spent in queues along its longest chain of messages, so a hub several hops away is felt as
 * directly as this node, while distance and a query's own size are not felt at all.
 *
 * <p>Queueing grows in step with all origins' windows, so each steers for the window it had, times
 * the delay it wants, over the delay it got, as in FAST TCP. That takes a round or two either way,
 * which matters because most origins hear from only a few queries.
 *
 * <p>With hundreds of origins even one query each may be too many, so a window below one spaces its
 * queries out.
 */
final class Window {
  private static final double SMALLEST = 0.05;
  private static final double MOST_GROWTH = 3;

  /** Queueing should take this share of a query's time, within limits. */
  private static final int TARGET_SHARE = 20;

  private static final long LEAST_TARGET_MILLIS = 100;
  private static final long MOST_TARGET_MILLIS = 1000;

  /** How long a peak of use, or a cut, is remembered. */
  private static final long MEMORY_MILLIS = 5000;

  private final int initial;
  private double size;
  private int running;
  private int peak;
  private long learntAt;
  private long reviewedAt;
  private long pausedUntil;

  Window(int initial, long now) {
    this.initial = initial;
    this.size = initial;
    this.learntAt = now;
    this.reviewedAt = now;
    this.pausedUntil = now;
  }

  boolean hasRoom(long now) {
    return running < Math.max(1, Math.round(size)) && now >= pausedUntil;
  }

  /** Whether congestion has not cut it below where it began. */
  boolean isOpen() {
    return size >= initial;
  }

  void enter(Ticket ticket) {
    peak = Math.max(peak, ++running);
    ticket.windowAtStart = size;
    ticket.runningAtStart = running;
  }

  void leave() {
    running--;
  }

  /** Learns from a query that has ended, and has not yet left. */
  void learn(Ticket ticket, long now) {
    long target = targetMillis(ticket);
    double ratio = Math.min(MOST_GROWTH, target / (ticket.queuedMillis() + 1.0));
    double used = Math.min(ticket.windowAtStart, Math.max(peak, ticket.runningAtStart));
    double wanted =
        ratio < 1
            ? Math.min(size, ratio * used)
            : Math.max(size, Math.min(ratio * ticket.windowAtStart, usable()));
    // A window's worth of verdicts moves it most of the way, and no one odd query moves it far,
    // even if it is the last to end, as the largest are.
    size *= Math.pow(wanted / size, 1 / Math.max(running, used));
    size = Math.max(size, ticket.hadCompany ? SMALLEST : 1);
    learntAt = now;
    if (size < 1) {
      long ran = Math.min(now - ticket.startedAt, target);
      pausedUntil = now + Math.min(MEMORY_MILLIS, Math.round(ran * (1 / size - 1)));
    }
  }

  /** A window that has not been used says nothing about what the consortium can take now. */
  void tick(long now) {
    if (now - reviewedAt >= MEMORY_MILLIS) {
      size = Math.min(size, usable());
      if (now - Math.max(learntAt, pausedUntil) >= MEMORY_MILLIS) {
        size = Math.max(size, Math.min(initial, MOST_GROWTH * size));
      }
      reviewedAt = now;
      peak = running;
    }
  }

  double size() {
    return size;
  }

  private double usable() {
    return Math.max(initial, MOST_GROWTH * peak);
  }

  /**
   * A small window puts up with more than a large one, as in Swift. Otherwise nothing would even
   * out the origins that share a bottleneck.
   */
  private long targetMillis(Ticket ticket) {
    long target =
        Math.clamp(ticket.allowedMillis() / TARGET_SHARE, LEAST_TARGET_MILLIS, MOST_TARGET_MILLIS);
    return Math.round(target * Math.clamp(Math.pow(initial / size, 0.25), 0.5, 1.5));
  }
}
