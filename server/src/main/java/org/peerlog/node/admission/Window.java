package org.peerlog.node.admission;

import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Load;

/**
 * How many of one token's queries may run at once: a congestion window, as in TCP. Each query that
 * ends cheaply, and has not waited long, adds a place, so it doubles in each round while all is
 * well. Each that holds others up takes two away, but one such query at a time is ordinary use, and
 * is free.
 */
final class Window {
  private static final long CONGESTED_MILLIS = 3000;

  /** So a window stays open until a third of its queries are costly, or are falsely said to be. */
  private static final int PLACES_LOST = 2;

  /** A token that has earned them may keep this many places beyond those that it uses. */
  private static final int SPARE_PLACES = 16;

  /**
   * A query that waits for longer at workers shows that more places would only hold more memory.
   */
  private static final long MOST_QUEUED_MILLIS = 250;

  /** Such waits may be others' doing, so they leave a window this many times its first size. */
  private static final int SURE_MULTIPLE = 4;

  private static final int FEW_ARRIVALS = 8;

  /** How long a cheap query is remembered, and the longest pause after a costly one. */
  static final long RECENT_MILLIS = 5000;

  /** Of the token's queries that wait for a place. */
  final Pace pace = new Pace();

  private final int initial;
  private double size;
  private long turnedAwayUntil = Long.MIN_VALUE;
  private int running;
  private int kept;
  private long congestedUntil = Long.MIN_VALUE;
  private long cheapUntil = Long.MIN_VALUE;
  private @Nullable Ticket free;

  Window(int initial) {
    this.initial = initial;
    this.size = initial;
  }

  int running() {
    return running;
  }

  /** How many of the token's queries, running or waiting, have been kept after their trial. */
  int kept() {
    return kept;
  }

  void keep(Ticket ticket) {
    ticket.isKept = true;
    kept++;
  }

  /** For a query that is over, whether or not it has started. */
  void release(Ticket ticket) {
    kept -= ticket.isKept ? 1 : 0;
  }

  boolean hasRoom() {
    return running + 1 <= size;
  }

  void start(long now) {
    pace.depart(now);
    running++;
  }

  /** Takes effect at once, since a query that holds others up may not end for a long time. */
  void review(Ticket ticket, long now) {
    if (pace.isOverloaded(now) ? ticket.isCostly() : ticket.holdsOthersUp(now)) {
      free = free == null ? ticket : free;
      if (pace.isOverloaded(now) || !ticket.equals(free)) {
        charge(ticket, now);
      }
    }
  }

  void charge(Ticket ticket, long now) {
    if (!ticket.isCharged) {
      ticket.isCharged = true;
      size = Math.max(Math.min(1, size), size - PLACES_LOST);
    }
    congestedUntil = Math.max(congestedUntil, now + CONGESTED_MILLIS);
  }

  /**
   * Follow this with {@link #leave}. Even one costly query at a time can fill a small origin, so a
   * flood of nothing else pauses after each, for twice as long as it ran.
   *
   * @param hasNeighbours whether any token here has had a cheap query of late
   */
  void finish(Ticket ticket, boolean hasNeighbours, long now) {
    if (!ticket.isCostly()) {
      cheapUntil = now + RECENT_MILLIS;
      // It stays near what is in use, since success with a few queries says nothing about many.
      size =
          ticket.queuedMillis(now) > MOST_QUEUED_MILLIS && size > SURE_MULTIPLE * initial
              ? size - 0.5
              : Math.min(size + 1, initial + SPARE_PLACES + 2 * running);
    } else if (pace.isOverloaded(now) && now > cheapUntil && hasNeighbours) {
      size = 0;
      congestedUntil = now + Math.min(2 * (now - ticket.startedAt), RECENT_MILLIS);
    }
  }

  void leave(Ticket ticket) {
    running--;
    release(ticket);
    free = ticket.equals(free) ? null : free;
  }

  /** Queries that only wait, as for a distant peer, must not keep the next out for long. */
  void pass(long millis, long now) {
    if (!isCongested(now) && size < running + 1 + (running == 0 ? initial : 0)) {
      boolean isFlooded = pace.isOverloaded(now) || pace.recentArrivals(now) > FEW_ARRIVALS;
      size += Math.min(initial, size + 0.5) * millis / (isFlooded ? 4000.0 : 1000.0);
    }
  }

  /** A node has refused one of its queries, for having too many like it. */
  void turnedAway(long now) {
    turnedAwayUntil = now + Load.TRIAL_MILLIS;
  }

  /** Whether its queue, which is so long, can be counted on to move. */
  boolean mayKeepWaiting(Ticket ticket, int waiting, long now) {
    return !pace.isOverloaded(now)
        && now >= turnedAwayUntil
        && (!isCongested(now) || pace.clearsInTime(ticket, waiting, now));
  }

  /** A window that is merely full, as it may be after a start, is not congested. */
  boolean isCongested(long now) {
    return now < congestedUntil;
  }

  /** Whether a new window would be no worse. */
  boolean isAtRest(long now) {
    return running == 0 && !pace.isOverloaded(now) && now > cheapUntil && size >= initial;
  }
}
