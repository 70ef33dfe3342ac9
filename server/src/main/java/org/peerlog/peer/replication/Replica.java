package org.peerlog.peer.replication;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.replication.Reconciliation.Phase;
import org.peerlog.peer.replication.ReplicationMessage.Confirm;

/**
 * The copy that answers the primary's reconciliations and confirms its writes.
 *
 * <p>Invariant: an entry is synced here, and can be read by its number, before it is confirmed. It
 * becomes the latest only on the primary's word, so the primary can repeat any such answer alone.
 * And it is acknowledged only once this node's note of it, {@link Reached}, is synced too.
 */
final class Replica extends Replicator {
  Replica(Text peer, Store store, ReplicatorHost host, ReplicationLimits limits) {
    super(peer, CopyRole.REPLICA, store, host, limits);
  }

  @Override
  void seek(Partner primary) {
    send(primary.node, NO_RECONCILIATION, new ReplicationMessage.Knock());
  }

  @Override
  void handle(Reconciliation current, ReplicationMessage message) {
    current.partner.quietTicks = 0;
    if (hasThreeCopies && needsEntriesSynced(message)) {
      sync(); // The primary has gone on with the other replica's confirmation.
    }
    switch (message) {
      case ReplicationMessage.Entries(List<Entry> entries, _) when current.phase == Phase.OPEN -> {
        for (Entry entry : entries) {
          if (!mayBeOpen(entry.epoch(), current)) {
            throw new MalformedException("a write came from another epoch");
          }
        }
        current.catchUpReceiver.take(entries, Map.of());
      }
      case ReplicationMessage.NextPart(Part part) when current.phase == Phase.OPEN -> {
        if (!mayBeOpen(part.epoch(), current) || current.catchUpReceiver.hasEntries()) {
          throw new MalformedException("a part of a write came out of turn");
        }
        store.appendPart(part);
        send(current, new ReplicationMessage.PartTaken(part.index()));
      }
      case ReplicationMessage.Fetch(Position end) when current.isReceiving() -> {
        current.reached(end);
        catchUp.feed(current);
      }
      case ReplicationMessage.Waiting(String reason) when current.phase == Phase.MATCHING -> {
        current.waitsFor = reason;
        if (!reason.isEmpty() && hasLostWrite(current)) {
          withdraw();
        }
      }
      case ReplicationMessage.Conflict _ when current.isReceiving() -> enterConflict(current);
      case ReplicationMessage.Adopt(Position end) when current.phase == Phase.MATCHING -> {
        requireMatch(end);
        epochs.adopt();
        send(current, new ReplicationMessage.Adopted());
      }
      case ReplicationMessage.Open open when current.phase == Phase.MATCHING -> open(current, open);
      case ReplicationMessage.Show(long version) when current.phase == Phase.OPEN ->
          show(current, version);
      case ReplicationMessage.Forget(Forgotten order) -> forget(current, order);
      case ReplicationMessage.Retired retired when current.isPaired() -> {
        if (retired.end().equals(Position.endOf(store))
            && retired.shownVersion() == readable()
            && retired.forgottenBefore() <= store.forgotten().before()) {
          becomeWhole();
        }
      }
      default -> handleCommon(current, message);
    }
  }

  /** One of two replicas may have joined an epoch that the other opened. */
  private boolean mayBeOpen(long epoch, Reconciliation current) {
    return epoch == current.id || hasThreeCopies;
  }

  private boolean needsEntriesSynced(ReplicationMessage message) {
    return switch (message) {
      case ReplicationMessage.Entries _, ReplicationMessage.Piece _, ReplicationMessage.Readers _ ->
          false;
      case ReplicationMessage.Show(long version) -> version > store.lastVersion();
      default -> true;
    };
  }

  /**
   * The old reconciliation ends first, so none of its frames can change the log once it is
   * described.
   */
  @Override
  void greeted(Partner primary, long reconciliationId, ReplicationMessage message) {
    if (message instanceof ReplicationMessage.Hello(LogSummary theirs, var introduction)) {
      if (host.awaitsWitnesses() && !theirs.isWhole() && !isServing()) {
        leave(primary, "asking the other nodes how far the peer had got"); // It knocks afterwards.
        return;
      }
      if (theirs.isWhole()
          || host.wireVersion(primary.node) < ReplicationMessage.FIRST_WITH_RETIRED) {
        allowSkipping();
      }
      Reconciliation current = convene(primary, reconciliationId, Phase.MATCHING);
      meet(current, theirs, introduction);
      current.takesLog = true;
      catchUp.offerToResume(current);
      if (RestoredStore.isMarked(store)
          && host.wireVersion(primary.node) >= ReplicationMessage.FIRST_WITH_RESTORED) {
        send(current, new ReplicationMessage.Restored());
      }
      send(
          current,
          new ReplicationMessage.Welcome(
              summary(),
              covers(theirs),
              hasThreeCopies && theirs.isSettledIn(store),
              memory.introduction(),
              memory.lastOrderToForget()));
    }
  }

  @Override
  void callRoll() {
    if (!isWhole()) {
      stamping.stop();
    } else if (stamping.advanceServing(partnersLogs())
        && current() instanceof Reconciliation current) {
      send(current, new ReplicationMessage.Stamped());
    }
  }

  private @Nullable Reconciliation current() {
    return partners.getFirst().reconciliation;
  }

  private void requireMatch(Position end) {
    if (!end.equals(Position.endOf(store)) || !epochs.known().isReachedBy(store)) {
      throw new MalformedException("the primary opened an epoch before the logs matched");
    }
  }

  /** Whether either node remembers a write that the matched logs lack. */
  private boolean hasLostWrite(Reconciliation current) {
    Assignment now = host.assignment();
    lostWrites =
        Stream.of(memory.reached(), current.partnerReached)
            .filter(memory::isLost)
            .map(note -> note.place().version())
            .max(Long::compare)
            .map(version -> Wait.describeLoss(version, peer.toString(), now, Position.endOf(store)))
            .orElse("");
    return !lostWrites.isEmpty();
  }

  private void open(Reconciliation current, ReplicationMessage.Open open) {
    requireMatch(open.end());
    // An emptied peer opens an epoch only on its owner's word.
    if (open.end().version() > 0 && hasLostWrite(current)) {
      withdraw();
      throw new MalformedException(lostWrites);
    }
    current.close();
    openEpoch(current);
    allowSkipping();
    current.waitsFor = "";
    current.phase = Phase.OPEN;
    current.partner.failedReconciliations = 0;
    current.reached(open.end());
    secure(open.end().version());
    readers.sendKeptVersions(current);
    send(current, new ReplicationMessage.Opened());
  }

  private void forget(Reconciliation current, Forgotten order) {
    if (order.before() > store.lastVersion()) {
      throw new MalformedException("version " + order.before() + " is not here to be kept");
    }
    if (order.before() >= store.forgotten().before()) {
      memory.forget(order);
    }
    send(current, new ReplicationMessage.Forget(store.forgotten()));
  }

  private void show(Reconciliation current, long version) {
    if (version < readable() || version > current.partnersEnd().version()) {
      throw new MalformedException("version " + version + " can't be shown");
    }
    memory.sync(); // The primary acknowledges the write on this copy's word that it shows it.
    serve(version);
    current.shown = version;
    store.keepLogAfter(version);
    store.noteServed(version);
    send(current, new ReplicationMessage.Shown(version));
  }

  @Override
  void sync() {
    Reconciliation current = current();
    if (current != null && current.catchUpReceiver.hasEntries()) {
      readers.keepReadersVersions();
    }
    Confirm confirm = current == null ? null : current.catchUpReceiver.sync();
    if (current == null || confirm == null) {
      return;
    }
    if (current.phase == Phase.OPEN) {
      current.reached(confirm.end());
      secure(confirm.end().version());
      readers.sendReaders(to(current));
    }
    send(current, confirm);
  }

  /** A knock may be lost too, and only a probe is sure to show it. */
  @Override
  boolean isWaitingFor(Partner primary) {
    return !primary.isPaired();
  }

  /** A primary that hangs must not keep the window that this node's other catch-ups need. */
  @Override
  void waited(Partner primary) {
    CatchUpSender feed = primary.reconciliation == null ? null : primary.reconciliation.feed;
    int patience =
        limits.patienceTicks() << Math.min(primary.failedReconciliations, MOST_DOUBLINGS);
    if (feed != null && feed.awaitsConfirmation() && ++primary.quietTicks >= patience) {
      primary.failedReconciliations++;
      leave(primary, "the primary's node is up, but the primary does not respond");
    } else if (isWaitingFor(primary)) {
      host.probe(primary.node);
    }
  }

  @Override
  boolean mayBeAmidParts() {
    return current() instanceof Reconciliation current
        && (current.phase == Phase.OPEN || current.catchUpReceiver.hasTakenParts());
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
    // One of two replicas does not know what the other has confirmed.
    if (ended.phase == Phase.OPEN && !hasStopped() && !hasThreeCopies) {
      epochs.leave(ended.id);
    }
  }
}
