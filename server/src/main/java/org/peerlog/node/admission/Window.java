package org.peerlog.node.admission;

/**
 * How many queries may run at once: a congestion window, as in TCP. The node has one, and so does
 * each token that is asking there.
 *
 * <p>A query that ends without having queued adds one place, and one that queues for longer than
 * its target takes places away ({@link Ticket} has the sums). So the window doubles in each round
 * while all is well, and settles where the mean query queues for its target.
 *
 * <p>With hundreds of origins, even one query each may be too many. So the size may fall below
 * zero, and nothing starts until time has brought it back.
 */
final class Window {
  private static final double SMALLEST = -2.0;
  private static final double REGAINED_PER_MILLI = 1.0 / 1000;

  /** How long it counts as congested after queueing has left it without room. */
  private static final long CONGESTED_MILLIS = 3000;

  private final int initial;
  private double size;
  private long congestedUntil = Long.MIN_VALUE;

  int running;

  Window(int initial) {
    this.initial = initial;
    this.size = initial;
  }

  boolean hasRoom() {
    return running < size;
  }

  /** A window that is merely full, as after a start or on a slower network, is not congested. */
  boolean isCongested(long now) {
    return now < congestedUntil;
  }

  /** Whether a new window would be no different. */
  boolean isAtRest() {
    return running == 0 && size >= initial;
  }

  /** It stays near what is used, since success with few queries says nothing about many. */
  void grow(double places) {
    size = Math.min(size + places, initial + 2 * running);
  }

  void regain(long millis) {
    grow(millis * REGAINED_PER_MILLI);
  }

  void shrink(double places, long now) {
    size = Math.max(SMALLEST, size - places);
    if (!hasRoom()) {
      congestedUntil = now + CONGESTED_MILLIS;
    }
  }

  double size() {
    return size;
  }
}
