package org.peerlog.copy;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides whether a small write should wait for those of other peers, to share a {@link
 * GroupCommit}.
 *
 * <p>Waiting pays only while writes keep arriving whether or not the last were answered. Clients
 * that each await a reply all arrive as a wait begins, and would only be slowed. So a wait is
 * judged by whether anyone joined in its second half, and when several in a row were in vain, there
 * is none for a while.
 */
final class CommitDelay {
  private static final int VAIN_WAITS_IN_A_ROW = 8;
  private static final long REST_NANOS = Duration.ofSeconds(5).toNanos();

  /** A write that comes this many delays after the last can expect no company. */
  private static final int LONELY_DELAYS = 4;

  private final long delayNanos;
  private final LongSupplier clock;
  private long lastArrival;
  private long restsUntil;
  private long waitEnds;
  private boolean isWaiting;
  private int vainWaits;

  CommitDelay(Duration delay, LongSupplier clock) {
    this.delayNanos = delay.toNanos();
    this.clock = clock;
    restsUntil = clock.getAsLong();
    lastArrival = restsUntil - LONELY_DELAYS * delayNanos;
  }

  /**
   * A write has arrived. If it is to wait, it joins the wait that is under way or begins one.
   *
   * @param lastAnswered when its own peer's last write was answered
   */
  boolean holds(long lastAnswered) {
    long now = clock.getAsLong();
    if (now - lastAnswered < delayNanos) {
      return false; // Its owner is writing as fast as we answer.
    }
    boolean isLonely = now - lastArrival >= LONELY_DELAYS * delayNanos;
    lastArrival = now;
    if (!isWaiting && !isLonely && now - restsUntil >= 0) {
      isWaiting = true;
      waitEnds = now + delayNanos;
    }
    return isWaiting;
  }

  long remainingNanos() {
    return waitEnds - clock.getAsLong();
  }

  /** The wait is over; early, if the group commit filled. */
  void ended() {
    long now = clock.getAsLong();
    boolean paid = now - waitEnds < 0 || waitEnds - lastArrival < delayNanos / 2;
    isWaiting = false;
    vainWaits = paid ? 0 : vainWaits + 1;
    if (vainWaits == VAIN_WAITS_IN_A_ROW) {
      vainWaits = 0;
      restsUntil = now + REST_NANOS;
    }
  }
}
