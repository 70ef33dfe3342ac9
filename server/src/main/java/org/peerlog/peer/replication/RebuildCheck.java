package org.peerlog.peer.replication;

import java.util.List;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Contents;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.value.MalformedException;

/**
 * Decides whether a primary that has lost writes may believe its replica's state.
 *
 * <p>Invariant: a node that made the peer's last write takes only the rules and facts that its
 * {@link EntryCodes code} speaks of, unless the owner has signed for others.
 */
record RebuildCheck(Primary primary, Reconciliation with) {
  /** In no log, so a replica that is asked for what follows it sends a checkpoint. */
  private static final Position NOWHERE = new Position(0, 1);

  /** Returns the place after which the replica is to send its log. */
  Position begin() {
    Position end = Position.endOf(primary.store);
    if (!hasOwnCode() && !madeLastWrite()) {
      return end;
    }
    with.catchUpReceiver.insistOn(this);
    return end.version() > 0 && takesEntries() ? end : NOWHERE;
  }

  /** They need no room for a second store. A forger gets one guess at an entry's sum. */
  private boolean takesEntries() {
    return !isSignedFor() && !with.partner.hasSentUnprovenEntries;
  }

  /** Those that an earlier release or another primary wrote may fail too, with no forgery. */
  void append(List<Entry> entries) {
    EntryCodes codes = primary.codes;
    boolean hasSum = codes.hasSum(with.partnersLog.end(), with.partnersLog.mac());
    for (List<Entry> left = entries; !left.isEmpty(); ) {
      int taken =
          !takesEntries()
              ? 0
              : hasSum ? codes.appendIfAsWritten(left) : codes.appendIfWithoutSums(left);
      if (taken == 0) {
        with.partner.hasSentUnprovenEntries = true;
        throw new MalformedException(
            "the replica's log can't be checked, so it must send its store");
      }
      left = left.subList(taken, left.size());
    }
  }

  /** Whether there is no need to fetch the state to refuse it. */
  boolean hasFailed() {
    return !isSignedFor() && (with.partner.hasSentOtherFacts || (madeLastWrite() && !hasOwnCode()));
  }

  void require(Contents arrived) {
    boolean passes =
        Position.endOf(arrived).equals(with.partnersLog.end())
            && arrived.lastMac() == with.partnersLog.mac()
            && (isSignedFor() || primary.codes.isAsWritten(arrived));
    if (!passes) {
      with.partner.hasSentOtherFacts = true;
      throw new MalformedException(describeRefusal());
    }
  }

  String describeRefusal() {
    Position end = with.partnersLog.end();
    return ("the replica claims versions up to %d, with no proof that this node wrote them%s, and"
            + " this copy is at version %d. Neither has been changed. Keep both folders, and see"
            + " the runbook. To believe the replica, the owner signs %s")
        .formatted(
            end.version(),
            with.partner.hasSentOtherFacts ? " (its facts or rules are not those written)" : "",
            primary.store.lastVersion(),
            Wait.command(primary.peer.toString(), primary.host.assignment(), false, end));
  }

  boolean isSignedFor() {
    return !primary.memory.hasGoneOn()
        && with.partnersLog.end().place().equals(moves().present().goOnFrom());
  }

  boolean hasOwnCode() {
    return primary.codes.isOwn(with.partnersLog.end(), with.partnersLog.mac());
  }

  /** The node's own folder outlives its data, so even an emptied copy can know this. */
  private boolean madeLastWrite() {
    CopyRecord record = primary.memory.record();
    return primary.memory.reached().place().version() > 0
        && !record.endsInOthersWrite()
        && isPrimarySince(record.inStepAtMillis());
  }

  private boolean isPrimarySince(long placedAtMillis) {
    for (Roster roster : moves().history().reversed()) {
      if (roster.keys().indexOf(primary.host.key()) != 0) {
        return false;
      }
      if (roster.placedAtMillis() == placedAtMillis) {
        return true;
      }
    }
    return moves().hasWholeHistory();
  }

  private Moves moves() {
    return primary.host.assignment().moves();
  }
}
