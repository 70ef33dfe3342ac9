package org.peerlog.peer.replication;

import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.store.Store;

/**
 * What a node remembers of its copy outside the data folder, so that it outlives a lost disk. It
 * can be restored or copied apart from the log, so it can cause a wait, but never says that a log
 * is current.
 *
 * @param endsInOthersWrite whether another machine made the last write that this copy secured
 * @param inStepAtMillis the last placement under which this copy opened an epoch, or 0
 * @param lastSeenAtMillis the same, or a later placement that did not name this node. It shows if a
 *     restored authority has lost that one.
 * @param format3SettledAtMillis only in a record that was written beside store format 3: the
 *     placement under which the two copies were in step with no former one left. Otherwise 0.
 */
public record CopyRecord(
    Standing standing,
    boolean endsInOthersWrite,
    long inStepAtMillis,
    long lastSeenAtMillis,
    long format3SettledAtMillis) {

  /** For {@link #lastSeenAtMillis}: the peer has been under a placement that no history has. */
  public static final long UNLISTED_PLACEMENT = Long.MAX_VALUE / 2;

  /** It vouches for nothing, and so not that the peer is new. */
  public static final CopyRecord UNREADABLE = new CopyRecord(Standing.WRITTEN, false, 0, 0, 0);

  /** For a node that has none. A store that has served is from another machine, or outlived it. */
  static CopyRecord inferredFrom(Store store) {
    Standing standing =
        store.lastVersion() > 0 || store.lostVersion() > 0 ? Standing.WRITTEN : Standing.UNWRITTEN;
    return new CopyRecord(
        RestoredStore.hasNoPast(store) ? Standing.FOUNDING : standing, false, 0, 0, 0);
  }

  /** The copy is about to serve. A peer that has had writes never again passes for new. */
  CopyRecord served(boolean hasWrites, boolean isOthersWrite, long placedAtMillis) {
    boolean isWritten = hasWrites || standing == Standing.WRITTEN;
    return new CopyRecord(
        isWritten ? Standing.WRITTEN : Standing.UNWRITTEN,
        isOthersWrite,
        placedAtMillis,
        placedAtMillis,
        0);
  }

  /** A history that began at an upgrade lacks the placement of a folder that was then behind. */
  long lastSeenAtMillis(Moves moves) {
    boolean isBehind =
        format3SettledAtMillis > 0
            && moves.history().stream()
                .noneMatch(roster -> roster.placedAtMillis() == format3SettledAtMillis);
    return isBehind ? UNLISTED_PLACEMENT : lastSeenAtMillis;
  }

  /** The peer is on other nodes. A placement that the history has lost stays in the record. */
  public CopyRecord left(Moves moves) {
    long last = lastSeenAtMillis(moves);
    long seen = moves.hasLost(last) ? last : moves.placedAtMillis();
    return new CopyRecord(
        standing, endsInOthersWrite, inStepAtMillis, seen, format3SettledAtMillis);
  }
}
