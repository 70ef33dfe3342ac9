package org.peerlog.node.admission;

/**
 * How many queries may run at once: a congestion window, as in TCP.
 *
 * <p>Each running query holds a {@link Place}, and reports the <em>pressure</em> that it has met,
 * where 0 is none and 1 is the most that is wanted. It changes the size of the window by about one
 * minus that pressure. So the window doubles in each round while all is well, and settles where the
 * mean pressure is about 1.
 *
 * <p>With hundreds of origins, even one query each may be too many. So the size may fall below
 * zero, and nothing starts until it has grown back. It grows by one each second in any case.
 */
final class Window {
  private static final double SMALLEST = -2;
  private static final long CONGESTED_MILLIS = 3000;

  /** A part of the window that is no longer used fades away in about this time. */
  private static final double MEMORY_MILLIS = 5000;

  /**
   * Among more queries than this, each takes away less, so that a round of them divides the window
   * by their pressure and does not shut it.
   */
  private static final double SMALL_COMPANY = 6;

  private final int initial;
  private double size;
  private int running;
  private long congestedUntil = Long.MIN_VALUE;

  final class Place {
    /** How many were running once this one had started. */
    private final int company = running;

    private double pressure;
    private double taken;

    /** Takes effect at once, since a query under pressure may not end for a long time. */
    void report(double latest, long now) {
      pressure = Math.max(pressure, latest);
      double owed =
          pressure > 1 ? (pressure - 1) / Math.clamp(company / SMALL_COMPANY, 1, pressure) : 0;
      if (owed > taken) {
        size = Math.max(SMALLEST, size - (owed - taken));
        taken = owed;
        congestedUntil = hasRoom() ? congestedUntil : now + CONGESTED_MILLIS;
      }
    }

    /**
     * @param hasFinished false for a query that was cut short, which shows no spare capacity
     */
    void release(boolean hasFinished) {
      grow(hasFinished ? Math.max(0, 1 - pressure) : 0, usable());
      running--;
    }
  }

  Window(int initial) {
    this.initial = initial;
    this.size = initial;
  }

  boolean hasRoom() {
    return running < size;
  }

  Place take() {
    running++;
    return new Place();
  }

  void pass(long millis) {
    grow(millis / 1000.0, initial + running);
    size -= Math.max(0, size - usable()) * Math.min(1, millis / MEMORY_MILLIS);
  }

  /**
   * Whether pressure has lately left it without room. A window that is merely full, as it may be
   * after a start or when the network has become slower, is not congested.
   */
  boolean isCongested(long now) {
    return now < congestedUntil;
  }

  /** Whether a new window would be no different. */
  boolean isAtRest() {
    return running == 0 && size >= initial;
  }

  double size() {
    return size;
  }

  private void grow(double places, int most) {
    size = Math.max(size, Math.min(size + places, most));
  }

  /** It stays near what is in use, since success with a few queries says nothing about many. */
  private int usable() {
    return initial + 2 * running;
  }
}
