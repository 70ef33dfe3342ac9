package org.peerlog.engine.api;

/**
 * What a query has met at the workers along a chain of messages. This is the signal for admission.
 * Each node measures its own part, in its own run queue and by its own clock, so neither distance
 * nor a lost packet adds to it.
 *
 * @param queueLength the longest standing queue of other queries at any of those workers
 * @param queuedMillis how long it has waited in all, while they worked on other queries
 * @param workedMillis how long they have worked on this one
 */
public record Load(int queueLength, long queuedMillis, long workedMillis) {
  public static final Load NONE = new Load(0, 0, 0);

  /** This, followed by a later part of the same chain. */
  public Load then(Load later) {
    return new Load(
        Math.max(queueLength, later.queueLength),
        queuedMillis + later.queuedMillis,
        workedMillis + later.workedMillis);
  }

  /** The worse of two chains that ran side by side, by each measure. */
  public Load worst(Load other) {
    return new Load(
        Math.max(queueLength, other.queueLength),
        Math.max(queuedMillis, other.queuedMillis),
        Math.max(workedMillis, other.workedMillis));
  }
}
