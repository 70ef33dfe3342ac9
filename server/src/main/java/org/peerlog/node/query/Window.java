package org.peerlog.node.query;

/**
 * How many queries this origin may have running: a congestion window, as in TCP. Its signal is the
 * time that a query spent in queues along its longest chain of messages, so a hub several hops away
 * is felt as directly as this node, while distance and a query's own size are not felt at all.
 *
 * <p>With hundreds of origins even one query each may be too many, so a window below one spaces its
 * queries out.
 */
final class Window {
  private static final double SMALLEST = 0.05;
  private static final double BACK_OFF = 0.7;
  private static final double HARD_BACK_OFF = 0.4;

  /**
   * Queueing may take this share of a query's time, up to a limit, before it counts as congestion.
   */
  private static final int TOLERATED_SHARE = 8;

  private static final long TOLERATED_MILLIS = 1000;

  /** How long congestion, and a peak of use, are remembered. */
  private static final long MEMORY_MILLIS = 5000;

  private final int initial;
  private double size;
  private int running;
  private int peak;
  private double queuedMillis;
  private long congestedAt;
  private long cutAt;
  private long reviewedAt;
  private long pausedUntil;

  Window(int initial, long now) {
    this.initial = initial;
    this.size = initial;
    this.congestedAt = now - MEMORY_MILLIS;
    this.cutAt = congestedAt;
    this.reviewedAt = now;
    this.pausedUntil = now;
  }

  boolean hasRoom(long now) {
    return running < Math.max(1, Math.round(size)) && now >= pausedUntil;
  }

  boolean isCalm(long now) {
    return now - congestedAt >= MEMORY_MILLIS;
  }

  /** Whether the queueing of late would leave a query this long little chance. */
  boolean wouldMakeLate(long millisLeft) {
    return running > 0 && millisLeft < 4 * queuedMillis;
  }

  void enter() {
    peak = Math.max(peak, ++running);
  }

  void leave() {
    running--;
  }

  /** Learns from a query that has had its verdict, and has not yet left. */
  void learn(long startedAt, long millisAllowed, long queued, long now) {
    queuedMillis += (queued - queuedMillis) / 8;
    long tolerated =
        Math.clamp(millisAllowed / TOLERATED_SHARE, TOLERATED_MILLIS / 10, TOLERATED_MILLIS);
    if (queued > tolerated) {
      congestedAt = now;

      // Queries that started before the last cut say nothing about its effect.
      if (startedAt >= cutAt) {
        size =
            Math.max(
                SMALLEST,
                Math.min(size, peak) * (queued > 2 * tolerated ? HARD_BACK_OFF : BACK_OFF));
        cutAt = now;
      }
    } else if (2 * running >= size) {
      size += isCalm(now) && queued < tolerated / 4 ? 1 : Math.min(0.5 / size, size / 4);
    }
    if (size < 1) {
      pausedUntil = now + Math.min(MEMORY_MILLIS, Math.round((now - startedAt) * (1 / size - 1)));
    }
  }

  /** A window that has not been used says nothing about what the consortium can take now. */
  void tick(long now) {
    if (now - reviewedAt >= MEMORY_MILLIS) {
      size = Math.min(size, Math.max(initial, 2 * peak));
      if (isCalm(now)) {
        size = Math.max(size, Math.min(initial, 2 * size));
        queuedMillis /= 4;
      }
      reviewedAt = now;
      peak = running;
    }
  }

  double size() {
    return size;
  }
}
