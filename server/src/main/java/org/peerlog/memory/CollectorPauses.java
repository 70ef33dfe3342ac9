package org.peerlog.memory;

import java.util.function.LongSupplier;

/**
 * The garbage collector's pauses, which every request shares whoever caused them. Nobody is charged
 * for the time of a pause. Instead, when pauses take over a fifth of the time, bulk work backs off
 * after each, and the small requests that the pause held up can end before the next. Safe for many
 * threads, which must all give the same clock's time.
 */
public final class CollectorPauses {
  /** A millisecond of pause is repaid by this many passing, as in a leaky bucket. */
  private static final int PRICE = 5;

  /** So much may be owed without backing off, which covers a short pause now and then. */
  private static final long FREE_MILLIS = 150;

  private static final long LONGEST_BACKOFF_MILLIS = 250;

  private final LongSupplier source;
  private volatile long readAt = Long.MIN_VALUE;
  private volatile long totalMillis;
  private volatile long backsOffUntil = Long.MIN_VALUE;

  /**
   * @param source the milliseconds of all pauses so far. It is read at most once a millisecond.
   */
  public CollectorPauses(LongSupplier source) {
    this.source = source;
  }

  public long totalMillis(long now) {
    if (now > readAt) {
      read(now);
    }
    return totalMillis;
  }

  /** How long bulk work should wait before it goes on. Usually that is 0. */
  public long backoffMillis(long now) {
    var _ = totalMillis(now);
    long until = backsOffUntil;
    return until > now ? until - now : 0;
  }

  private synchronized void read(long now) {
    long more = source.getAsLong() - totalMillis;
    if (more > 0 && readAt != Long.MIN_VALUE) {
      long owedFrom = Math.max(backsOffUntil, readAt - FREE_MILLIS);
      backsOffUntil = Math.min(owedFrom + PRICE * more, now + LONGEST_BACKOFF_MILLIS);
    }
    totalMillis += more;
    readAt = Math.max(readAt, now);
  }
}
