package org.peerlog.replication;

import org.peerlog.directory.Moves;
import org.peerlog.replication.ReplicationMessage.Introduction;
import org.peerlog.store.Store;

/**
 * What one copy keeps in its node's own folder: its {@link CopyRecord}, and what it has {@link
 * Reached}.
 */
final class NodeMemory {
  private final ReplicatorHost host;
  private final Store store;
  private CopyRecord record;
  private Reached reached;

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

  Standing standing() {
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

  void noteConflict(Position rival) {
    remember(new Reached(Position.endOf(store), rival, moves().placedAtMillis(), reached.loss()));
  }

  void noteOpening(Reconciliation current) {
    remember(reached.goOnFrom(store, current.partnerReached, host.assignment()));
  }

  void noteSecured(Position place, boolean isOthersWrite) {
    CopyRecord next = record.served(place.version() > 0, isOthersWrite, moves().placedAtMillis());
    if (!next.equals(record)) {
      host.save(next);
      record = next;
    }
    remember(reached.advanceTo(place, moves()));
  }

  private void remember(Reached next) {
    if (!next.equals(reached)) {
      host.noteReached(next, /* isSynced= */ !next.loss().equals(reached.loss()));
      reached = next;
    }
  }

  private Moves moves() {
    return host.assignment().moves();
  }
}
