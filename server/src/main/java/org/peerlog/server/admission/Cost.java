package org.peerlog.server.admission;

/** What some queries have lately cost, as sums that fade, so that it follows a JVM's warming. */
final class Cost {
  private static final double MEMORY_MILLIS = 4000;
  private static final double PACE_MEMORY_MILLIS = 300;

  /** The last few queries are all that is known after a rest, so they fade more slowly. */
  private static final double LAST_FEW = 4;

  private static final double MEMORY_OF_LAST_FEW_MILLIS = 300_000;

  /** So many open queries count as half done, and as many more as have ended. */
  private static final int FEW = 16;

  int open;

  /** Of this node's time, divided by its workers: for the queries that have ended, and the rest. */
  private double settledMillis;

  private double pendingMillis;

  /** Of the time of whichever node a query has used most, if that was much. */
  double longMillis;

  double ended;
  double refused;

  /** As {@link #ended}, but it falls to nothing in a rest. */
  double justEnded;

  /** The work here, and the queries that have ended, in the last fraction of a second. */
  private double pacedMillis;

  private double pacedEnded;

  void fade(long millis) {
    double kept = StrictMath.exp(-millis / MEMORY_MILLIS);
    scale(kept);
    refused *= kept;
    justEnded *= kept;
  }

  void fadeToLastFew(long millis) {
    double kept = StrictMath.exp(-millis / MEMORY_MILLIS);
    double ofLastFew = StrictMath.exp(-millis / MEMORY_OF_LAST_FEW_MILLIS);
    scale(Math.max(kept, ofLastFew * Math.min(1, LAST_FEW / ended)));
    double ofPace = StrictMath.exp(-millis / PACE_MEMORY_MILLIS);
    pacedMillis *= ofPace;
    pacedEnded *= ofPace;
    justEnded *= kept;
  }

  void worked(double millis) {
    pendingMillis += open > 0 ? millis : 0;
    pacedMillis += millis;
  }

  /** A floor for the cost of one query, which follows a sudden rise sooner than the mean does. */
  double leastMillisHere() {
    return pacedMillis / (pacedEnded + FEW / 2.0) / 2;
  }

  /**
   * What one query costs this node. Work on open queries raises that only once it is more than they
   * were expected to need, or the start of every burst would look costly.
   *
   * @param weight for how many queries the prior counts
   */
  double millisHere(double prior, double weight) {
    double settled = settledMillis + weight * prior;
    double begun = Math.min(open, FEW + ended) / 2;
    return Math.max(
        settled / (ended + weight), (settled + pendingMillis) / (ended + weight + begun));
  }

  /** Whether their work has lately taken over a tenth of some node's time. */
  boolean hasHadOverATenth() {
    return Math.max(longMillis, settledMillis) > MEMORY_MILLIS / 10;
  }

  /** The long work of one query. Those that are open may have done only a quarter of theirs. */
  double longMillisOfOne() {
    return longMillis / (ended + Math.max(2, open) / 4.0);
  }

  /** Call it while they still count as open. */
  void end(int queries) {
    double each =
        Math.max(
            pendingMillis / Math.clamp(open, 1, 1 + ended), settledMillis / Math.max(1, ended));
    double theirs = Math.min(pendingMillis, queries * each);
    pendingMillis -= theirs;
    settledMillis += theirs;
    ended += queries;
    justEnded += queries;
    pacedEnded += queries;
  }

  private void scale(double kept) {
    settledMillis *= kept;
    pendingMillis *= open == 0 ? kept : 1;
    longMillis *= kept;
    ended *= kept;
  }
}
