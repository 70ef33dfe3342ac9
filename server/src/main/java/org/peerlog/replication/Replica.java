package org.peerlog.replication;

import java.util.List;
import org.peerlog.replication.Reconciliation.Phase;
import org.peerlog.replication.ReplicationMessage.Confirm;
import org.peerlog.store.Entry;
import org.peerlog.store.Store;
import org.peerlog.store.Write;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Text;

/**
 * The copy that answers the primary's reconciliations and confirms its writes.
 *
 * <p>Invariant: an entry is synced and readable here before it is confirmed, so a query that is
 * sent after an acknowledgement sees the write at either copy.
 */
final class Replica extends Replicator {
  Replica(Text peer, Store store, ReplicatorHost host, ReplicationLimits limits) {
    super(peer, CopyRole.REPLICA, store, host, limits);
  }

  @Override
  void seekPartner() {
    send(new ReplicationMessage.Knock());
  }

  @Override
  void handle(long reconciliationId, ReplicationMessage message) {
    if (message instanceof ReplicationMessage.Hello hello) {
      welcome(reconciliationId, hello);
      return;
    }
    Reconciliation current = reconciliation;
    if (current == null || current.id != reconciliationId) {
      return;
    }
    switch (message) {
      case ReplicationMessage.Entries(List<Entry> entries) when current.phase == Phase.OPEN -> {
        for (Entry entry : entries) {
          if (entry.epoch() != current.id) {
            throw new MalformedException("a write came from another epoch");
          }
        }
        current.catchUpReceiver.take(entries);
      }
      case ReplicationMessage.Fetch(Position end) when current.isReceiving() -> {
        current.partnersEnd = end;
        feed(current);
      }
      case ReplicationMessage.Conflict _ when current.isReceiving() -> enterConflict(current);
      case ReplicationMessage.Open open when current.phase == Phase.MATCHING -> open(current, open);
      default -> catchUp(current, message);
    }
  }

  /**
   * The old reconciliation ends first, so none of its frames can change the log once it is
   * described.
   */
  private void welcome(long reconciliationId, ReplicationMessage.Hello hello) {
    Reconciliation current = convene(reconciliationId, Phase.MATCHING);
    current.match(hello.summary());
    send(new ReplicationMessage.Welcome(summary(), epochs.covers(hello.summary())));
  }

  private void open(Reconciliation current, ReplicationMessage.Open open) {
    if (!open.end().equals(Position.endOf(store))) {
      throw new MalformedException("the primary opened an epoch before the logs matched");
    }
    current.close();
    epochs.open(current.partnersLog.ends());
    current.phase = Phase.OPEN;
    current.partnersEnd = open.end();
    serve(open.end().version());
    send(new ReplicationMessage.Opened());
  }

  @Override
  void sync() {
    Reconciliation current = reconciliation;
    Confirm confirm = current == null ? null : current.catchUpReceiver.sync();
    if (current == null || confirm == null) {
      return;
    }
    if (current.phase == Phase.OPEN) {
      current.partnersEnd = confirm.end();
      serve(confirm.end().version());
    }
    send(confirm);
  }

  /** A knock may be lost too, and only a probe is sure to show it. */
  @Override
  boolean isWaiting() {
    return reconciliation == null || reconciliation.phase != Phase.OPEN;
  }

  @Override
  void waited() {
    if (isWaiting()) {
      host.probe();
    }
  }

  @Override
  boolean accept(Write write, Receipt receipt) {
    return false;
  }

  @Override
  boolean hasBacklog() {
    return false;
  }

  @Override
  void parted(Reconciliation ended, String reason) {
    if (ended.phase == Phase.OPEN && !hasStopped()) {
      epochs.leave(ended.id);
    }
  }
}
