package org.peerlog.datalog.engine.api;

/**
 * What a query has met at the workers along a chain of messages. Each node measures its own part,
 * in its own run queue and by its own clock, so neither distance nor a lost packet adds to it.
 *
 * @param queuedMillis how long it has waited in all, while they worked on other queries
 * @param workedMillis the longest that any one node has worked on this one, divided by its workers
 */
public record Load(long queuedMillis, long workedMillis) {
  public static final Load NONE = new Load(0, 0);

  /** This, followed by a later part of the same chain. */
  public Load then(Load later) {
    return new Load(queuedMillis + later.queuedMillis, Math.max(workedMillis, later.workedMillis));
  }

  /** The worse of two chains that ran side by side, by each measure. */
  public Load worst(Load other) {
    return new Load(
        Math.max(queuedMillis, other.queuedMillis), Math.max(workedMillis, other.workedMillis));
  }
}
