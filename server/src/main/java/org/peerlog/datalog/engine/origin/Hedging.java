package org.peerlog.datalog.engine.origin;

/**
 * When a query stops waiting for a node that is only suspected, and starts over by another route.
 * That is always safe, but the node may be about to answer, and the work so far is thrown away.
 *
 * <p>Invariant: each hedge needs twice the silence of the last. So however often nodes are wrongly
 * suspected, a query that gets no further makes only a few hedges that a lost link would not have
 * forced anyway.
 */
final class Hedging {
  /** About how long a node has been silent by the time that it is suspected. */
  private static final long FIRST_MILLIS = 250;

  private static final int MOST_DOUBLINGS = 8;

  /** An attempt waits for at least this fraction of its age, so a long one outlasts a hiccup. */
  static final int AGE_DIVISOR = 4;

  private int hedges;

  boolean isDue(long suspectedMillis, long attemptMillis) {
    return FIRST_MILLIS + suspectedMillis
        >= Math.max(FIRST_MILLIS << Math.min(hedges, MOST_DOUBLINGS), attemptMillis / AGE_DIVISOR);
  }

  /** The query has got further, and nothing of that will be thrown away. */
  void reset() {
    hedges = 0;
  }

  void made() {
    hedges++;
  }
}
