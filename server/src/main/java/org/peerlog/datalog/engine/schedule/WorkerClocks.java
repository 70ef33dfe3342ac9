package org.peerlog.datalog.engine.schedule;

/** The times by which one worker schedules its sites, and charges for their work. */
public interface WorkerClocks {
  /** Never goes back. Shared with no other node. */
  long nowMillis();

  /** The clock by which work is charged. It stands still while the garbage collector pauses. */
  default long workMillis() {
    return nowMillis();
  }

  /** How many workers share the node's queries. */
  default int workers() {
    return 1;
  }

  /**
   * Hears of work on a query, but only as that clock ticks: most slices pass unseen.
   *
   * @param isLong whether the query has had far more of this worker than most need
   * @param canWait whether it is large and has minutes left, and so stands aside for others
   */
  default void worked(long query, int originNode, long millis, boolean isLong, boolean canWait) {}

  /** For how long, in all, this worker has had work while the node's other work had the cores. */
  default long displacedMillis() {
    return 0;
  }
}
