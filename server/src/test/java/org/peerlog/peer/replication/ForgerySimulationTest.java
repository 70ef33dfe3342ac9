package org.peerlog.peer.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.store.Entry;
import org.peerlog.peer.replication.SimulatedStore.Image;

/**
 * A peer is upgraded, moved, given new owners and rebuilt, while its replicas' hosts edit their
 * disks. No honest replica is refused, and no edit is taken while a plain model says that the peer
 * is protected.
 */
class ForgerySimulationTest {
  private static final String FORGED = "forged";

  @Test
  void aPrimaryTakesWhatWasWrittenAndNothingElse() {
    int refused = 0;
    for (long seed = 0; seed < Long.getLong("forgery.seeds", 300); seed++) {
      try {
        refused += new Run(new SplittableRandom(seed)).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(refused).isGreaterThan(100);
  }

  private static final class Run {
    private final SplittableRandom random;
    private final PlacedPeer peer;

    /** They still have their keys of then. */
    private final Set<Integer> formerPrimaries = new HashSet<>();

    private boolean hasKeys;
    private boolean isLastWriteKeyed;
    private boolean isProtected;

    /** Since the owner last heard that the primary had made the last write. */
    private int newPrimaries;

    private boolean hasPrimaryWritten;

    /** Whether the primary has served under the latest placement. */
    private boolean hasServed = true;

    private int refused;

    Run(SplittableRandom random) {
      this.random = random;
      hasKeys = random.nextBoolean();
      isProtected = hasKeys;
      List<Integer> first = random.nextBoolean() ? List.of(0, 1) : List.of(0, 1, 2);
      peer = new PlacedPeer(random, random.nextBoolean() ? 1 : 1000, first, hasKeys);
    }

    int run() {
      heal();
      write();
      for (int step = 0; step < 20; step++) {
        var next = new ArrayList<>(peer.placement());
        switch (random.nextInt(12)) {
          case 0, 1, 2 -> write();
          case 3, 4 -> sign(next, false);
          case 5 -> {
            Collections.swap(next, 0, 1);
            sign(next, false);
          }
          case 6 -> {
            next.set(random.nextInt(next.size()), spareNode());
            sign(next, false);
          }
          case 7 -> {
            if (!hasKeys || random.nextInt(3) == 0) {
              peer.changeOwner();
              hasKeys = true;
              isProtected = false;
              isLastWriteKeyed = false;
              sign(next, false);
              if (random.nextBoolean()) {
                hasServed = random.nextBoolean();
                if (hasServed) {
                  heal();
                }
                rebuild(/* isOnNewMachine= */ false);
              }
            }
          }
          default -> rebuild(random.nextInt(3) > 0);
        }
        heal();
        hasServed = true;
      }
      return refused;
    }

    private void write() {
      var outcome = peer.write(peer.placement().getFirst(), random.nextInt(4) == 0 ? 2 : 0);
      peer.pass(1);
      assertThat(outcome).isCompleted();
      isLastWriteKeyed = hasKeys;
      hasPrimaryWritten = true;
    }

    private void sign(List<Integer> next, boolean isPrimaryLost) {
      int primary = peer.placement().getFirst();
      if (!isPrimaryLost && isLastWriteKeyed && hasPrimaryWritten) {
        isProtected = true;
        newPrimaries = 0;
      }
      if (next.getFirst() != primary) {
        formerPrimaries.add(primary);
        hasPrimaryWritten = false;
        isProtected &= ++newPrimaries <= 3;
      }
      peer.place(next, isPrimaryLost);
    }

    /** It may have the folder of an earlier time with the peer. */
    private int spareNode() {
      int[] spare =
          IntStream.range(0, PlacedPeer.NODES)
              .filter(id -> !peer.placement().contains(id))
              .toArray();
      int id = spare[random.nextInt(spare.length)];
      if (random.nextBoolean()) {
        peer.node(id).replaceDisk(Image.EMPTY);
      }
      return id;
    }

    private void rebuild(boolean isOnNewMachine) {
      var next = new ArrayList<>(peer.placement());
      List<Integer> replicas = List.copyOf(next.subList(1, next.size()));
      List<String> written = Pair.writesIn(peer.node(next.getFirst()).disk().content());
      next.forEach(peer::kill);
      if (isOnNewMachine) {
        next.set(0, spareNode());
        peer.goOnFrom = Position.endOf(peer.node(replicas.getFirst()).store()).place();
        sign(next, true);
        peer.goOnFrom = null;
      } else {
        peer.node(next.getFirst()).replaceDisk(Image.EMPTY);
      }
      SimulatedNode primary = peer.node(next.getFirst());
      boolean knowsItsOwn = hasServed && !isOnNewMachine;
      if ((isProtected || knowsItsOwn) && random.nextBoolean()) {
        Map<Integer, Image> honest = new HashMap<>();
        for (int id : random.nextBoolean() ? replicas : replicas.subList(0, 1)) {
          honest.put(id, peer.node(id).disk());
          forge(id, knowsItsOwn || !formerPrimaries.contains(id));
        }
        next.forEach(peer::install);
        next.forEach(peer::start);
        peer.pass(60);
        assertThat(primary.disk().content()).doesNotContain(FORGED);
        refused += primary.status().reason().contains("with no proof") ? 1 : 0;
        next.forEach(peer::kill);
        honest.forEach((id, disk) -> peer.node(id).replaceDisk(disk));
      }
      heal();
      assertThat(Pair.latest(primary)).isEqualTo(written);
    }

    /** The places stay, since the roll call would notice others. */
    private void forge(int id, boolean usesOwnKey) {
      SimulatedNode host = peer.node(id);
      Image disk = host.disk();
      int[] writes =
          IntStream.range(0, disk.entries().size())
              .filter(at -> disk.entries().get(at).payload().length > 0)
              .toArray();
      var entries = new ArrayList<>(disk.entries());
      int at = writes[random.nextInt(writes.length)];
      Entry real = entries.get(at);
      entries.set(at, new Entry(real.version(), real.epoch(), FORGED.getBytes(UTF_8), real.mac()));
      Entry last = entries.getLast();
      long code =
          switch (random.nextInt(3)) {
            case 0 -> 0;
            case 1 -> usesOwnKey ? codeByOwnKey(host, entries) : 0;
            default -> last.mac();
          };
      entries.set(entries.size() - 1, last.withMac(code));
      host.replaceDisk(new Image(entries, disk.firstLogged(), disk.metadata()));
    }

    private static long codeByOwnKey(SimulatedNode host, List<Entry> entries) {
      var store = new SimulatedStore(new Image(entries, 1, new byte[0]), 0, () -> {});
      Position end = Position.endOf(store);
      return new CodeWriter(store, new EntryCodes(store, host), new SimulatedLedger())
          .codeOfPresentAt(end);
    }

    private void heal() {
      var _ = peer.heal();
      peer.pass(3); // A primary with a new key reads its facts.
      assertThat(peer.heal())
          .as(() -> peer.node(peer.placement().getFirst()).status().reason())
          .isTrue();
    }
  }
}
