package org.peerlog.peer.replication;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.peer.replication.ReplicationMessage.Welcome;

/**
 * The primary's decision between its own log and a replica's.
 *
 * <p>Invariant: a log that extends the other is kept whole, since its extra writes may have been
 * acknowledged. Of two logs that have forked, one is given up only if no client can have seen what
 * it alone holds.
 */
enum LogChoice {
  SEND,
  FETCH,
  /** The replica's log goes further, with no proof that a primary wrote it. */
  UNPROVEN,
  /** Both are empty, though the peer is not new. */
  EMPTIED,
  CONFLICT;

  /**
   * @param isAfresh whether the owner has decided to give the facts up
   */
  static LogChoice of(Primary primary, Welcome welcome, RebuildCheck check, boolean isAfresh) {
    LogSummary mine = primary.summary();
    LogSummary theirs = welcome.summary();
    boolean isVouched = areTwoWholeTogether(primary);
    if (!isVouched && mine.isShortTogetherWith(theirs)) {
      return CONFLICT;
    }
    if (!isVouched && !isAfresh && mine.isEmptiedTogetherWith(theirs)) {
      return EMPTIED;
    }
    boolean mineWillDo =
        !mine.lacksKnown()
            && (primary.covers(theirs) || (isVouched && theirs.isSettledIn(primary.store)));
    // A write that reached two disks is never given up, so a log without it was left behind.
    boolean isMineLeftBehind = isVouched || !theirs.known().isReachedBy(primary.store);
    boolean theirsWillDo =
        !theirs.lacksKnown()
            && (welcome.holdsYours()
                || (welcome.holdsSettled() && isMineLeftBehind && !primary.isWhole()));
    if (mineWillDo && theirs.end().isIn(primary.store)) {
      return SEND;
    }
    if (theirsWillDo && mayTake(primary, mine, theirs, check)) {
      return FETCH;
    }
    return mineWillDo ? SEND : theirsWillDo ? UNPROVEN : CONFLICT;
  }

  /** Whether two of the copies that have met were serving as the two replicas, and still are. */
  static boolean areTwoWholeTogether(Primary primary) {
    List<Long> stamps = new ArrayList<>(List.of(primary.skippableUnder()));
    primary.partnersLogs().forEach(log -> stamps.add(log.skippableUnder()));
    stamps.removeIf(stamp -> stamp == Roster.NO_STAMP);
    long present = primary.stamping.present();
    while (stamps.size() > 1) {
      long one = stamps.removeLast();
      if (stamps.stream().anyMatch(other -> ReadIndex.areWholeTogether(one, other, present))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether to let the replica's log replace or extend this one. The replica's host must not be
   * able to write, so it has to show that this disk has really gone back in time, by naming a later
   * version with this node's own code. A copy that has not yet written as the primary, such as an
   * empty one, has no such means, and has only its {@link RebuildCheck}. A copy that knows itself
   * that it has lost entries, or that the peer has had another primary, needs no proof of that.
   */
  private static boolean mayTake(
      Primary primary, LogSummary mine, LogSummary theirs, RebuildCheck check) {
    return !check.hasFailed()
        && (mine.isDamaged()
            || mustBelieve(primary)
            || ((check.hasOwnCode() || check.isSignedFor())
                && theirs.end().version() > Math.max(mine.adopted(), primary.readable())));
  }

  static boolean mustBelieve(Primary primary) {
    return !primary.codes.isOwn(Position.endOf(primary.store), primary.store.lastMac())
        || primary.mayLackAnotherPrimarysWrites();
  }
}
