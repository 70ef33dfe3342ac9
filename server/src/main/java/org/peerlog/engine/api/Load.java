package org.peerlog.engine.api;

/**
 * What a query has met at the workers along a chain of messages. Each node measures its own part,
 * in its own run queue and by its own clock, so neither distance nor a lost packet adds to it.
 *
 * @param queuedMillis how long it has waited in all, while they worked on other queries
 * @param workedMillis how long they have worked on this one
 */
public record Load(long queuedMillis, long workedMillis) {
  public static final Load NONE = new Load(0, 0);

  /** A query is refused by this age, so that its client hears within a second, or is admitted. */
  public static final long TRIAL_MILLIS = 850;

  /** It is judged from this age, when the burst that it may have come in has stopped arriving. */
  public static final long JUDGED_MILLIS = 700;

  /** Every query tolerates a backlog of this share of its time. */
  private static final double TOLERATED_SHARE = 0.04;

  /** The mean of what it tolerates beyond that, which is exponentially distributed. */
  private static final double MEAN_EXTRA_MILLIS = 200;

  /**
   * The longest backlog that a query may meet and still be admitted. It is drawn from the query's
   * random id, so every node that it reaches agrees, and the nodes together refuse no more queries
   * than the fullest does alone. Each further 140 ms of backlog halves the share that is admitted.
   *
   * @param allowedMillis from the asking to the deadline
   */
  public static long toleratedMillis(long query, long allowedMillis) {
    double draw = ((query >>> 11) + 1) * 0x1p-53;
    return (long)
        (Math.clamp(allowedMillis, 5000, 30_000) * TOLERATED_SHARE
            - MEAN_EXTRA_MILLIS * StrictMath.log(draw));
  }

  /** This, followed by a later part of the same chain. */
  public Load then(Load later) {
    return new Load(queuedMillis + later.queuedMillis, workedMillis + later.workedMillis);
  }

  /** The worse of two chains that ran side by side, by each measure. */
  public Load worst(Load other) {
    return new Load(
        Math.max(queuedMillis, other.queuedMillis), Math.max(workedMillis, other.workedMillis));
  }
}
