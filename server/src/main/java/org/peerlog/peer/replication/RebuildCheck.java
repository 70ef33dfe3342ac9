package org.peerlog.peer.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.CodeKeys;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Contents;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.SkipEpochs;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.replication.CodeLedger.Code;

/**
 * Decides whether a primary that has lost writes may believe its replica's state.
 *
 * <p>Invariant: a node that has a code of its own for the peer's last version, or whose placement
 * {@link Moves#requiresCodes}, takes only the rules and facts that a primary's {@link EntryCodes
 * code} speaks of, unless the owner has signed for others. See {@link PastCheck} too.
 */
record RebuildCheck(Primary primary, Reconciliation with) {
  /** In no log, so a replica that is asked for what follows it sends a checkpoint. */
  private static final Position NOWHERE = new Position(0, 1);

  /** No version is negative, so this gives a secret number for each meeting. */
  private static final long SEED_VERSION = -2;

  /** Returns the place after which the replica is to send its log. */
  Position begin() {
    Position end = Position.endOf(primary.store);
    if (key() == null && !lacksProof()) {
      forgetOwnCodes();
      return end;
    }
    with.catchUpReceiver.insistOn(this);
    return end.version() > 0 && takesEntries() ? end : NOWHERE;
  }

  /** They need no room for a second store. A forger gets one guess at an entry's sum. */
  private boolean takesEntries() {
    return !isExcused() && !with.partner.hasSentUnprovenEntries;
  }

  /** Those that an earlier release or another primary wrote may fail too, with no forgery. */
  void append(List<Entry> entries) {
    EntryCodes codes = primary.codes;
    CodeKey key = key();
    for (List<Entry> left = entries; !left.isEmpty(); ) {
      int taken =
          key == null || !takesEntries()
              ? 0
              : EntryCodes.hasSum(key, with.partnersLog.end(), with.partnersLog.mac())
                  ? codes.appendIfAsWritten(key, left)
                  : codes.appendIfWithoutSums(key, left);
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
    return !isExcused() && (with.partner.hasSentOtherFacts || lacksProof());
  }

  void require(Contents arrived) {
    if (!Position.endOf(arrived).equals(with.partnersLog.end())
        || arrived.lastMac() != with.partnersLog.mac()) {
      // It may have gone on from an earlier transfer, which is now dropped.
      throw new MalformedException("the checkpoint is not of the replica's last version");
    }
    if (isExcused()) {
      forgetOwnCodes();
    } else if (key() == null
        || !new PastCheck(arrived, primary.codes, primary.host.mac(SEED_VERSION, with.id))
            .passes(primary.host.ledger(), lastCode())) {
      with.partner.hasSentOtherFacts = true;
      throw new MalformedException(describeRefusal());
    }
  }

  /** A state that is taken unchecked need not fit them, now or at a later rebuild. */
  private void forgetOwnCodes() {
    primary.host.ledger().removeLastWhile(_ -> true);
  }

  String describeRefusal() {
    Position end = with.partnersLog.end();
    return ("the replica claims versions up to %d, with no proof that %s wrote them%s, and"
            + " this copy is at version %d. Neither has been changed. Keep both folders, and see"
            + " the runbook. %sTo believe the replica, and give up any write after version %d, the"
            + " owner signs %s")
        .formatted(
            end.version(),
            moves().requiresCodes() && !madeLastWrite() ? "a primary" : "this node",
            with.partner.hasSentOtherFacts
                ? " (its facts or rules are not those written, now or at an earlier version)"
                : "",
            primary.store.lastVersion(),
            describeLoss(end),
            end.version(),
            Wait.command(primary.peer.toString(), primary.host.assignment(), false, end));
  }

  /** One signature both believes the replica and gives up what it lacks, so the owner is told. */
  private String describeLoss(Position end) {
    Position reached = primary.memory.reached().place();
    return reached.version() > end.version()
            && !SkipEpochs.isEndAfter(reached.epoch(), end.version(), end.epoch())
        ? "The peer had reached version %d, which the replica lacks. ".formatted(reached.version())
        : "";
  }

  boolean isSignedFor() {
    return !primary.memory.hasGoneOn()
        && with.partnersLog.end().place().equals(moves().present().goOnFrom());
  }

  /**
   * A placement that brings in a new primary often has to name a place for the roll call. That is
   * not the owner's word for a state which the new primary has yet to see, and refuse.
   */
  private boolean isExcused() {
    List<Roster> history = moves().history();
    return isSignedFor()
        && (moves().codeKeys() == null
            || (history.size() > 1 && isPrimaryOf(history.get(history.size() - 2))));
  }

  private @Nullable CodeKey key() {
    Code last = lastCode();
    return primary.codes.keyOf(last.place(), last.mac());
  }

  /**
   * This node's own code for the last version that it secured, though another key is on that
   * version's entry. Any later write has a code of its own. Null if there is no such code.
   */
  private @Nullable Code ownCodeOfLastPlace() {
    return primary.host.ledger().last() instanceof Code noted
            && noted.place().equals(primary.memory.reached().place())
            && EntryCodes.hasMade(primary.codes.writingKey(), noted.place(), noted.mac())
            && isPrimarySince(primary.memory.record().inStepAtMillis())
        ? noted
        : null;
  }

  /** The code that the replica's last version is held to. */
  private Code lastCode() {
    Position end = with.partnersLog.end();
    return !hasOwnCode() && ownCodeOfLastPlace() instanceof Code own && own.place().equals(end)
        ? own
        : new Code(end, with.partnersLog.mac());
  }

  private boolean lacksProof() {
    Code last = lastCode();
    if (madeLastWrite() || ownCodeOfLastPlace() != null) {
      return !primary.codes.isOwn(last.place(), last.mac());
    }
    return moves().requiresCodes() && key() == null;
  }

  boolean hasOwnCode() {
    return primary.codes.isOwn(with.partnersLog.end(), with.partnersLog.mac());
  }

  /** The node's own folder outlives its data, so even an emptied copy can know this. */
  private boolean madeLastWrite() {
    CopyRecord record = primary.memory.record();
    return primary.memory.reached().place().version() > 0
        && !record.endsInOthersWrite()
        && !(moves().codeKeys() instanceof CodeKeys keys
            && record.inStepAtMillis() < keys.checkedFromMillis())
        && isPrimarySince(record.inStepAtMillis());
  }

  private boolean isPrimarySince(long placedAtMillis) {
    for (Roster roster : moves().history().reversed()) {
      if (!isPrimaryOf(roster)) {
        return false;
      }
      if (roster.placedAtMillis() == placedAtMillis) {
        return true;
      }
    }
    return moves().hasWholeHistory();
  }

  private boolean isPrimaryOf(Roster roster) {
    return roster.keys().indexOf(primary.host.key()) == 0;
  }

  private Moves moves() {
    return primary.host.assignment().moves();
  }
}
