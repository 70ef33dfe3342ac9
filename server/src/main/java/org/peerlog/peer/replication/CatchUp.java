package org.peerlog.peer.replication;

import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.value.MalformedException;

/**
 * One copy's steps in making two logs match, as the sender or as the receiver. Either role may be
 * either.
 */
final class CatchUp {
  private final Replicator copy;

  CatchUp(Replicator copy) {
    this.copy = copy;
  }

  /**
   * This copy is about to be filled from its partner. If it has been left behind, it first saves
   * how far it has to go, lest it serve the half that it has once that partner's disk is lost too.
   * One of two replicas may be behind with no fault of its disk, and is never believed alone.
   */
  void expect(LogSummary theirs) {
    boolean isEmptied =
        !copy.isServing()
            && copy.store.lastVersion() == 0
            && copy.memory.standing() != Standing.UNWRITTEN;
    boolean isBehind =
        copy.skippableInItsRole() == Roster.NO_STAMP
            && copy.skippableUnder() == Roster.NO_STAMP
            && !theirs.known().isReachedBy(copy.store);
    if (isEmptied || copy.summary().isDamaged() || isBehind) {
      copy.withdraw();
      copy.epochs.expect(theirs);
    }
  }

  /** Goes before the message on which the partner may begin a checkpoint. */
  void offerToResume(Reconciliation current) {
    byte[] bookmark = copy.store.bookmark();
    if (bookmark.length > 0) {
      copy.send(current, new ReplicationMessage.Resume(bookmark));
    }
  }

  void feed(Reconciliation current) {
    copy.endConflict();
    current.feed = new CatchUpSender(copy.store, copy.host, copy.limits, current);
  }

  void pour(Partner partner) {
    if (partner.reconciliation instanceof Reconciliation current
        && current.feed instanceof CatchUpSender feed) {
      copy.guard(partner, () -> pour(feed, current));
    }
  }

  /** A damaged store is stopped, and so rebuilt, only if a third copy has its writes. */
  private void pour(CatchUpSender feed, Reconciliation current) {
    try {
      feed.pour(copy.to(current));
    } catch (MalformedException unreadable) {
      if (copy.partners.stream().anyMatch(Partner::isPaired)) {
        copy.store.verifyFacts();
      }
      throw unreadable;
    }
  }

  void take(Reconciliation current, ReplicationMessage message) {
    switch (message) {
      case ReplicationMessage.Resume(byte[] bookmark) -> current.partnersBookmark = bookmark;
      case ReplicationMessage.Entries entries when current.isReceiving() -> {
        copy.endConflict();
        expect(current.partnersLog);
        current.catchUpReceiver.take(entries.entries(), entries.servedTimes());
      }
      case ReplicationMessage.NextPart(Part part)
          when current.isReceiving() && copy.skippableInItsRole() != Roster.NO_STAMP ->
          current.catchUpReceiver.take(part);
      case ReplicationMessage.Piece piece when current.isReceiving() -> {
        copy.endConflict();
        expect(current.partnersLog);
        current.catchUpReceiver.take(piece);
      }
      case ReplicationMessage.Install(long pieces) when current.isReceiving() -> {
        current.catchUpReceiver.install(pieces, copy::withdraw);
        copy.host.recallKeptVersions();
        copy.readers.saveLossAtStart(); // The new state has none.
      }
      case ReplicationMessage.Confirm(long taken, Position end) when current.feed != null -> {
        current.feed.confirm(taken);
        current.reached(end);
      }
      default ->
          throw new MalformedException(message.getClass().getSimpleName() + " came out of turn");
    }
  }
}
