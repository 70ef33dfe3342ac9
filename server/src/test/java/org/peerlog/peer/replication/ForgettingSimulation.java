package org.peerlog.peer.replication;

import static org.peerlog.datalog.value.Invariants.check;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.replication.SimulatedStore.Image;

/**
 * Damage to either disk or both, at any step of a catch-up: a log loses its end, a store is set
 * aside, or a disk is emptied. Writes can be lost this way, but never silently while a node is left
 * that knew of them. The judge keeps its own count of what each node knew.
 */
final class ForgettingSimulation {
  private static final int EPISODES = 30;

  private final SplittableRandom random;
  private final Pair pair;
  private final List<SimulatedNode> nodes;

  /** For each node, how many writes it must remember that there were. */
  private final long[] knew = new long[2];

  private long acknowledged;
  private int writes;
  private int operators;

  ForgettingSimulation(long seed) {
    random = new SplittableRandom(seed);
    pair = new Pair(random.nextBoolean() ? 1 : 1000, random);
    nodes = List.of(pair.primary, pair.replica);
    nodes.forEach(node -> node.windowBytes = random.nextInt(100));
  }

  /** Returns how often an operator was needed; throws if a promise is broken. */
  int run() {
    for (int episode = 0; episode < EPISODES; episode++) {
      for (int left = isPaired() ? random.nextInt(4) : 0; left > 0; left--) {
        var outcome = pair.send("a long write " + ++writes);
        deliver(Integer.MAX_VALUE);
        acknowledged = outcome.resultNow();
      }
      int victims = 1 + random.nextInt(3);
      List<SimulatedNode> down = new ArrayList<>();
      for (int i = 0; i < 2; i++) {
        if ((victims >> i & 1) == 1) {
          harm(i);
          down.add(nodes.get(i));
        }
      }
      down.forEach(node -> pair.restart(node, node.disk()));
      long longest =
          Math.max(pair.primary.store().lastVersion(), pair.replica.store().lastVersion());
      deliver(random.nextBoolean() ? random.nextInt(10) : Integer.MAX_VALUE);
      if (pair.isQuiet()) {
        settle(longest);
      }
    }
    return operators;
  }

  private boolean isPaired() {
    return pair.isQuiet() && nodes.stream().allMatch(node -> node.status().paired());
  }

  private void harm(int i) {
    SimulatedNode node = nodes.get(i);
    long shown = node.status().version();
    int way = random.nextInt(4);
    switch (way) {
      case 0 -> node.stop();
      case 1 -> node.tick(node.status().paired() ? Replicator.UNSAVED_TICKS : 0);
      case 2 -> node.setAside();
      default -> {} // It is killed before it has saved anything.
    }
    if (way == 0 || way == 2 || (way == 1 && node.status().paired())) {
      knew[i] = Math.max(knew[i], shown);
    }
    switch (random.nextInt(4)) {
      case 0 -> {
        node.replaceDisk(Image.EMPTY);
        knew[i] = 0;
      }
      case 1 -> node.replaceDisk(node.disk().setAside(0));
      case 2 -> node.replaceDisk(node.disk().withoutLast(1 + random.nextInt(3)));
      default -> node.crash();
    }
  }

  private void deliver(int frames) {
    for (int frame = 0; frame < frames && !pair.isQuiet(); frame++) {
      long[] before = {pair.primary.store().lastVersion(), pair.replica.store().lastVersion()};
      pair.deliverNext();
      for (int i = 0; i < 2; i++) {
        SimulatedNode node = nodes.get(i);
        Status partner = nodes.get(1 - i).status();
        boolean isBeingFilled = node.store().lastVersion() > before[i] && !node.status().serving();
        if (isBeingFilled && partner.serving()) {
          knew[i] = Math.max(knew[i], partner.version());
        }
        if (node.status().serving()) {
          long version = node.status().version();
          check(version >= knew[i], "version %d is served by one that knew %d", version, knew[i]);
          check(version >= acknowledged, "version %d is served after %d", version, acknowledged);
        }
      }
    }
  }

  /** A pair that has every write needs no operator, and any other can go on by the runbook. */
  private void settle(long longest) {
    if (isPaired()) {
      long version = pair.primary.status().version();
      check(version >= Math.max(knew[0], knew[1]), "the pair went back to version %d", version);
      acknowledged = version;
      return;
    }
    check(
        nodes.stream()
            .allMatch(
                node ->
                    node.status().state() == CopyState.CONFLICT
                        || !node.status().lostWrites().isEmpty()),
        "neither serving nor asking for an operator: %s",
        pair.primary.status());
    check(longest < acknowledged, "no write is lost, and yet %s", pair.primary.status());
    operators++;
    knew[0] = 0;
    knew[1] = 0;
    acknowledged = 0;
    boolean keepsPrimary = pair.primary.store().lastVersion() == longest;
    Image kept = nodes.get(keepsPrimary ? 0 : 1).disk().asBackup();
    pair.restartBoth(keepsPrimary ? kept : Image.EMPTY, keepsPrimary ? Image.EMPTY : kept);
    pair.settle();
    if (pair.primary.status().reason().contains("--go-on-from")) {
      pair.signToGoOn();
    }
    var outcome = pair.send(Write.Rules.afresh("rules " + ++writes));
    pair.settle();
    check(!outcome.isCompletedExceptionally(), "the owner can't go on: %s", pair.primary.status());
    acknowledged = outcome.resultNow();
  }
}
