package org.peerlog.peer.replication;

import static org.peerlog.datalog.value.Invariants.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.replication.SimulatedStore.Image;

/**
 * Storms of crashes, stops, cuts and stalls at a {@link PlacedPeer}, each followed by a calm and by
 * one fault that must cost nothing. One disk at a time may be emptied, damaged, put back or copied
 * from another node, and the peer may move, and gain or lose its second replica.
 */
final class ThreeCopiesSimulation {
  /** From this seed on, a node may also be stopped in order. */
  static final long FIRST_SEED_WITH_STOPS = 1L << 32;

  private static final int STORMS = 4;
  private static final int STEPS = 500;

  /**
   * @param needsOperator whether a calm ended in a conflict, or in a wait for the owner
   */
  record Outcome(long writes, long readsAtReplicas, boolean needsOperator) {}

  private final SplittableRandom random;
  private final PlacedPeer peer;
  private final boolean harmsDisks;
  private final boolean moves;
  private final boolean stops;
  private final List<Image> snapshots = new ArrayList<>();
  private int harmedNode = -1;
  private int crashOneIn;

  /** The seed's last two bits say whether disks are harmed, and whether the peer moves. */
  ThreeCopiesSimulation(long seed) {
    random = new SplittableRandom(seed % FIRST_SEED_WITH_STOPS);
    stops = seed >= FIRST_SEED_WITH_STOPS;
    harmsDisks = (seed & 1) != 0;
    moves = (seed & 2) != 0;
    peer = new PlacedPeer(random, 1 + random.nextInt(30), List.of(0, 1, 2));
    for (SimulatedNode node : peer.nodes) {
      node.diskHazard =
          () -> {
            if (crashOneIn > 0 && random.nextInt(crashOneIn) == 0) {
              throw new SimulatedNode.Crash();
            }
          };
    }
  }

  /** Prints the first of these seeds that fails: the first seed, and how many. */
  public static void main(String[] args) {
    long first = Long.parseLong(args[0]);
    for (long seed = first; seed < first + Long.parseLong(args[1]); seed++) {
      try {
        var simulation = new ThreeCopiesSimulation(seed);
        if (simulation.run().needsOperator) {
          System.out.println("Seed " + seed + " needs an operator: " + simulation.describe());
        }
      } catch (RuntimeException | AssertionError e) {
        System.out.println("Seed " + seed + " FAILED: " + e);
        throw e;
      }
    }
  }

  Outcome run() {
    check(peer.heal(), "the peer was not founded");
    for (int storm = 0; storm < STORMS; storm++) {
      storm();
      if (!peer.heal()) {
        check(harmsDisks || moves, "the copies stay apart: %s", describe());
        return new Outcome(peer.acknowledged, peer.confirmedAtReplicas, true);
      }
      harmedNode = -1;
      for (int id : peer.placement()) {
        check(Boolean.TRUE.equals(await(peer.read(id))), "node %d does not answer in a calm", id);
      }
      if (peer.placement().size() == 3) {
        surviveOneFault();
        check(peer.heal(), "the copies stay apart after one fault: %s", describe());
      }
      if (moves) {
        moveUnderLoad();
      }
      peer.checkKeptVersions();
    }
    return new Outcome(peer.acknowledged, peer.confirmedAtReplicas, false);
  }

  private String describe() {
    return peer.placement() + " " + peer.node(primary()).status().reason();
  }

  private void storm() {
    int faultOneIn = 8 << random.nextInt(4);
    int moveAt = moves ? random.nextInt(STEPS) : -1;
    crashOneIn = 10 * faultOneIn;
    peer.batchesEvents = true;
    for (int step = 0; step < STEPS; step++) {
      if (step == moveAt && harmedNode < 0) {
        move(/* othersAreOff= */ false);
      } else if (random.nextInt(faultOneIn) == 0) {
        fault();
      } else {
        work();
      }
      if (harmedNode >= 0 && peer.node(harmedNode).status().paired()) {
        harmedNode = -1;
      }
    }
    crashOneIn = 0;
  }

  private void work() {
    int id = anyNode();
    switch (random.nextInt(16)) {
      case 0, 1 -> {
        var _ = peer.write(random.nextBoolean() ? primary() : id, anyParts());
      }
      case 2, 3 -> {
        var _ = peer.read(id);
      }
      case 4, 5 -> peer.tick(id);
      case 6 -> peer.start(id);
      case 7 -> {
        peer.install(id);
        peer.flush(id);
      }
      case 8 -> {
        snapshots.add(peer.node(id).disk());
        if (random.nextInt(8) == 0) {
          var _ = peer.forget(primary(), Math.max(0, peer.acknowledged - random.nextInt(3)));
        }
      }
      case 9 ->
          peer.linksOf(id).stream()
              .filter(_ -> random.nextInt(3) == 0)
              .forEach(link -> link.isCut = link.isStalled = false);
      default -> deliverSome();
    }
  }

  private void deliverSome() {
    for (PlacedPeer.Link link : peer.links) {
      if (random.nextBoolean()) {
        link.step();
      }
    }
  }

  private void fault() {
    int id = anyNode();
    int other = anyNode();
    switch (random.nextInt(harmsDisks ? 9 : 6)) {
      case 0 -> {
        if (stops && other == primary()) {
          peer.stop(id);
        } else {
          peer.kill(id);
        }
      }
      case 1 -> peer.link(id, other).drop();
      case 2 -> peer.link(id, other).isStalled = true;
      case 3 -> peer.link(id, other).isCut = peer.link(other, id).isCut = true;
      case 4 -> peer.linksOf(id).forEach(link -> link.isCut = true);
      case 5 -> peer.linksOf(id).forEach(link -> link.isStalled = true);
      default -> harmDisk(harmedNode >= 0 ? harmedNode : anyHolder());
    }
  }

  private void harmDisk(int id) {
    harmedNode = id;
    SimulatedNode node = peer.node(id);
    snapshots.add(node.disk());
    switch (random.nextInt(5)) {
      case 0 -> node.replaceDisk(Image.EMPTY);
      case 1 -> node.setAside();
      case 2 -> node.replaceDisk(snapshots.get(random.nextInt(snapshots.size())));
      default ->
          node.replaceDisk(snapshots.reversed().get(random.nextInt(Math.min(6, snapshots.size()))));
    }
    peer.kill(id);
  }

  /** One node leaves or comes, or both, or neither. The roles may be dealt afresh. */
  private void move(boolean othersAreOff) {
    var next = new ArrayList<>(peer.placement());
    int[] spare = IntStream.range(0, PlacedPeer.NODES).filter(id -> !next.contains(id)).toArray();
    if (random.nextBoolean()) {
      next.remove(/* index */ random.nextInt(next.size()));
    }
    if (next.size() == 1 || (next.size() == 2 && random.nextInt(3) > 0)) {
      next.add(spare[random.nextInt(spare.length)]);
    }
    if (random.nextBoolean()) {
      Collections.shuffle(next, random);
    }
    peer.place(next, othersAreOff);
  }

  /** With no fault, or with the machine that leaves dead, a move never needs a second signature. */
  private void moveUnderLoad() {
    peer.pass(Replicator.UNSAVED_TICKS);
    IntStream.range(0, random.nextInt(40)).forEach(_ -> work());
    move(/* othersAreOff= */ random.nextBoolean());
    IntStream.range(0, STEPS / 2).forEach(_ -> work());
    check(peer.heal(), "a move did not end: %s", describe());
  }

  private void surviveOneFault() {
    var writes = new ArrayList<CompletableFuture<Long>>();
    for (int count = random.nextInt(4); count > 0; count--) {
      writes.add(peer.write(primary(), 0));
      deliverSome();
      deliverSome();
    }
    int victim = anyHolder();
    switch (random.nextInt(4)) {
      case 0 -> peer.linksOf(victim).forEach(link -> link.isStalled = true);
      case 1 -> peer.linksOf(victim).forEach(link -> link.isCut = true);
      case 2 -> peer.kill(victim);
      default -> {
        peer.node(victim).replaceDisk(Image.EMPTY);
        peer.kill(victim);
      }
    }
    if (victim == primary()) {
      check(
          peer.placement().stream()
              .skip(1)
              .map(id -> await(peer.read(id)))
              .anyMatch(Boolean.TRUE::equals),
          "neither replica answers without the primary");
      return;
    }
    for (int count = 0; count < 12; count++) {
      writes.add(peer.write(primary(), 0));
      peer.deliverAll();
    }
    check(writes.stream().allMatch(write -> await(write) != null), "a write waits for one replica");
  }

  /** Null unless it succeeds with no time passing. */
  private <T> @Nullable T await(CompletableFuture<T> outcome) {
    peer.deliverAll();
    return outcome.isDone() && !outcome.isCompletedExceptionally() ? outcome.join() : null;
  }

  private int anyParts() {
    return random.nextInt(8) == 0 ? 1 + random.nextInt(4) : 0;
  }

  private int primary() {
    return peer.placement().getFirst();
  }

  private int anyHolder() {
    return peer.placement().get(random.nextInt(peer.placement().size()));
  }

  private int anyNode() {
    return moves && random.nextInt(3) == 0 ? random.nextInt(PlacedPeer.NODES) : anyHolder();
  }
}
