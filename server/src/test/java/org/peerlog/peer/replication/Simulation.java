package org.peerlog.peer.replication;

import static java.util.Objects.requireNonNull;
import static org.peerlog.datalog.value.Invariants.check;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.replication.SimulatedStore.Image;

/**
 * Two shipping replicators under a seeded storm of faults, and then a calm in which they must
 * recover. Each seed draws its own mix of faults and its own limits (swarm testing), since a
 * uniform mix never gets deep into any one corner.
 *
 * <p>The one thing ruled out is what two copies can't survive: a disk going back in time while the
 * other has yet to recover from the same. {@link LostDisksSimulation} does that.
 *
 * <p>Even one disk can bring back a write that the other copy lacks. If the replica died before it
 * could note that it never confirmed that write, the two disks look just as they would had the
 * write been acknowledged and both disks rolled back. The copies must then end in conflict, and the
 * calm includes an operator who settles it. The operator also acts if the roles have been swapped,
 * and the primary refuses entries that the other node wrote.
 */
final class Simulation {
  private static final int STORM_STEPS = 1500;
  private static final int EPISODES = 60;
  private static final int CALM_ROUNDS = 3000;

  /**
   * A full storm leaves few writes standing, so a second follows with this many times fewer faults.
   */
  private static final int THINNING = 8;

  private record Action(int weight, Runnable run) {}

  private final SplittableRandom random;
  private final Witness witness = new Witness();
  private final List<SimulatedNode> nodes;
  private final List<List<Image>> oldDisks = List.of(new ArrayList<>(), new ArrayList<>());
  private final List<Action> actions;
  private @Nullable SimulatedNode tampered;
  private SimulatedNode primaryInDirectory;
  private boolean stormy = true;
  private boolean hasOperator = true;
  private boolean rolesWereSwapped;
  private boolean metadataWasLost;
  private boolean hasLargeWrites;
  private int thinning = 1;
  private int extraTurns;
  private int writes;
  private int acknowledgements;

  Simulation(long seed) {
    random = new SplittableRandom(seed);
    var limits =
        new ReplicationLimits(
            oneOf(1, 8, 100), oneOf(1, 2, 8), oneOf(1, 12, 1000), oneOf(2, 100), 2, 20);
    int logEntries = oneOf(0, 2, 1000);
    var clock = new AtomicLong();
    nodes =
        List.of(
            new SimulatedNode(CopyRole.PRIMARY, limits, logEntries, random, clock),
            new SimulatedNode(CopyRole.REPLICA, limits, logEntries, random, clock));
    primaryInDirectory = nodes.getFirst();
    int crashesInThousand = oneOf(0, 10, 60, 150);
    int failuresInThousand = oneOf(0, 0, 10);
    for (SimulatedNode node : nodes) {
      node.sendHazard = () -> maybeCrash(crashesInThousand / 4);
      node.diskHazard =
          () -> {
            maybeCrash(crashesInThousand);
            if (strikes() && random.nextInt(1000) < failuresInThousand) {
              throw new StoreFailedException("the disk is full", null);
            }
          };
      node.recordHazard = node.diskHazard;
    }
    actions =
        List.of(
            new Action(200, () -> deliver(any())),
            new Action(200, () -> any().flush()),
            new Action(40, () -> revive(any())),
            new Action(30, () -> report(any())),
            new Action(oneOf(5, 40), () -> any().event(Replicator::tick)),
            new Action(oneOf(5, 20, 60), () -> write(any())),
            new Action(oneOf(10, 100), () -> query(any())),
            new Action(oneOf(0, 2, 10), fault(() -> any().crash())),
            new Action(oneOf(0, 2, 10), fault(() -> loseFrame(any()))),
            new Action(oneOf(0, 2), fault(() -> any().owedLoss = true)),
            new Action(oneOf(0, 5), () -> any().congested = random.nextBoolean()),
            new Action(oneOf(0, 2, 10), fault(() -> tamper(any(), Image.EMPTY))),
            new Action(oneOf(0, 5, 20), fault(() -> rollBack(any()))),
            new Action(oneOf(0, 2, 10), fault(() -> damage(any()))),
            new Action(oneOf(0, 0, 1), fault(() -> primaryInDirectory = any())));
  }

  /** From now on a third of the writes have parts, and only those count as acknowledged. */
  Simulation withLargeWrites() {
    hasLargeWrites = true;
    return this;
  }

  /**
   * The copies must recover from wherever a full storm leaves them, with no later fault to help.
   */
  int runFullStorm() {
    storm();
    recover();
    return acknowledgements;
  }

  /** Returns how many writes were acknowledged; throws if a promise is broken. */
  int run() {
    storm();
    thinning = THINNING;
    storm();
    recover();
    return acknowledgements;
  }

  /**
   * A different search, for bugs that take several well-aimed faults: each episode restarts a copy,
   * often on an old disk, and lets the protocol run in lockstep for a few messages only.
   */
  int runEpisodes() {
    return runEpisodes(() -> nodes.get(random.nextInt(4) / 3), this::any);
  }

  /** The same, aimed at the later messages, by which the replica comes to show a version. */
  int runLongerEpisodes() {
    extraTurns = 2;
    return runEpisodes();
  }

  /** A meeting whose logs end in an unconfirmed write takes two more turns to get as far. */
  int runEpisodesPastAnAdoption() {
    extraTurns = 4;
    return runEpisodes();
  }

  int runEpisodesLongerBy(int turns) {
    extraTurns = turns;
    return runEpisodes();
  }

  /** As long as the replica lives, the primary's disk may do anything, and needs no operator. */
  int runEpisodesAtThePrimary() {
    hasOperator = false;
    return runEpisodes(nodes::getFirst, nodes::getFirst);
  }

  private int runEpisodes(Supplier<SimulatedNode> toRollBack, Supplier<SimulatedNode> toCrash) {
    stormy = false;
    for (int episode = 0; episode < EPISODES; episode++) {
      if (random.nextInt(5) > 0) {
        rollBack(toRollBack.get());
      }
      if (random.nextInt(4) == 0) {
        damage(toRollBack.get());
      }
      if (random.nextBoolean()) {
        toCrash.get().crash();
      }
      nodes.forEach(node -> node.inFlight.clear());
      nodes.forEach(node -> node.losePartner());
      nodes.forEach(this::revive);
      nodes.getLast().inFlight.clear();
      nodes.getFirst().regainPartner();
      for (int turn = 0, turns = oneOf(3, 4, 5, 5, 6, 7, 7, 9) + extraTurns; turn < turns; turn++) {
        SimulatedNode node = nodes.get(turn % 2);
        while (!other(node).inFlight.isEmpty()) {
          deliver(other(node));
        }
        if (node.status().paired() || random.nextBoolean()) {
          write(node);
        }
        node.flush();
        query(node);
        observe();
      }
    }
    nodes.forEach(node -> node.owedLoss = true);
    recover();
    return acknowledgements;
  }

  private void storm() {
    int totalWeight = actions.stream().mapToInt(Action::weight).sum();
    for (int step = 0; step < STORM_STEPS; step++) {
      int draw = random.nextInt(totalWeight);
      for (Action action : actions) {
        draw -= action.weight;
        if (draw < 0) {
          action.run.run();
          break;
        }
      }
      observe();
    }
  }

  private Runnable fault(Runnable fault) {
    return () -> {
      if (strikes()) {
        fault.run();
      }
    };
  }

  private boolean strikes() {
    return stormy && (thinning == 1 || random.nextInt(thinning) == 0);
  }

  /** With the faults over, both copies serve and a write is acknowledged. */
  private void recover() {
    stormy = false;
    int before = acknowledgements;
    for (int round = 0; acknowledgements == before; round++) {
      check(round < CALM_ROUNDS, "no recovery: %s", nodes.stream().map(n -> n.status()).toList());
      check(
          rolesWereSwapped
              || !primaryInDirectory.status().reason().startsWith("the replica claims versions"),
          "the only primary there has been disowns the replica's entries");
      if (nodes.stream().allMatch(node -> node.status().state() == CopyState.CONFLICT)) {
        settleConflict();
      } else if (disownsTheReplicasPresentLog()) {
        SimulatedNode replica = nodes.get(1 - nodes.indexOf(primaryInDirectory));
        LogSummary claimed =
            new Epochs(replica.store(), Standing.WRITTEN).summary(false, Standing.WRITTEN);
        check(
            new EntryCodes(replica.store(), replica).isOwn(claimed.end(), claimed.mac()),
            "the primary disowns an entry that the other node did not write");
        tampered = primaryInDirectory;
        tampered.replaceDisk(Image.EMPTY);
      }
      for (SimulatedNode node : nodes) {
        revive(node);
        while (!node.inFlight.isEmpty()) {
          deliver(node);
        }
        report(node);
        node.event(Replicator::tick);
        write(node);
        node.flush();
        observe();
      }
    }
    for (SimulatedNode node : nodes) {
      query(node);
      check(node.store().openFiles() == 0 || !node.status().paired(), "a checkpoint was left open");
    }
  }

  /** A refusal of a disk that has since been swapped is judged when, and if, it is made again. */
  private boolean disownsTheReplicasPresentLog() {
    long claimed = other(primaryInDirectory).store().lastVersion();
    return primaryInDirectory
        .status()
        .reason()
        .startsWith("the replica claims versions up to " + claimed + ",");
  }

  /** The operator moves away the disk that was tampered with. */
  private void settleConflict() {
    List<String> first = nodes.getFirst().disk().content();
    List<String> second = nodes.getLast().disk().content();
    if (first.isEmpty() && second.isEmpty()) {
      // An unreadable store can't show that it was empty, nor an empty one that it is not new.
      check(witness.newestSeen() == 0, "both copies are empty, though a write was seen");
      check(
          nodes.stream().anyMatch(node -> node.disk().lostVersion() > 0),
          "two empty copies are in conflict, though no store was set aside");
      check(
          nodes.stream()
              .noneMatch(
                  node ->
                      node.disk().lostVersion() == 1
                          && node.record != null
                          && node.record.standing() == Standing.UNWRITTEN),
          "a copy that knew its peer to have no writes needs an operator");
      requireNonNull(tampered, "two sound disks are in conflict").replaceDisk(Image.EMPTY);
      return;
    }
    // Without its metadata, an old disk can't show that its stranded write was never read.
    boolean isLikeABackup =
        metadataWasLost && tampered != null && tampered.disk().metadata().length == 0;
    check(
        hasOperator || isLikeABackup,
        "%s and %s are in conflict, though the replica never died",
        first,
        second);
    check(
        !first.containsAll(second) && !second.containsAll(first),
        "%s and %s are in conflict, though one extends the other",
        first,
        second);
    requireNonNull(tampered, "two sound disks are in conflict").replaceDisk(Image.EMPTY);
  }

  private void observe() {
    if (tampered != null && tampered.status().serving()) {
      tampered = null;
    }
    for (int i = 0; i < nodes.size(); i++) {
      SimulatedNode node = nodes.get(i);
      List<Image> history = oldDisks.get(i);
      if (history.isEmpty() || !history.getLast().equals(node.disk())) {
        history.add(node.disk());
      }
      if (!node.equals(tampered)) {
        witness.checkDurable(node.disk().content());
      }
    }
  }

  private void deliver(SimulatedNode from) {
    byte[] frame = from.inFlight.poll();
    if (frame == null) {
      return;
    }
    from.owedLoss |= !other(from).isUp();
    other(from).receive(frame);
  }

  /** Later frames may still arrive, as they do over a new connection. */
  private void loseFrame(SimulatedNode from) {
    from.owedLoss |= from.inFlight.poll() != null;
  }

  /** Links promise to report a loss only after a probe, so in the calm that is all that they do. */
  private void report(SimulatedNode node) {
    if (node.owedRestoration && other(node).isUp()) {
      node.owedRestoration = false;
      node.regainPartner();
    } else if (node.probed ? node.owedLoss || !other(node).isUp() : node.owedLoss && stormy) {
      node.owedLoss = false;
      node.owedRestoration = true;
      node.losePartner();
    }
    node.probed = false;
  }

  private void revive(SimulatedNode node) {
    CopyRole role = node.equals(primaryInDirectory) ? CopyRole.PRIMARY : CopyRole.REPLICA;
    if (node.role != role) {
      rolesWereSwapped = true;
      node.assume(role);
    }
    if (!node.isUp() || node.status().state() == CopyState.STOPPED) {
      node.start();
    }
  }

  private void write(SimulatedNode node) {
    String name = "w" + ++writes;
    Write write =
        random.nextInt(4) == 0
            ? SimulatedStore.write(name, witness.newestSeen())
            : SimulatedStore.write(name);
    if (hasLargeWrites && random.nextInt(3) == 0) {
      int parts = oneOf(1, 2, 5);
      Write large = SimulatedStore.largeWrite(name, parts, write.ifVersion());
      node.event(copy -> copy.write(large, new Client(name + "/" + parts, node)));
    } else {
      node.event(copy -> copy.write(write, new Client(name, node)));
    }
  }

  private void query(SimulatedNode node) {
    witness.query(node, Math.max(0, witness.newestSeen() + random.nextInt(-2, 4)));
  }

  /** Mostly to a recent state, where the near misses are. */
  private void rollBack(SimulatedNode node) {
    List<Image> history = oldDisks.get(nodes.indexOf(node));
    if (!history.isEmpty()) {
      int back = random.nextInt(Math.min(history.size(), oneOf(4, 12, 1000)));
      tamper(node, history.get(history.size() - 1 - back));
    }
  }

  /** The store is unreadable, or its metadata is, or its log has lost its last entries. */
  private void damage(SimulatedNode node) {
    Image disk = node.disk();
    tamper(
        node,
        switch (random.nextInt(5)) {
          case 0 -> disk.setAside(node.status().version());
          case 1 -> {
            metadataWasLost = true;
            yield disk.withoutMetadata();
          }
          default -> disk.withoutLast(oneOf(1, 1, 2, 1000));
        });
  }

  private void tamper(SimulatedNode node, Image disk) {
    if (tampered == null || tampered.equals(node)) {
      tampered = node;
      node.replaceDisk(disk);
    }
  }

  private void maybeCrash(int inThousand) {
    if (strikes() && random.nextInt(1000) < inThousand) {
      throw new SimulatedNode.Crash();
    }
  }

  private SimulatedNode any() {
    return nodes.get(random.nextInt(2));
  }

  private SimulatedNode other(SimulatedNode node) {
    return nodes.get(1 - nodes.indexOf(node));
  }

  private int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private final class Client implements Receipt {
    private final String write;
    private final SimulatedNode primary;
    private boolean told;

    Client(String write, SimulatedNode primary) {
      this.write = write;
      this.primary = primary;
    }

    /** It queries both copies at once, as a real client may. */
    @Override
    public void acknowledged(long version) {
      tell();
      acknowledgements += !hasLargeWrites || write.contains("/") ? 1 : 0;
      witness.acknowledged(version, write, primary.disk().content());
      nodes.forEach(Simulation.this::query);
    }

    @Override
    public void failed(RuntimeException reason) {
      tell();
      if (reason instanceof ConflictException conflict) {
        witness.saw(primary.disk().content().subList(0, (int) conflict.newest()));
      }
    }

    private void tell() {
      check(!told, "%s had two outcomes", write);
      told = true;
    }
  }
}
