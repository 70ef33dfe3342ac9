package org.peerlog.datalog.engine.origin;

/**
 * The rate at which a node sends the calls of its large queries that have minutes left, once the
 * other nodes are busy. Sites put such work last, but its frames are read before they can, and many
 * nodes' frames fill a core by themselves. See journal/sliced-portfolios.md.
 *
 * <p>All of a node's workers share one, so it is thread-safe.
 */
final class BulkBudget {
  /** About 3,500 calls a second, which take about a quarter of a core over all the nodes. */
  private static final int BYTES_PER_MILLI = 120;

  /** A frame and its reply cost as much as this many bytes of calls. */
  private static final int FRAME_BYTES = 200;

  /** The limit hides the load that called for it, so it ends only once unused for this long. */
  private static final long LAPSE_MILLIS = 30_000;

  private long lapsesAt = Long.MIN_VALUE;
  private long paidUntil = Long.MIN_VALUE;

  synchronized boolean applies(boolean areNodesBusy, long now) {
    return areNodesBusy || now < lapsesAt;
  }

  /** Returns when a bundle of this size may leave. */
  synchronized long reserve(long bytes, long now) {
    long leavesAt = Math.max(now, paidUntil);
    paidUntil = leavesAt + Math.ceilDiv(bytes + FRAME_BYTES, BYTES_PER_MILLI);
    lapsesAt = paidUntil + LAPSE_MILLIS;
    return leavesAt;
  }
}
