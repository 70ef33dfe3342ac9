package org.peerlog.peer.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Store;
import org.peerlog.peer.replication.ReplicationMessage.Forget;

/**
 * The primary's side of an owner's orders to forget old versions. An order makes no version, so it
 * is not in the log, and each copy shows the other its last one before an epoch opens.
 *
 * <p>Invariant: an order is acknowledged only once it is on both disks. The replica's host must not
 * be able to erase the past, so its order counts only with this node's own code, or while the
 * primary has to believe its replica anyway.
 */
final class Forgetting {
  private static final long VERSION_HALF = 0xFFFF_FFFFL;

  private record Waiting(long before, Receipt receipt) {}

  private final Store store;
  private final NodeMemory memory;
  private final ReplicatorHost host;
  private final Consumer<ReplicationMessage> replica;
  private final Executor outbox;
  private final List<Waiting> waiting = new ArrayList<>();

  Forgetting(
      Store store,
      NodeMemory memory,
      ReplicatorHost host,
      Consumer<ReplicationMessage> replica,
      Executor outbox) {
    this.store = store;
    this.memory = memory;
    this.host = host;
    this.replica = replica;
    this.outbox = outbox;
  }

  /**
   * @param before a version that both copies show
   */
  void order(long before, Receipt receipt) {
    waiting.add(new Waiting(before, receipt));
    replica.accept(new Forget(save(Math.max(before, store.forgotten().before()))));
  }

  /**
   * Goes once the logs match, and saves the latest order. A new primary thereby puts its own code
   * on a former one's.
   *
   * @param orders those of this node, of the replicas, and of the former copies in a roll call
   */
  void match(List<Forgotten> orders, boolean mustBelieve) {
    long before = store.forgotten().before();
    long noted = memory.lastOrderToForget().before();
    if (noted <= store.lastVersion()) {
      before = noted; // This node needs no code to believe itself.
    }
    for (Forgotten theirs : orders) {
      if (theirs.before() <= store.lastVersion() && (mustBelieve || isOwn(theirs))) {
        before = Math.max(before, theirs.before());
      }
    }
    if (before > 0) {
      save(before);
    }
  }

  /** For a replica that is about to serve. */
  void tell(Consumer<ReplicationMessage> newcomer) {
    Forgotten order = store.forgotten();
    if (order.before() > 0) {
      newcomer.accept(new Forget(order));
    }
  }

  /** The replica has this order on its disk. */
  void confirmed(Forgotten theirs) {
    for (Waiting order : List.copyOf(waiting)) {
      if (order.before <= theirs.before()) {
        waiting.remove(order);
        outbox.execute(() -> order.receipt.acknowledged(order.before));
      }
    }
  }

  int waiting() {
    return waiting.size();
  }

  void abandon(String reason) {
    waiting.forEach(
        order -> outbox.execute(() -> order.receipt.failed(new UnavailableException(reason))));
    waiting.clear();
  }

  private Forgotten save(long before) {
    Forgotten order = signed(before);
    memory.forget(order);
    return order;
  }

  /**
   * The epoch of a write that has been given up is lost, so half of a code does without it. A store
   * may also hold an order whose whole code is that of its place.
   */
  private boolean isOwn(Forgotten order) {
    long wrongBits = order.mac() ^ signed(order.before()).mac();
    return wrongBits == 0
        || order.mac() == codeOfPlace(order.before())
        || (SkippedVersions.isSkipped(order.before(), store) && (wrongBits & VERSION_HALF) == 0);
  }

  private Forgotten signed(long before) {
    long ofVersion = host.mac(before, ~Position.START.epoch());
    return new Forgotten(
        before, (ofVersion & VERSION_HALF) | (codeOfPlace(before) & ~VERSION_HALF));
  }

  /** The epoch ties it to one history. Inverted it is negative, so no entry has this code. */
  private long codeOfPlace(long before) {
    return host.mac(before, ~store.epochAt(before));
  }
}
