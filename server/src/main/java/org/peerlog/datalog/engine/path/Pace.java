package org.peerlog.datalog.engine.path;

/**
 * Says when a node's mapper and its prober may work again. See journal/probes-yield.md.
 *
 * <p>Invariant: while the node serves queries, the two together take at most a tenth of one worker,
 * give or take a slice, whoever began the probes and the mappings. Time is charged by the clock,
 * which also counts the wait for a cold disk.
 */
final class Pace {
  /** A query that comes waits for the slice. */
  static final long SLICE_MILLIS = 2;

  // Each is the time that must pass for one millisecond of work.
  private static final int IDLE_PROBING = 3;
  private static final int PROBING = 20;
  private static final int MAPPING = 10;

  /** On a worker that is so busy, both take half as much. */
  private static final int BUSY_PERCENT = 60;

  /** The first round finds nearly every loop, so each of the next few yields twice as much. */
  private static final int MOST_DOUBLINGS = 3;

  /** A slice that the machine has stalled must not stop the learning for minutes. */
  private static final long LONGEST_REST_MILLIS = 4000;

  private final Hints hints;
  private final MappingContext context;
  private long mapsAt = Long.MIN_VALUE;
  private long probesAt = Long.MIN_VALUE;

  Pace(Hints hints, MappingContext context) {
    this.hints = hints;
    this.context = context;
  }

  long mapsAt() {
    return mapsAt;
  }

  long probesAt() {
    return probesAt;
  }

  /** Probes pay for it too, since a loop that has been found is worth more than the search. */
  void mapped(long beganAt, long millis) {
    if (millis > 0 && hints.isServing()) {
      long due = rest(millis * MAPPING * (isBusy() ? 2 : 1));
      mapsAt = beganAt + due;
      probesAt = Math.max(probesAt, beganAt) + due;
    }
  }

  /**
   * @param round since its peer's load, from 0, of the keys that the slice began probes at
   */
  void probed(long beganAt, long millis, int round) {
    if (hints.isServing()) {
      int doublings = Math.min(round, MOST_DOUBLINGS) + (isBusy() ? 1 : 0);
      probesAt = beganAt + rest((millis * PROBING) << doublings);
      mapsAt = Math.max(mapsAt, beganAt + rest(millis * MAPPING));
    } else {
      probesAt = beganAt + rest(millis * (isBusy() ? PROBING : IDLE_PROBING));
    }
  }

  private static long rest(long millis) {
    return Math.min(millis, LONGEST_REST_MILLIS);
  }

  private boolean isBusy() {
    return context.busyPercent() >= BUSY_PERCENT;
  }
}
