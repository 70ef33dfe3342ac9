package org.peerlog.node.admission;

import org.jspecify.annotations.Nullable;

/**
 * Tells a lasting overload from a burst. Both leave a long queue, but only in an overload do
 * queries go on coming faster than they start. Clients that each wait for an answer before they ask
 * again never do that, however many they are.
 */
final class Overload {
  /** How long it lasts after the last sign of it. */
  private static final long MEMORY_MILLIS = 2000;

  /** A burst has all come by now, or by a quarter of its time. */
  private static final long STALE_MILLIS = 8000;

  /** A shorter wait in vain only shows a short deadline. */
  private static final long LONG_WAIT_MILLIS = 1000;

  private static final long COUNTING_MILLIS = 500;

  private long endsAt;
  private long countedAt;
  private int arrivals;
  private int starts;

  Overload(long now) {
    endsAt = now;
    countedAt = now;
  }

  boolean isOn(long now) {
    return now < endsAt;
  }

  void arrived() {
    arrivals++;
  }

  void started() {
    starts++;
  }

  void waitedInVain(Ticket ticket, long now) {
    if (isOn(now) || now - ticket.arrivedAt >= LONG_WAIT_MILLIS) {
      declare(now);
    }
  }

  void declare(long now) {
    endsAt = now + MEMORY_MILLIS;
  }

  /**
   * @param next the query whose turn it is, if any waits
   */
  void tick(@Nullable Ticket next, long now) {
    if (now - countedAt >= COUNTING_MILLIS) {
      if (next != null
          && now - next.arrivedAt > Math.min(STALE_MILLIS, next.allowedMillis() / 4)
          && arrivals > 1.5 * starts + 2) {
        declare(now);
      }
      countedAt = now;
      arrivals = 0;
      starts = 0;
    }
  }
}
