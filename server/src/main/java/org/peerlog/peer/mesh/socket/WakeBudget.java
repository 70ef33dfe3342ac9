package org.peerlog.peer.mesh.socket;

/**
 * Limits how often a loop is woken, as a network card limits its interrupts. Waking up costs
 * several times what a small frame does, so a node that very many others talk to takes their frames
 * in beats. See journal/pulled-walks.md.
 */
final class WakeBudget {
  /** The least time between wake-ups in the long run, and so the most that a frame is delayed. */
  private static final long BEAT_NANOS = 1_000_000;

  /** Enough for all the frames of one wide query. */
  private static final long BURST_NANOS = 500 * BEAT_NANOS;

  private long paidUntil;

  WakeBudget(long now) {
    paidUntil = now - BURST_NANOS;
  }

  /** For a loop that is about to sleep: for how long it should not listen. */
  long restNanos(long now) {
    long debt = Math.clamp(paidUntil - now, -BURST_NANOS, BEAT_NANOS);
    paidUntil = now + debt + BEAT_NANOS;
    return Math.max(0, debt);
  }
}
