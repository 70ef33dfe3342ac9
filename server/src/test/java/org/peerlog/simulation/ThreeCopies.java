package org.peerlog.simulation;

import static org.peerlog.simulation.Scheduler.MILLISECOND;
import static org.peerlog.simulation.Scheduler.SECOND;

import java.util.concurrent.CompletableFuture;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.peer.copy.ReaderTrio;
import org.peerlog.simulation.workload.Dice;

/** A peer with two replicas, either of which may miss writes for a while. */
final class ThreeCopies {
  private static final long LONGEST_WAIT = 2 * SECOND;

  /** Which crashes also lose what the copy had saved. */
  enum LostDisks {
    NONE,
    /** All, unless no other disk has the latest write. */
    ALL_BUT_THE_LAST,
    /** Even then, though the model goes on serving that write, as real copies could not. */
    ALL
  }

  final ReaderTrio copies;

  private final Peer peer;
  private final LostDisks lostDisks;
  private final Scheduler scheduler;
  private final Network network;
  private final Dice dice;

  ThreeCopies(
      Peer peer,
      long version,
      LostDisks lostDisks,
      Scheduler scheduler,
      Network network,
      Dice dice) {
    this.peer = peer;
    this.lostDisks = lostDisks;
    this.scheduler = scheduler;
    this.network = network;
    this.dice = dice;
    copies = new ReaderTrio(() -> scheduler.now() / MILLISECOND, version);
  }

  void write() {
    int drawn = dice.between(1, 2);
    int faster = copies.isInStep(drawn) ? drawn : 3 - drawn;
    catchUp(faster);
    if (copies.isInStep(3 - faster) && dice.chance(0.7)) {
      copies.leave(3 - faster);
      catchUpLater(3 - faster);
    }
    copies.write(faster);
  }

  void restart(int index) {
    boolean losesDisk =
        switch (lostDisks) {
          case NONE -> false;
          case ALL_BUT_THE_LAST -> hasLatest((index + 1) % 3) || hasLatest((index + 2) % 3);
          case ALL -> true;
        };
    copies.restart(index, losesDisk);
    if (index > 0) {
      catchUpLater(index);
    }
  }

  boolean hasLatest(int index) {
    return copies.isServing(index) && copies.shown(index) == copies.shown(0);
  }

  private void catchUpLater(int replica) {
    scheduler.after(dice.magnitude(MILLISECOND, LONGEST_WAIT), () -> catchUp(replica));
  }

  private void catchUp(int replica) {
    if (!copies.isInStep(replica)) {
      copies.join(replica);
    }
  }

  /** Takes a round trip if all is well, and otherwise up to two seconds. */
  CompletableFuture<Boolean> confirmLatest(int node) {
    var outcome = new CompletableFuture<Boolean>();
    long wanted = copies.shown(0);
    long wait =
        canConfirm(node, wanted)
            ? 2 * network.latency
            : dice.magnitude(network.latency, LONGEST_WAIT);
    network.nodes.get(node).later(wait, () -> outcome.complete(canConfirm(node, wanted)));
    return outcome;
  }

  private boolean canConfirm(int node, long version) {
    return serves(node)
        && copies.shown(peer.nodes().indexOf(node)) >= version
        && peer.othersThan(node).stream()
            .anyMatch(other -> serves(other) && network.link(node, other).answers());
  }

  private boolean serves(int node) {
    return network.nodes.get(node).copies.isServing(peer);
  }
}
