package org.peerlog.peer.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.replication.SimulatedStore.Image;

/** Two simulated copies, for tests that script each step. They start out in step and empty. */
final class Pair {
  static final ReplicationLimits LIMITS = new ReplicationLimits(8, 2, 1000, 100, 2, 20);

  final SimulatedNode primary;
  final SimulatedNode replica;

  Pair(int logEntries) {
    this(logEntries, new SplittableRandom(1));
  }

  Pair(int logEntries, SplittableRandom random) {
    var clock = new AtomicLong();
    primary = new SimulatedNode(CopyRole.PRIMARY, LIMITS, logEntries, random, clock);
    replica = new SimulatedNode(CopyRole.REPLICA, LIMITS, logEntries, random, clock);
    primary.start();
    replica.start();
    settle();
  }

  Pair() {
    this(1000);
  }

  /** The write is synced at the primary, and on its way to the replica. */
  CompletableFuture<Long> send(Write write) {
    var outcome = new CompletableFuture<Long>();
    primary.event(copy -> copy.write(write, receipt(outcome)));
    primary.flush();
    return outcome;
  }

  static Receipt receipt(CompletableFuture<Long> outcome) {
    return new Receipt() {
      @Override
      public void acknowledged(long version) {
        outcome.complete(version);
      }

      @Override
      public void failed(RuntimeException reason) {
        outcome.completeExceptionally(reason);
      }
    };
  }

  CompletableFuture<Long> send(String name) {
    return send(SimulatedStore.write(name));
  }

  void save(String... names) {
    for (String name : names) {
      var outcome = send(name);
      settle();
      var _ = outcome.resultNow();
    }
  }

  /** Leaves a write on the primary's disk alone, and returns that disk. */
  Image strand(String name) {
    var _ = send(name);
    primary.inFlight.clear();
    return primary.disk();
  }

  /** What was in flight is lost. */
  void restart(SimulatedNode node, Image disk) {
    primary.inFlight.clear();
    replica.inFlight.clear();
    node.replaceDisk(disk);
    node.start();
  }

  void restartBoth(Image primarysDisk, Image replicasDisk) {
    restart(replica, replicasDisk);
    restart(primary, primarysDisk);
  }

  /** Two empty disks, and the owner's decision to go on from nothing, which is a first write. */
  void beginAfresh(String rules) {
    restartBoth(Image.EMPTY, Image.EMPTY);
    settle();
    var outcome = send(Write.Rules.afresh(rules));
    settle();
    var _ = outcome.resultNow();
  }

  /** The owner signs a placement on the same nodes, to go on from the end of the primary's log. */
  void signToGoOn() {
    settle();
    place(Position.endOf(primary.store()).place());
  }

  /** A placement on the same nodes. As in a directory, only the latest are remembered. */
  void place(@Nullable LogPlace goOnFrom) {
    Moves last = primary.assignment.moves();
    long placedAt = last.placedAtMillis() + 1;
    var history = new ArrayList<>(last.history());
    history.add(new Roster(placedAt + 1, placedAt, List.of(), false, goOnFrom));
    if (history.size() > Roster.MOST) {
      history.removeFirst();
    }
    Moves next = new Moves(placedAt, 0, List.of()).withHistory(history);
    for (SimulatedNode node : List.of(primary, replica)) {
      Assignment now = node.assignment;
      node.assume(
          node.role, new Assignment(now.node(), now.others(), next, now::nodeOf, now.nameOfNode()));
      node.flush();
    }
    settle();
  }

  void settle() {
    runUntil(() -> false);
  }

  /** Delivers one frame at a time, until the condition holds or none is left. */
  void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean() && !isQuiet()) {
      deliverNext();
    }
  }

  boolean isQuiet() {
    return primary.inFlight.isEmpty() && replica.inFlight.isEmpty();
  }

  void deliverNext() {
    deliver(primary.inFlight.isEmpty() ? replica : primary);
  }

  void deliver(SimulatedNode from) {
    SimulatedNode to = from.equals(primary) ? replica : primary;
    byte[] frame = from.inFlight.remove();
    to.receive(frame);
    to.flush();
  }

  static boolean isSending(SimulatedNode node, Class<? extends ReplicationMessage> kind) {
    return node.inFlight.stream()
        .anyMatch(frame -> kind.isInstance(ReplicationFrame.decode(frame).message()));
  }

  static List<String> latest(SimulatedNode node) {
    return writesIn(latestLog(node));
  }

  static List<String> latestLog(SimulatedNode node) {
    var ready = (Reading.Ready) node.open(new Pin.Latest());
    return ((SimulatedStore.View) ready.snapshot()).content();
  }

  /** Without the entries of {@link SkippedVersions}. */
  static List<String> writesIn(List<String> log) {
    return log.stream().filter(name -> !name.isEmpty()).toList();
  }
}
