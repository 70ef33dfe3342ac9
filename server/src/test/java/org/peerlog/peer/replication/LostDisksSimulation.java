package org.peerlog.peer.replication;

import static org.peerlog.datalog.value.Invariants.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.peerlog.peer.replication.SimulatedStore.Image;

/**
 * The faults that {@link Simulation} rules out: either disk, or both at once, is replaced by an
 * empty one, by any disk that either node ever had, or by a backup of one.
 *
 * <p>Writes can be lost this way, but only by whoever swaps the disks. The protocol must never take
 * an acknowledged write off a disk, nor serve once it has seen such a write that it lacks.
 */
final class LostDisksSimulation {
  private static final int EPISODES = 40;

  private final SplittableRandom random;
  private final Pair pair;
  private final List<Image> disks = new ArrayList<>(List.of(Image.EMPTY));
  private final Set<String> acknowledged = new HashSet<>();
  private int writes;
  private int conflicts;

  LostDisksSimulation(long seed) {
    random = new SplittableRandom(seed);
    pair = new Pair(random.nextBoolean() ? 1 : 1000, random);
  }

  /** Returns how often two acknowledged histories met; throws if a promise is broken. */
  int run() {
    for (int episode = 0; episode < EPISODES; episode++) {
      switch (random.nextInt(4)) {
        case 0 -> pair.restart(pair.primary, anyDisk(pair.primary));
        case 1 -> pair.restart(pair.replica, anyDisk(pair.replica));
        default -> pair.restartBoth(anyDisk(pair.primary), anyDisk(pair.replica));
      }
      List<String> primarys = logOf(pair.primary);
      List<String> replicas = logOf(pair.replica);
      boolean isKnownToBeShort = isShort(pair.primary) && isShort(pair.replica);
      if (deliver(random.nextInt(4) == 0 ? random.nextInt(10) : Integer.MAX_VALUE)) {
        judgeMeeting(primarys, replicas, isKnownToBeShort);
      }
      for (int left = random.nextInt(3); left > 0; left--) {
        String name = "w" + ++writes;
        var _ = pair.send(name).thenRun(() -> acknowledged.add(name));
        var _ = deliver(random.nextInt(8)); // Half are acknowledged, which takes four frames.
      }
    }
    return conflicts;
  }

  /** An entry that skips a version has no name, so it goes by its place. */
  private static List<String> logOf(SimulatedNode node) {
    List<String> names = new ArrayList<>(node.disk().content());
    for (int i = 0; i < names.size(); i++) {
      if (names.get(i).isEmpty()) {
        names.set(i, Position.at(i + 1L, node.store()).toString());
      }
    }
    return names;
  }

  private Image anyDisk(SimulatedNode node) {
    node.record = null; // The node's own folder is lost too, or it would refuse to begin anew.
    node.reached = Reached.NOTHING;
    Image old = disks.get(random.nextInt(disks.size()));
    return switch (random.nextInt(5)) {
      case 0 -> Image.EMPTY;
      case 1 -> old;
      case 2 -> old.asBackup();
      default -> node.disk();
    };
  }

  /** Returns whether the two copies have no more to say. */
  private boolean deliver(int frames) {
    for (int frame = 0; frame < frames && !pair.isQuiet(); frame++) {
      List<String> primarys = logOf(pair.primary);
      List<String> replicas = logOf(pair.replica);
      disks.add(pair.primary.disk());
      disks.add(pair.replica.disk());
      pair.deliverNext();
      check(!lacksAny(logOf(pair.primary), primarys), "the primary lost %s", primarys);
      check(!lacksAny(logOf(pair.replica), replicas), "the replica lost %s", replicas);
    }
    disks.add(pair.primary.disk());
    return pair.isQuiet();
  }

  private void judgeMeeting(
      List<String> primarys, List<String> replicas, boolean isKnownToBeShort) {
    List<String> states =
        Stream.of(pair.primary, pair.replica).map(node -> node.status().state().label()).toList();
    boolean inConflict = states.equals(List.of("conflict", "conflict"));
    boolean serving = states.equals(List.of("serving", "serving"));
    String story = "%s met %s, and they are %s".formatted(primarys, replicas, states);
    if (lacksAny(primarys, replicas) && lacksAny(replicas, primarys)) {
      conflicts++;
      check(inConflict, "%s", story);
    } else if (isKnownToBeShort) {
      check(inConflict, "%s", story);
    } else if (remembersALostWrite(pair.primary) || remembersALostWrite(pair.replica)) {
      check(!states.contains("serving"), "%s", story);
    } else if (primarys.containsAll(replicas) || replicas.containsAll(primarys)) {
      check(serving, "%s", story);
    } else {
      check(serving || inConflict, "%s", story);
    }
  }

  private boolean remembersALostWrite(SimulatedNode noter) {
    return Stream.of(pair.primary.store(), pair.replica.store())
        .noneMatch(store -> noter.reached.place().isIn(store) || noter.reached.rival().isIn(store));
  }

  /** Whether this log lacks a place that either disk has noted, as a half-filled one does. */
  private boolean isShort(SimulatedNode node) {
    boolean isAlone = !pair.primary.status().serving() && !pair.replica.status().serving();
    return Stream.of(pair.primary, pair.replica)
        .map(noter -> new Epochs(noter.store(), Standing.WRITTEN).summary(false, Standing.WRITTEN))
        .anyMatch(
            noted ->
                !noted.known().isIn(node.store())
                    || (isAlone && noted.adopted() > node.store().lastVersion()));
  }

  /** Whether a log lacks an acknowledged write that another has. */
  private boolean lacksAny(List<String> log, List<String> other) {
    return other.stream().anyMatch(write -> acknowledged.contains(write) && !log.contains(write));
  }
}
