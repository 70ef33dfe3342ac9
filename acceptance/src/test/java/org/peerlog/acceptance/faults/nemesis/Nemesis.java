package org.peerlog.acceptance.faults.nemesis;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.peerlog.acceptance.faults.history.History;
import org.peerlog.acceptance.faults.history.Span;
import org.peerlog.acceptance.faults.load.Load;
import org.peerlog.acceptance.faults.load.Patience;
import org.peerlog.acceptance.faults.load.StalledException;
import org.peerlog.acceptance.faults.model.Ring;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Cluster;

/**
 * Does one fault at a time, holds it until the clients have felt it, mends it, and waits for the
 * cluster to recover. Node k shares peers with the nodes on either side of it.
 *
 * <p>A fault that leaves each peer a copy is held until queries at the other nodes have ended, so
 * they can't pass by waiting for the repair.
 */
public final class Nemesis {
  /** The deadline of the queries that are meant to pass it. */
  private static final Duration SHORT_DEADLINE = Duration.ofSeconds(6);

  private static final int REPEATS = 5;
  private static final int LONGEST_REPEAT_MILLIS = 1300;

  public enum Disk {
    INTACT,
    EMPTY,
    /** As it was when the node was first killed. */
    OLD
  }

  public enum Silence {
    BOTH_WAYS,
    OUTGOING,
    INCOMING
  }

  private interface Steps {
    void run() throws IOException, InterruptedException;
  }

  private final LocalCluster cluster;
  private final Network network;
  private final Load load;
  private final History history;
  private final Duration leastHold;
  private Runnable prelude = () -> {};

  public Nemesis(
      LocalCluster cluster, Network network, Load load, History history, Duration leastHold) {
    this.cluster = cluster;
    this.network = network;
    this.load = load;
    this.history = history;
    this.leastHold = leastHold;
  }

  /** SIGKILL, and a start on that disk. */
  public void kill(int node, Disk disk) throws IOException, InterruptedException {
    age(node, disk);
    fault(
        "kill n%d, disk %s".formatted(node, disk),
        names(node),
        () -> {
          kill(node);
          holdWithout(node);
          replace(node, disk);
        });
  }

  /** SIGTERM, and a start. */
  public void restart(int node) throws IOException, InterruptedException {
    fault(
        "restart n" + node,
        names(node),
        () -> {
          cluster.node(node).stop();
          holdWithout(node);
        });
  }

  /** Back before the others may have noticed that it was gone. */
  public void quickRestart(int node) throws IOException, InterruptedException {
    fault("quick restart n" + node, names(node), () -> cluster.node(node).kill());
  }

  /** Empties a disk, and kills the node again while it catches up. */
  public void interruptCatchUp(int node, Duration after) throws IOException, InterruptedException {
    fault(
        "interrupt the catch-up of n" + node,
        names(node),
        () -> {
          cluster.node(node).wipe();
          cluster.node(node).start();
          load.awaitListening(described(node));
          Patience.pause(after);
          cluster.node(node).kill();
        });
  }

  public void pause(int node) throws IOException, InterruptedException {
    fault(
        "pause n" + node,
        names(node),
        () -> {
          cluster.node(node).pause();
          holdWithout(node);
          cluster.node(node).resume();
        });
  }

  /** Cuts a node off from all other nodes, but not from its clients. */
  public void isolate(int node, Silence silence) throws IOException, InterruptedException {
    fault(
        "isolate n%d, %s".formatted(node, silence),
        names(node),
        () -> {
          for (int other = 0; other < cluster.nodes().size(); other++) {
            if (other != node) {
              silence(node, other, silence);
            }
          }
          holdWithout(node);
        });
  }

  /** Cuts one link. No node is excused, not even the two at its ends. */
  public void cut(int node, int other, Silence silence) throws IOException, InterruptedException {
    fault(
        "cut n%d from n%d, %s".formatted(node, other, silence),
        Set.of(),
        () -> {
          silence(node, other, silence);
          Duration from = history.now();
          hold(Set.of());
          absent(peer -> copies(peer).equals(names(node, other)), true, from);
        });
  }

  /**
   * Kills two nodes that share peers, and starts the first alone, on that disk. Queries with a
   * short deadline must name those peers; the others must complete when the partner returns.
   */
  public void killBoth(int node, int partner, Disk disk) throws IOException, InterruptedException {
    age(node, disk);
    Set<String> both = names(node, partner);
    fault(
        "kill n%d and n%d; n%d first, disk %s".formatted(node, partner, node, disk),
        both,
        () -> {
          cluster.node(node).kill();
          cluster.node(partner).kill();
          Duration from = history.now();
          replace(node, disk);
          cluster.node(node).start();
          load.awaitListening(described(node));
          load.askAround(others(both), SHORT_DEADLINE);
          absent(peer -> copies(peer).equals(both), false, from);
        });
  }

  /** Kills or pauses two nodes that share peers, for longer than some queries' deadlines. */
  public void loseBoth(int node, int partner, boolean killed)
      throws IOException, InterruptedException {
    Set<String> both = names(node, partner);
    List<LocalNode> processes = List.of(cluster.node(node), cluster.node(partner));
    fault(
        "%s n%d and n%d".formatted(killed ? "kill" : "pause", node, partner),
        both,
        () -> {
          for (LocalNode process : processes) {
            if (killed) {
              process.kill();
            } else {
              process.pause();
            }
          }
          Duration from = history.now();
          load.askAround(others(both), SHORT_DEADLINE);
          absent(peer -> copies(peer).equals(both), false, from);
          for (LocalNode process : killed ? List.<LocalNode>of() : processes) {
            process.resume();
          }
        });
  }

  /** Kills all nodes before any starts again, so that every peer rests on what its disks hold. */
  public void killAll() throws IOException, InterruptedException {
    fault(
        "kill all",
        names(IntStream.range(0, cluster.nodes().size()).toArray()),
        () -> cluster.nodes().parallelStream().forEach(LocalNode::kill));
  }

  public void atRandom(RandomGenerator random, int faults)
      throws IOException, InterruptedException {
    for (int i = 0; i < faults; i++) {
      atRandom(random);
    }
  }

  /** Kills a node, does one kind of {@link Damage} to its files, and starts it. */
  public void damage(int node, Damage damage, RandomGenerator random)
      throws IOException, InterruptedException {
    LocalNode victim = cluster.node(node);
    damage.prepare(cluster, node);
    fault(
        "kill n%d, %s".formatted(node, damage),
        names(node),
        () -> {
          kill(node);
          holdWithout(node);
          damage.inflict(victim, oldDisk(node), random);
        });
  }

  /** Every other fault is a {@link #damage}, and one in ten kills all nodes. */
  public void atRandomWithDamage(RandomGenerator random) throws IOException, InterruptedException {
    int draw = random.nextInt(10);
    if (draw < 5) {
      damage(random.nextInt(cluster.nodes().size()), Ring.any(Damage.ALL, random), random);
    } else if (draw < 9) {
      atRandom(random);
    } else {
      killAll();
    }
  }

  /**
   * Strikes one node again and again, for about as long as a partner is waited for: by a pause, by
   * cutting it from a partner, or by resetting its connections. Only a paused node is excused.
   */
  public void repeatedly(RandomGenerator random) throws IOException, InterruptedException {
    int node = random.nextInt(cluster.nodes().size());
    int partner = (node + 1) % cluster.nodes().size();
    Silence silence = Silence.values()[random.nextInt(Silence.values().length)];
    LocalNode victim = cluster.node(node);
    switch (random.nextInt(3)) {
      case 0 ->
          fault(
              "pause n%d, often".formatted(node),
              names(node),
              () -> alternate(victim::pause, victim::resume, random));
      case 1 ->
          fault(
              "cut n%d from n%d, %s, often".formatted(node, partner, silence),
              Set.of(),
              () -> alternate(() -> silence(node, partner, silence), network::heal, random));
      default ->
          fault(
              "reset the links of n%d, often".formatted(node),
              Set.of(),
              () ->
                  alternate(
                      () -> network.reset((from, to) -> from == node || to == node),
                      () -> {},
                      random));
    }
  }

  /** Again and again, every query that is under way meets a fault, wherever it stands. */
  public void separatePartners(RandomGenerator random) throws IOException, InterruptedException {
    int last = cluster.nodes().size() - 1;
    Steps reset = () -> network.reset((from, to) -> Set.of(1, last).contains(Math.abs(from - to)));
    fault("reset all partners' links, often", Set.of(), () -> alternate(reset, reset, random));
  }

  private static void alternate(Steps strike, Steps mend, RandomGenerator random)
      throws IOException, InterruptedException {
    for (int i = 0; i < REPEATS; i++) {
      strike.run();
      Patience.pause(Duration.ofMillis(random.nextInt(LONGEST_REPEAT_MILLIS)));
      mend.run();
      Patience.pause(Duration.ofMillis(random.nextInt(LONGEST_REPEAT_MILLIS)));
    }
  }

  private void atRandom(RandomGenerator random) throws IOException, InterruptedException {
    int nodes = cluster.nodes().size();
    int node = random.nextInt(nodes);
    int partner = Math.floorMod(node + (random.nextBoolean() ? 1 : -1), nodes);
    Disk disk = Disk.values()[random.nextInt(Disk.values().length)];
    Silence silence = Silence.values()[random.nextInt(Silence.values().length)];
    switch (random.nextInt(9)) {
      case 0 -> kill(node, disk);
      case 1 -> restart(node);
      case 2 -> quickRestart(node);
      case 3 -> interruptCatchUp(node, Duration.ofMillis(random.nextInt(1000)));
      case 4 -> pause(node);
      case 5 -> isolate(node, silence);
      case 6 -> cut(node, (node + 1 + random.nextInt(nodes - 1)) % nodes, silence);
      case 7 -> killBoth(node, partner, disk);
      default -> loseBoth(node, partner, random.nextBoolean());
    }
  }

  /** Runs once, at the last moment before the strike. */
  public void beforeNextFault(Runnable action) {
    prelude = action;
  }

  /** All nodes but these. */
  public List<Cluster.Node> others(Set<String> names) {
    return cluster.description().nodes().stream()
        .filter(node -> !names.contains(node.name()))
        .toList();
  }

  private void fault(String name, Set<String> nodes, Steps steps)
      throws IOException, InterruptedException {
    load.awaitAnswers(Set.of());
    prelude.run();
    prelude = () -> {};
    Duration struck = history.now();
    Span held = history.since(struck);
    try {
      steps.run();
      held = history.since(struck);
      network.heal();
      for (LocalNode node : cluster.nodes()) {
        if (node.hasCrashed()) {
          throw new StalledException(node.folder() + " stopped by itself");
        } else if (!node.isRunning()) {
          node.start();
        }
      }
      load.awaitServing();
      load.awaitWrites();
    } finally {
      history.faults.add(new History.Fault(name, nodes, held, history.since(held.to())));
    }
  }

  private void holdWithout(int node) {
    Duration from = history.now();
    hold(names(node));
    absent(peer -> peer.copies().contains(described(node)), true, from);
  }

  private void hold(Set<String> struck) {
    Patience.pause(leastHold);
    load.awaitAnswers(struck);
  }

  private void absent(Predicate<Cluster.Peer> which, boolean readable, Duration from) {
    Span span = history.since(from);
    cluster.description().peers().stream()
        .filter(which)
        .forEach(peer -> history.absences.add(new History.Absence(peer.name(), readable, span)));
  }

  private void silence(int node, int other, Silence silence) {
    if (silence != Silence.INCOMING) {
      network.cut(node, other);
    }
    if (silence != Silence.OUTGOING) {
      network.cut(other, node);
    }
  }

  /** Sees to it that there is an old disk, and that writes have been acknowledged since. */
  private void age(int node, Disk disk) throws IOException, InterruptedException {
    if (disk == Disk.OLD && !Files.exists(oldDisk(node))) {
      fault("quick restart n" + node, names(node), () -> kill(node));
    }
  }

  private void kill(int node) throws IOException {
    cluster.node(node).kill();
    if (!Files.exists(oldDisk(node))) {
      cluster.node(node).saveDisk(oldDisk(node));
    }
  }

  private void replace(int node, Disk disk) throws IOException {
    switch (disk) {
      case INTACT -> {}
      case EMPTY -> cluster.node(node).wipe();
      case OLD -> cluster.node(node).restoreDisk(oldDisk(node));
    }
  }

  private Path oldDisk(int node) {
    return cluster.node(node).folder().resolve("old-disk");
  }

  private Cluster.Node described(int node) {
    return cluster.description().nodes().get(node);
  }

  private Set<String> names(int... nodes) {
    return Arrays.stream(nodes).mapToObj(node -> described(node).name()).collect(toSet());
  }

  private static Set<String> copies(Cluster.Peer peer) {
    return Set.of(peer.primary().name(), peer.replica().name());
  }
}
