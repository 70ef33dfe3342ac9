package org.peerlog.peer.replication;

import java.util.Iterator;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Store;
import org.peerlog.peer.replication.ReplicationMessage.Introduction;

/**
 * What one copy keeps in its node's own folder: its {@link CopyRecord}, and what it has {@link
 * Reached}.
 */
final class NodeMemory {
  private final ReplicatorHost host;
  private final Store store;
  private CopyRecord record;
  private Reached reached;
  private boolean isSynced = true;
  private long witnessedVersion;

  NodeMemory(ReplicatorHost host, Store store) {
    this.host = host;
    this.store = store;
    record = host.record() instanceof CopyRecord saved ? saved : CopyRecord.inferredFrom(store);
    reached = host.reached();
  }

  CopyRecord record() {
    return record;
  }

  Reached reached() {
    return reached;
  }

  /** Whether the copy has served under the present placement, whose signature is then used up. */
  boolean hasGoneOn() {
    return record.inStepAtMillis() == moves().placedAtMillis();
  }

  Standing standing() {
    if (reached.place().version() > 0) {
      return Standing.WRITTEN; // Whatever has become of the record.
    }
    return record.standing() == Standing.FOUNDING && !moves().hasNeverMoved()
        ? Standing.JOINING
        : record.standing();
  }

  Introduction introduction() {
    return new Introduction(
        moves().placedAtMillis(), host.key(), record.lastSeenAtMillis(moves()), reached);
  }

  void meet(Reconciliation current, Introduction partners) {
    if (host.record() == null) {
      host.save(record); // Before a catch-up gives the store a past to infer another from.
    }
    current.partnerReached = partners.reached();
    current.showsLostPlacement =
        moves().hasLost(record.lastSeenAtMillis(moves()))
            || moves().hasLost(partners.lastSeenAtMillis());
  }

  /** An operator may choose either history, unless that loses a write that neither may have. */
  void noteConflict(Position rival) {
    Position noted = reached.place();
    boolean isInRival = noted.epoch() == rival.epoch() && noted.version() <= rival.version();
    if (isInRival || !hasLostWrite()) {
      Position end = Position.endOf(store);
      remember(
          reached
              .withPlacesOf(new Reached(end, rival, moves().placedAtMillis()))
              .withSpent(Math.max(end.version(), rival.version())));
    }
  }

  /** Saves the order in the store, and outside it. */
  void forget(Forgotten order) {
    if (!order.equals(store.forgotten())) {
      store.forget(order);
    }
    remember(reached.with(order));
  }

  Forgotten lastOrderToForget() {
    Forgotten stored = store.forgotten();
    return stored.before() < reached.forgotten().before() ? reached.forgotten() : stored;
  }

  private boolean hasLostWrite() {
    return isLost(reached);
  }

  /** Whether a note, of any node, shows a write that the store lacks and the owner still wants. */
  boolean isLost(Reached note) {
    return note.isLostFrom(store, moves(), reached.signedAtMillis());
  }

  /** The highest that a witness has shown this process, which may be the end of a skip. */
  long witnessedVersion() {
    return witnessedVersion;
  }

  /**
   * Adopts a note that a witness has handed back, if it is of a write or an order to forget that
   * this node has lost. Returns whether it did.
   */
  boolean recall() {
    boolean hasChanged = false;
    for (Iterator<Reached> notes = host.returnedNotes().iterator(); notes.hasNext(); ) {
      Reached note = notes.next();
      if (note.forgotten().before() > lastOrderToForget().before()) {
        remember(reached.with(note.forgotten()));
        hasChanged = true;
      }
      if (note.place().version() <= reached.spentVersion() || !isLost(note)) {
        notes.remove();
        witnessedVersion = Math.max(witnessedVersion, note.place().version());
        if (!note.place().hasItsWritesIn(store)) {
          remember(reached.withSpent(note.place().version()));
        }
      } else if (!hasLostWrite() || note.place().version() > reached.place().version()) {
        remember(reached.withPlacesOf(note));
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  void noteSecured(Position place, boolean isOthersWrite) {
    CopyRecord next = record.served(place.version() > 0, isOthersWrite, moves().placedAtMillis());
    if (!next.equals(record)) {
      host.save(next);
      record = next;
    }
    remember(reached.advanceTo(place, store, moves()));
  }

  private void remember(Reached next) {
    if (!next.equals(reached)) {
      boolean isUrgent =
          next.place().isEndOfSkip()
              || next.spentVersion() != reached.spentVersion()
              || !next.forgotten().equals(reached.forgotten());
      host.noteReached(next);
      reached = next;
      isSynced = false;
      if (isUrgent) {
        sync();
      }
    }
  }

  boolean isSynced() {
    return isSynced;
  }

  /** Makes the note outlive a power cut. */
  void sync() {
    if (!isSynced) {
      host.syncReached();
      isSynced = true;
    }
  }

  private Moves moves() {
    return host.assignment().moves();
  }
}
