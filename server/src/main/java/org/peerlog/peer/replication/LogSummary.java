package org.peerlog.peer.replication;

import java.util.List;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Store;

/**
 * How a copy describes its synced log at a reconciliation.
 *
 * @param isWhole whether it is serving, and no write can have been acknowledged without it
 * @param mac the {@link org.peerlog.datalog.store.Entry#mac} of its last entry
 * @param adopted the version at which it last began an epoch. Entries up to there may have been
 *     read, whether or not they were ever acknowledged. It is kept apart from the log, so damage to
 *     the log can leave it beyond the end, as can a rebuild that is not finished.
 * @param ends the ends of past epochs that it knows of
 * @param known the last place that it knows the peer to have reached. It serves no log without it.
 * @param lacksKnown whether its own log is without that place
 * @param stamp see {@link Epochs#stamp}
 * @param skippableUnder for a copy that serves and is not whole, the stamp of the placement under
 *     which it last was in step as one of two replicas. Otherwise {@link Roster#NO_STAMP}.
 */
record LogSummary(
    boolean isWhole,
    Position end,
    long mac,
    long adopted,
    List<Epochs.End> ends,
    Position known,
    boolean lacksKnown,
    Standing standing,
    long stamp,
    long skippableUnder) {
  static final LogSummary UNKNOWN =
      new LogSummary(
          false,
          Position.START,
          0,
          0,
          List.of(),
          Position.START,
          false,
          Standing.FOUNDING,
          Roster.NO_STAMP);

  /** For a copy that is not skippable. */
  LogSummary(
      boolean isWhole,
      Position end,
      long mac,
      long adopted,
      List<Epochs.End> ends,
      Position known,
      boolean lacksKnown,
      Standing standing,
      long stamp) {
    this(isWhole, end, mac, adopted, ends, known, lacksKnown, standing, stamp, Roster.NO_STAMP);
  }

  LogSummary withSkippableUnder(long placement) {
    return new LogSummary(
        isWhole, end, mac, adopted, ends, known, lacksKnown, standing, stamp, placement);
  }

  /**
   * Whether that store has every entry which this copy knows to have reached two disks. That alone
   * does not prove the rest unseen, since a power cut can take the last second's knowledge.
   */
  boolean isSettledIn(Store other) {
    return adopted <= known.version() && known.isReachedBy(other);
  }

  /** Whether the log is known to have lost entries. */
  boolean isDamaged() {
    return adopted > end.version() || lacksKnown;
  }

  /** The highest version that the peer is known to have reached. */
  long reached() {
    return Math.max(adopted, known.version());
  }

  /** Whether damage has taken entries from one log that the other does not have either. */
  boolean isShortTogetherWith(LogSummary other) {
    return !isWhole
        && !other.isWhole
        && Math.max(adopted, other.adopted) > Math.max(end.version(), other.end.version());
  }

  /** Of two logs in conflict: whether they are two histories, and neither has lost entries. */
  boolean isRivalOf(LogSummary other) {
    return !isDamaged() && !other.isDamaged() && end.version() > 0 && other.end.version() > 0;
  }

  /** Whether both are empty, though the peer is not known to be new. */
  boolean isEmptiedTogetherWith(LogSummary other) {
    if (isWhole || other.isWhole || end.version() > 0 || other.end.version() > 0) {
      return false;
    }
    List<Standing> both = List.of(standing, other.standing);
    return both.contains(Standing.WRITTEN)
        || !(both.contains(Standing.UNWRITTEN)
            || both.stream().allMatch(Standing.FOUNDING::equals));
  }
}
