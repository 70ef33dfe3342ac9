package org.peerlog.replication;

import java.util.List;

/**
 * How a copy describes its synced log at a reconciliation.
 *
 * @param mac the {@link org.peerlog.store.Entry#mac} of its last entry
 * @param adopted the version at which it last began an epoch. Entries up to there may have been
 *     read, whether or not they were ever acknowledged. It is kept apart from the log, so damage to
 *     the log can leave it beyond the end.
 * @param ends the ends of past epochs that it knows of
 */
record LogSummary(boolean serving, Position end, long mac, long adopted, List<Epochs.End> ends) {
  static final LogSummary UNKNOWN = new LogSummary(false, new Position(0, 0), 0, 0, List.of());

  /** Whether the log is known to have lost entries. */
  boolean isDamaged() {
    return adopted > end.version();
  }

  /** Whether damage has taken entries from one log that the other does not have either. */
  boolean isShortTogetherWith(LogSummary other) {
    return !serving
        && !other.serving
        && Math.max(adopted, other.adopted) > Math.max(end.version(), other.end.version());
  }
}
