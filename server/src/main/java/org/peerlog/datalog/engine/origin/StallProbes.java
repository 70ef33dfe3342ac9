package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.peerlog.datalog.directory.Peer;

/** Looks for the silent fault behind an attempt that, or a part of which, stands still. */
final class StallProbes {
  /** How long an attempt may stand still before links are probed. Doubles while nothing moves. */
  private static final long STALL_MILLIS = 250;

  /** A node that owes a report at two looks in a row, this far apart, is probed. */
  private static final long LOOK_MILLIS = 100;

  private static final long MAX_STALL_MILLIS = 1000;

  private static final long CHECK_ALL_MILLIS = 2500;

  private final CoordinatorContext context;
  private final Supplier<Collection<Ledger.Outstanding>> awaited;
  private final IntConsumer sendCheck;
  private final LongSupplier leastGapMillis;
  private final long startedAt;
  private final long deadline;
  private final IntSet quietNodes = new IntLinkedOpenHashSet(0);
  final it.unimi.dsi.fastutil.ints.Int2IntMap silentLooks = new it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap(0);
  private long stallMillis = STALL_MILLIS;
  private long movedAt;
  private long checkAt;
  private long lookAt;
  private long allCheckedAt = Long.MIN_VALUE;

  /**
   * @param awaited a sample of the ledger's messages, and the visits that are out
   * @param sendCheck has a node find out whether what it has sent was lost
   * @param leastGapMillis between probes of one kind
   */
  StallProbes(
      CoordinatorContext context,
      Supplier<Collection<Ledger.Outstanding>> awaited,
      long deadline,
      IntConsumer sendCheck,
      LongSupplier leastGapMillis) {
    this.context = context;
    this.awaited = awaited;
    this.deadline = deadline;
    this.sendCheck = sendCheck;
    this.leastGapMillis = leastGapMillis;
    startedAt = context.nowMillis();
    lookAt = startedAt + LOOK_MILLIS;
    moved();
  }

  void heardFrom(int node) {
    quietNodes.remove(node);
  }

  void moved() {
    stallMillis = Math.max(STALL_MILLIS, 2 * leastGapMillis.getAsLong());
    movedAt = context.nowMillis();
    checkAt = movedAt + stallMillis;
  }

  long wakesAt() {
    return Math.min(checkAt, lookAt);
  }

  /** The longest that any node at either end of an outstanding message has been suspected. */
  long suspectedMillis(long now) {
    NodeHealth health = context.health();
    long longest = -1;
    for (Ledger.Outstanding each : awaited.get()) {
      longest = Math.max(longest, health.suspectedMillis(each.sender(), now));
      longest = Math.max(longest, health.suspectedMillis(each.message().node(), now));
    }
    return longest;
  }

  Iterable<Ledger.Outstanding> outstanding() {
    return awaited.get();
  }

  long stalledMillis(long now) {
    return now - movedAt;
  }

  /**
   * A wide query goes on moving long after one node has stopped, so it does not wait for a stall.
   * Once it has stalled, {@link #probeIfStalled} takes over, at its own slower pace.
   *
   * @param millisAtStake see {@link Attempt#millisAtStake}
   */
  void probeQuietNodes(long now, long millisAtStake) {
    if (now < lookAt) {
      return;
    }
    // It takes two looks to find a node quiet, and both must fit in the wait for a hedge.
    long gap = Math.max(LOOK_MILLIS, leastGapMillis.getAsLong());
    lookAt = now + Math.max(gap, millisAtStake / Hedging.AGE_DIVISOR / 2);
    IntSet owing = new IntLinkedOpenHashSet();
    awaited.get().forEach(each -> owing.add(each.message().node()));
    owing.remove(context.node());
    owing.intStream().filter(quietNodes::contains).forEach(context.links()::probe);
    silentLooks.keySet().retainAll(owing);
    owing.forEach(node -> silentLooks.put(node, quietNodes.contains(node) ? silentLooks.get(node) + 1 : 0));
    quietNodes.clear();
    quietNodes.addAll(owing);
  }

  /**
   * Finds out why nothing moves, if nothing does. A fault can only hide at one end of an
   * outstanding message, or between them. Only a query that is kept waiting probes, so a healthy
   * mesh carries no heartbeats.
   */
  void probeIfStalled(long now) {
    if (now < checkAt) {
      return;
    }
    stallMillis = Math.max(stallMillis, Math.min(2 * stallMillis, MAX_STALL_MILLIS));
    checkAt = now + stallMillis;
    // A node that only has yet to answer is probably busy, and checks from all would swamp it.
    boolean checksAll =
        now - Math.max(movedAt, allCheckedAt)
            >= Math.min(CHECK_ALL_MILLIS, (deadline - startedAt) / 4);
    allCheckedAt = checksAll ? now : allCheckedAt;
    IntSet senders = new IntOpenHashSet();
    IntSet suspects = new IntLinkedOpenHashSet();
    for (Ledger.Outstanding each : awaited.get()) {
      int node = each.message().node();
      senders.add(each.sender());
      suspects.add(each.sender());
      // The other copy is probed as well, so that the next attempt need not stall to find that it
      // too is gone.
      if (suspects.add(node)
          && context.directory().peer(each.message().peer()) instanceof Peer peer) {
        peer.othersThan(node).stream()
            .filter(other -> other != context.node())
            .forEach(context.links()::probe);
      }
    }
    if (suspects.remove(context.node()) && checksAll) {
      sendCheck.accept(context.node());
    }
    suspects.forEach(
        node -> {
          if (checksAll || senders.contains(node)) {
            sendCheck.accept(node);
          }
          context.links().probe(node);
        });
  }
}
