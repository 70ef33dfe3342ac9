package org.peerlog.replication;

import java.util.List;
import java.util.Map;
import org.peerlog.replication.Reconciliation.Phase;
import org.peerlog.replication.ReplicationMessage.Confirm;
import org.peerlog.store.Entry;
import org.peerlog.store.Forgotten;
import org.peerlog.store.Part;
import org.peerlog.store.Store;
import org.peerlog.store.Write;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Text;

/**
 * The copy that answers the primary's reconciliations and confirms its writes.
 *
 * <p>Invariant: an entry is synced here, and can be read by its number, before it is confirmed. It
 * becomes the latest only on the primary's word, so the primary can repeat any such answer alone.
 */
final class Replica extends Replicator {
  /** For how long a catch-up that this copy sends has gone unconfirmed. */
  private int quietTicks;

  private int abandonedCatchUps;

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
    quietTicks = 0;
    switch (message) {
      case ReplicationMessage.Entries(List<Entry> entries, _) when current.phase == Phase.OPEN -> {
        for (Entry entry : entries) {
          if (entry.epoch() != current.id) {
            throw new MalformedException("a write came from another epoch");
          }
        }
        current.catchUpReceiver.take(entries, Map.of());
      }
      case ReplicationMessage.NextPart(Part part) when current.phase == Phase.OPEN -> {
        if (part.epoch() != current.id || current.catchUpReceiver.hasEntries()) {
          throw new MalformedException("a part of a write came out of turn");
        }
        store.appendPart(part);
        send(new ReplicationMessage.PartTaken(part.index()));
      }
      case ReplicationMessage.Fetch(Position end) when current.isReceiving() -> {
        current.partnersEnd = end;
        feed(current);
      }
      case ReplicationMessage.Waiting(String reason) when current.phase == Phase.MATCHING ->
          current.waitsFor = reason;
      case ReplicationMessage.Conflict _ when current.isReceiving() -> enterConflict(current);
      case ReplicationMessage.Adopt(Position end) when current.phase == Phase.MATCHING -> {
        requireMatch(end);
        epochs.adopt();
        send(new ReplicationMessage.Adopted());
      }
      case ReplicationMessage.Open open when current.phase == Phase.MATCHING -> open(current, open);
      case ReplicationMessage.Show(long version) when current.phase == Phase.OPEN ->
          show(current, version);
      case ReplicationMessage.Forget(Forgotten order) -> forget(order);
      default -> catchUp(current, message);
    }
  }

  /**
   * The old reconciliation ends first, so none of its frames can change the log once it is
   * described.
   */
  private void welcome(long reconciliationId, ReplicationMessage.Hello hello) {
    Reconciliation current = convene(reconciliationId, Phase.MATCHING);
    meet(current, hello.summary(), hello.introduction());
    send(
        new ReplicationMessage.Welcome(
            summary(), epochs.covers(hello.summary()), introduction(), store.forgotten()));
  }

  private void requireMatch(Position end) {
    if (!end.equals(Position.endOf(store)) || !epochs.known().isIn(store)) {
      throw new MalformedException("the primary opened an epoch before the logs matched");
    }
  }

  private void open(Reconciliation current, ReplicationMessage.Open open) {
    requireMatch(open.end());
    current.close();
    epochs.open(current.partnersLog.ends(), stamping.present());
    current.waitsFor = "";
    current.phase = Phase.OPEN;
    abandonedCatchUps = 0;
    current.partnersEnd = open.end();
    secure(open.end().version());
    sendKeptVersions();
    send(new ReplicationMessage.Opened());
  }

  private void forget(Forgotten order) {
    if (order.before() > store.lastVersion()) {
      throw new MalformedException("version " + order.before() + " is not here to be kept");
    }
    if (order.before() >= store.forgotten().before() && !order.equals(store.forgotten())) {
      store.forget(order);
    }
    send(new ReplicationMessage.Forget(store.forgotten()));
  }

  private void show(Reconciliation current, long version) {
    if (version < readable() || version > current.partnersEnd.version()) {
      throw new MalformedException("version " + version + " can't be shown");
    }
    serve(version);
    current.shown = version;
    servedByBoth(version);
    send(new ReplicationMessage.Shown(version));
  }

  @Override
  void sync() {
    Reconciliation current = reconciliation;
    if (current != null && current.catchUpReceiver.hasEntries()) {
      keepReadersVersions();
    }
    Confirm confirm = current == null ? null : current.catchUpReceiver.sync();
    if (current == null || confirm == null) {
      return;
    }
    if (current.phase == Phase.OPEN) {
      current.partnersEnd = confirm.end();
      secure(confirm.end().version());
      sendReaders();
    }
    send(confirm);
  }

  /** A knock may be lost too, and only a probe is sure to show it. */
  @Override
  boolean isWaiting() {
    return reconciliation == null || !reconciliation.isPaired();
  }

  /** A primary that hangs must not keep the window that this node's other catch-ups need. */
  @Override
  void waited() {
    CatchUpSender feed = reconciliation == null ? null : reconciliation.feed;
    int patience = limits.patienceTicks() << Math.min(abandonedCatchUps, MOST_DOUBLINGS);
    if (feed != null && feed.awaitsConfirmation() && ++quietTicks >= patience) {
      abandonedCatchUps++;
      leave("the primary's node is up, but the primary does not respond");
    } else if (isWaiting()) {
      host.probe();
    }
  }

  @Override
  boolean accept(Write write, Receipt receipt) {
    return false;
  }

  @Override
  boolean acceptOrderToForget(long before, Receipt receipt) {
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
