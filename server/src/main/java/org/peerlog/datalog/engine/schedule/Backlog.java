package org.peerlog.datalog.engine.schedule;

/**
 * How long a new site would wait in one queue for its first turn: the number that are waiting for
 * theirs, times the recent pace of first turns, as in PIE (RFC 8033). The pace is taken by the
 * clock, so it includes whatever else keeps the worker from its queue, such as TLS or the kernel.
 */
final class Backlog {
  /** The pace is a mean over about this much time in which sites were waiting. */
  private static final double MEMORY_MILLIS = 1000;

  /** The queue is <em>standing</em> from when its wait passes this, until it has long been less. */
  private static final long STANDING_MILLIS = 150;

  private static final long CALM_MILLIS = 1500;

  /** Queries that are asked within this time of the queue's rise are a burst, and are let in. */
  private static final long BURST_MILLIS = 300;

  /** So much of a new queue is overlooked, and a millisecond less for each that it stands. */
  private static final long OVERLOOKED_MILLIS = 600;

  /** So many may be waiting by chance, and the pace of so few says little. */
  private static final int FEW_SITES = 8;

  private int waiting;
  private double waitedMillis;
  private double starts;
  private long countedUntil;
  private long standingSince;
  private long standingUntil = Long.MIN_VALUE;

  void arrive(long now) {
    advance(now);
    waiting++;
  }

  void leave(boolean hasStarted, long now) {
    advance(now);
    waiting--;
    starts += hasStarted ? 1 : 0;
  }

  /** For how long the queue has stood, beyond the time in which a burst arrives. */
  private long lastedMillis(long now) {
    advance(now);
    return now > standingUntil ? 0 : Math.max(0, now - standingSince - BURST_MILLIS);
  }

  /** The wait, less what a burst or a pause would explain. */
  int lastingMillis(long now) {
    if (lastedMillis(now) == 0) {
      return 0;
    }
    long overlooked = Math.max(0, OVERLOOKED_MILLIS - (now - standingSince));
    return (int) Math.max(0, millisFor(waiting - FEW_SITES) - overlooked);
  }

  private double millisFor(long sites) {
    return sites * waitedMillis / (starts + 1);
  }

  private void advance(long now) {
    if (waiting > 0 && now > countedUntil) {
      double kept = MEMORY_MILLIS / (MEMORY_MILLIS + (now - countedUntil));
      waitedMillis = kept * waitedMillis + (1 - kept) * MEMORY_MILLIS;
      starts *= kept;
      if (millisFor(waiting) > STANDING_MILLIS) {
        standingSince = now > standingUntil ? now : standingSince;
        standingUntil = now + CALM_MILLIS;
      }
    }
    countedUntil = now;
  }
}
