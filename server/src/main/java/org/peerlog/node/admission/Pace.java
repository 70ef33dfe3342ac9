package org.peerlog.node.admission;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/**
 * How fast a queue at the origin moves, and so how many queries it may hold. By Little's law a
 * query takes as long as those ahead of it take to leave, wherever they are held up.
 *
 * <p>A burst and an overload begin alike, so neither is judged until its first query is near the
 * end of its trial. By then a burst has stopped arriving, and some of it has left.
 */
final class Pace {
  /** Departures are counted over this long. */
  private static final long SAMPLE_MILLIS = 800;

  /** Arrivals are counted over this long. */
  private static final long ARRIVAL_MILLIS = 200;

  /** In an overload the mean query may take this share of its time. The largest need the rest. */
  private static final double WAIT_SHARE = 0.17;

  /** Those ahead must leave in this share of a query's time, since the cheapest leave first. */
  private static final double BACKED_SHARE = 0.7;

  /** So many may be ahead by chance. */
  private static final int FEW_AHEAD = 3;

  /** So many more may be ahead before that is taken for an overload. */
  private static final int CHANCE_MARGIN = 4;

  /** A stall of one sample is no overload, so the pace of this many is remembered. */
  private static final int USUAL_SAMPLES = 4;

  /** A large origin's part of a burst begins up to this many times slower than it goes on. */
  private static final double SLOW_START = 2.5;

  /** An overload is over when nothing has been refused for this long. */
  private static final long OVERLOAD_MILLIS = 3000;

  private final LongArrayFIFOQueue arrivals = new LongArrayFIFOQueue(1);
  private final LongArrayFIFOQueue departures = new LongArrayFIFOQueue(1);
  private final LongArrayFIFOQueue usualDepartures = new LongArrayFIFOQueue(1);
  private long overloadedUntil = Long.MIN_VALUE;

  /** A node's first queries load its code, so it is credited with these departures in advance. */
  private int credit = 4;

  /** Also for a query that is refused. */
  void arrive(long now) {
    arrivals.enqueue(now);
    var _ = recentArrivals(now);
  }

  /** Only for a query that has had its turn. */
  void depart(long now) {
    credit = Math.max(0, credit - 1);
    departures.enqueue(now);
    usualDepartures.enqueue(now);
    var _ = usualDepartures(now);
    var _ = recentDepartures(now);
  }

  /**
   * Finds an overload if the queue is too long for this query, and either goes on filling or is a
   * burst that can't fit.
   *
   * @param behind how many wait for a place in this queue
   */
  void judge(Ticket ticket, int size, int behind, long now) {
    double left = Math.max(recentDepartures(now), usualDepartures(now));
    double mostLeft = left + Math.sqrt(left) + 2; // The count may be low by chance.
    int all = size + behind;
    // The queries that follow a burst would take far longer to build such a queue.
    boolean isFilling =
        (recentArrivals(now) - 1) * ticket.allowedMillis() / 2 > all * ARRIVAL_MILLIS;
    boolean cannotFit =
        now - ticket.arrivedAt >= SAMPLE_MILLIS
            && all * SAMPLE_MILLIS
                > SLOW_START * mostLeft * (judgedMillis(ticket) - (now - ticket.arrivedAt));
    if (cannotFit || (isFilling && size > CHANCE_MARGIN + places(ticket, mostLeft))) {
      overloadedUntil = now + OVERLOAD_MILLIS;
    }
  }

  /** Whether a query with so many ahead of it must be refused, which prolongs the overload. */
  boolean refuses(Ticket ticket, int ahead, long now) {
    if (hasPlace(ticket, ahead, now)) {
      return false;
    }
    prolongOverload(now);
    return true;
  }

  boolean hasPlace(Ticket ticket, int ahead, long now) {
    return !isOverloaded(now) || ahead <= places(ticket, recentDepartures(now) + 1);
  }

  /**
   * Whether the departures that have been seen show that so many will leave well before this query
   * must. It takes no overload to refuse by this, and nothing is allowed for a slow start.
   */
  boolean backs(Ticket ticket, int ahead, long now) {
    double left = Math.max(recentDepartures(now), usualDepartures(now)) + credit;
    return ahead
        <= FEW_AHEAD
            + CHANCE_MARGIN
            + BACKED_SHARE * left * (ticket.deadline - now) / SAMPLE_MILLIS;
  }

  /** Whether so many would leave in half of this query's time, at the pace of the last seconds. */
  boolean clearsInTime(Ticket ticket, int ahead, long now) {
    double left = usualDepartures(now) + 1.0 / USUAL_SAMPLES;
    return 2L * ahead * SAMPLE_MILLIS <= left * ticket.allowedMillis();
  }

  void prolongOverload(long now) {
    overloadedUntil = isOverloaded(now) ? now + OVERLOAD_MILLIS : overloadedUntil;
  }

  boolean isOverloaded(long now) {
    return now < overloadedUntil;
  }

  int recentArrivals(long now) {
    return keepSince(arrivals, now - ARRIVAL_MILLIS);
  }

  private int recentDepartures(long now) {
    return keepSince(departures, now - SAMPLE_MILLIS);
  }

  /** The mean for one sample. */
  private double usualDepartures(long now) {
    return (double) keepSince(usualDepartures, now - USUAL_SAMPLES * SAMPLE_MILLIS) / USUAL_SAMPLES;
  }

  private static double places(Ticket ticket, double left) {
    return FEW_AHEAD + WAIT_SHARE * judgedMillis(ticket) * left / SAMPLE_MILLIS;
  }

  /** A short deadline may be less than the distance alone takes, and says nothing about load. */
  private static long judgedMillis(Ticket ticket) {
    return Math.max(5000, ticket.allowedMillis());
  }

  private static int keepSince(LongArrayFIFOQueue times, long since) {
    while (!times.isEmpty() && times.firstLong() <= since) {
      times.dequeueLong();
    }
    return times.size();
  }
}
