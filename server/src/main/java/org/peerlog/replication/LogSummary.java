package org.peerlog.replication;

import java.util.Comparator;

/**
 * How a copy describes its synced log at a reconciliation.
 *
 * @param readable the newest version that it shows to queries; 0 unless serving
 * @param opened see {@link Epochs#opened}
 * @param firstEpoch that of version 1, which tells unrelated histories apart
 */
record LogSummary(boolean serving, long readable, long opened, long firstEpoch, Position end) {
  /**
   * Ranking by the last entry's epoch would not do: an entry that a reconciliation adopts keeps its
   * old epoch, and could be overruled after it had been read (figure 8 of the Raft paper).
   */
  private static final Comparator<LogSummary> RANK =
      Comparator.comparingLong(LogSummary::opened).thenComparingLong(log -> log.end.version());

  /**
   * Decides a fork, in which neither log is a prefix of the other. A serving copy knows that its
   * disk is current; between two that don't, the later reconciliation wins.
   */
  boolean prevailsOver(LogSummary other) {
    return serving == other.serving ? RANK.compare(this, other) >= 0 : serving;
  }

  /**
   * Whether this copy serves a history that was begun afresh, while the other has a longer-lived
   * one. That takes both disks lost and one found again, and only an operator can choose.
   */
  boolean usurps(LogSummary other) {
    return readable > 0 && firstEpoch != other.firstEpoch && opened < other.opened;
  }
}
