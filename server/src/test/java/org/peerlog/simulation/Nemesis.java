package org.peerlog.simulation;

import static org.peerlog.simulation.Scheduler.MILLISECOND;
import static org.peerlog.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.simulation.workload.Dice;

/** Plans the faults of one run, and knows whom a verdict may blame for them. */
final class Nemesis {
  /** Of a fault that heals. */
  static final long LONGEST_FAULT = 4 * SECOND;

  enum Weather {
    /** Delay, duplication and reordering, and no fault. */
    FAIR,
    /** Any faults at all, which heal. */
    PASSING,
    /** As well, some that never heal, but leave a copy of each peer in reach. */
    LASTING,
    /** As well, some peers lose both copies for good. */
    RUINOUS
  }

  private record Fault(String name, Runnable begin, Runnable end) {}

  final Weather weather;

  private final Scheduler scheduler;
  private final Network network;
  private final Directory directory;
  private final Dice dice;
  private final Set<Integer> doomedNodes = new HashSet<>();
  private final Set<List<Integer>> doomedCopies = new HashSet<>();
  private final List<Fault> lasting = new ArrayList<>();
  private List<Peer> targets = List.of();
  private long calmAt;

  /** Since when each peer has had a copy that no fault touches, or has had no copy that serves. */
  private final Map<Peer, Long> wellSince = new HashMap<>();

  private final Map<Peer, Long> downSince = new HashMap<>();

  /**
   * @param isHarsh whether to let peers die for good more often
   */
  Nemesis(Scheduler scheduler, Network network, Directory directory, boolean isHarsh, Dice dice) {
    this.scheduler = scheduler;
    this.network = network;
    this.directory = directory;
    this.dice = dice;
    weather =
        Weather.values()[
            isHarsh ? dice.pick(0, 0, 1, 1, 1, 2, 3, 3) : dice.pick(0, 0, 0, 1, 1, 1, 1, 2, 2, 3)];
  }

  /** Most of the faults that are planned from now on concern these peers. */
  void aimAt(List<Peer> peers) {
    targets = peers;
  }

  /** Begins one more fault that heals, within the given time, unless the weather is fair. */
  boolean strike(Peer peer, SimulatedNode node, long window) {
    if (weather != Weather.FAIR) {
      calmAt = Math.max(calmAt, scheduler.now() + window + LONGEST_FAULT);
      beginAndHeal(
          dice.pick(List.of(crash(node), pause(node), isolate(node), stopCopy(peer, node))),
          window);
    }
    return weather != Weather.FAIR;
  }

  /** Unless the weather is fair, these nodes crash now, and what they have sent is lost. */
  boolean crashUnheard(List<SimulatedNode> nodes) {
    if (weather == Weather.FAIR) {
      return false;
    }
    calmAt = Math.max(calmAt, scheduler.now() + 1 + LONGEST_FAULT);
    for (SimulatedNode node : nodes) {
      Fault crash = crash(node);
      Fault silence = sever("silence", links(node, 1));
      beginAndHeal(
          new Fault(
              "unheard " + crash.name(),
              () -> List.of(silence, crash).forEach(each -> each.begin().run()),
              () -> List.of(silence, crash).forEach(each -> each.end().run())),
          1);
    }
    return true;
  }

  /** Faults begin within the given time from now. */
  void plan(long window) {
    if (weather == Weather.FAIR) {
      return;
    }
    calmAt = scheduler.now() + window + LONGEST_FAULT;
    for (long left = dice.magnitude(1, 12) - (weather == Weather.PASSING ? 0 : 1);
        left > 0;
        left--) {
      beginAndHeal(passingFault(), window);
    }
    if (weather == Weather.LASTING && dice.chance(0.35)) {
      beginForGood(cut(), window);
    } else if (weather != Weather.PASSING) {
      doomCopies(window);
    }
  }

  /** Whole peers go away, and most come back; and members that others can reach lose each other. */
  void planOutages(long window) {
    calmAt = Math.max(calmAt, scheduler.now() + window + LONGEST_FAULT);
    for (int left = dice.between(1, 4); left > 0; left--) {
      Peer peer = somePeer();
      boolean isWall = dice.chance(0.4);
      Fault fault = isWall ? wall(peer, somePeer()) : outage(peer);
      if (dice.chance(0.6)) {
        beginAndHeal(fault, window);
        continue;
      }
      beginForGood(fault, window);
      if (!isWall) {
        doomedNodes.addAll(peer.nodes());
      }
    }
  }

  long wellFor(Peer peer) {
    return wellSince.get(peer) instanceof Long since ? scheduler.now() - since : 0;
  }

  long downFor(Peer peer) {
    return downSince.get(peer) instanceof Long since ? scheduler.now() - since : 0;
  }

  private void lookAtPeers() {
    Set<Integer> cutNodes = network.nodesWithCuts();
    for (Peer peer : directory.peers()) {
      List<SimulatedNode> running =
          peer.nodes().stream().map(network.nodes::get).filter(SimulatedNode::isRunning).toList();
      boolean isWell =
          network.lossRate == 0 && running.stream().anyMatch(node -> isWell(peer, node, cutNodes));
      note(wellSince, peer, isWell);
      note(downSince, peer, running.isEmpty());
    }
  }

  /** Whether no fault touches that copy, and it can answer alone. */
  boolean isWell(Peer peer, int node) {
    return isWell(peer, network.nodes.get(node), network.nodesWithCuts());
  }

  private static boolean isWell(Peer peer, SimulatedNode node, Set<Integer> cutNodes) {
    return node.isRunning()
        && !peer.maySkip(node.id)
        && node.copies.isServing(peer)
        && !cutNodes.contains(node.id);
  }

  private void note(Map<Peer, Long> since, Peer peer, boolean holds) {
    if (holds) {
      since.putIfAbsent(peer, scheduler.now());
    } else {
      since.remove(peer);
    }
  }

  private Fault outage(Peer peer) {
    List<Fault> both =
        peer.nodes().stream()
            .map(network.nodes::get)
            .map(node -> dice.pick(List.of(crash(node), pause(node), stopCopy(peer, node))))
            .toList();
    return new Fault(
        both.stream().map(Fault::name).toList().toString(),
        () -> both.forEach(each -> each.begin().run()),
        () -> both.forEach(each -> each.end().run()));
  }

  /** Cuts all four links between two peers' copies, or all but one. */
  private Fault wall(Peer one, Peer other) {
    List<Network.Link> links = new ArrayList<>();
    int spared = dice.below(8);
    for (int i = 0; i < 4; i++) {
      int from = i < 2 ? one.primary() : one.replica();
      int to = i % 2 == 0 ? other.primary() : other.replica();
      if (i != spared && from != to) {
        links.addAll(between(from, to, 3));
      }
    }
    return sever("wall (" + spared + ") between " + one.name() + " and " + other.name(), links);
  }

  private void beginAndHeal(Fault fault, long window) {
    long start = begin(fault, window);
    // The shortest are the most treacherous: a node is back before anyone has missed it.
    long length =
        dice.chance(0.3)
            ? dice.below(3 * network.latency)
            : dice.magnitude(MILLISECOND / 10, LONGEST_FAULT);
    scheduler.after(
        start + length,
        () -> {
          scheduler.trace(() -> "HEALED " + fault.name());
          fault.end().run();
          lookAtPeers();
        });
  }

  /** Whether some fault puts it out of reach for good. */
  boolean isDoomed(Peer peer) {
    return isLostWith(peer, node -> isDoomed(peer, node));
  }

  /** One of two replicas can't answer alone. */
  private static boolean isLostWith(Peer peer, IntPredicate isGone) {
    return isGone.test(peer.primary())
        && peer.othersThan(peer.primary()).stream().anyMatch(isGone::test);
  }

  /** The node of the primary, half of the time. */
  static int anyCopyOf(Peer peer, Dice dice) {
    if (dice.chance(0.5)) {
      return peer.primary();
    }
    return peer.hasThreeCopies() && dice.chance(0.5) ? peer.secondReplica() : peer.replica();
  }

  boolean isDoomed(Peer peer, int node) {
    return doomedNodes.contains(node) || doomedCopies.contains(List.of(peer.id(), node));
  }

  private void doomCopies(long window) {
    for (int left = dice.between(1, 3); left > 0; left--) {
      Peer peer = somePeer();
      int node = anyCopyOf(peer, dice);
      doom(peer, node, window);
      if (weather == Weather.RUINOUS) {
        doom(peer, peer.othersThan(node).getFirst(), window);
      }
    }
  }

  private void doom(Peer peer, int id, long window) {
    SimulatedNode node = network.nodes.get(id);
    boolean wholeNode = dice.chance(0.75);
    boolean ruins =
        directory.peers().stream()
            .filter(each -> wholeNode ? each.livesOn(id) : each.equals(peer))
            .anyMatch(each -> isLostWith(each, copy -> copy == id || isDoomed(each, copy)));
    if (ruins && weather != Weather.RUINOUS) {
      return;
    }
    if (wholeNode) {
      doomedNodes.add(id);
      beginForGood(dice.pick(List.of(crash(node), pause(node), isolate(node))), window);
    } else {
      doomedCopies.add(List.of(peer.id(), id));
      beginForGood(stopCopy(peer, node), window);
    }
  }

  /** Waits until every fault has begun, and ends them all. */
  void healAll() {
    scheduler.runUntil(calmAt, () -> false);
    lasting.forEach(fault -> fault.end().run());
    lookAtPeers();
  }

  private void beginForGood(Fault fault, long window) {
    begin(fault, window);
    lasting.add(fault);
  }

  private long begin(Fault fault, long window) {
    long start = dice.chance(0.15) ? 0 : dice.below(window);
    scheduler.after(
        start,
        () -> {
          scheduler.trace(() -> "FAULT " + fault.name());
          fault.begin().run();
          lookAtPeers();
        });
    return start;
  }

  private Fault passingFault() {
    Peer peer = somePeer();
    SimulatedNode node = network.nodes.get(anyCopyOf(peer, dice));
    return switch (dice.below(9)) {
      case 0, 1 -> crash(node);
      case 2 -> pause(node);
      case 3 -> isolate(node);
      case 4 -> cut();
      case 5, 6 -> stopCopy(peer, node);
      case 7 -> lossy();
      default -> congest(node);
    };
  }

  /** The first few peers are the likeliest to be asked, however many there are. */
  private Peer somePeer() {
    if (!targets.isEmpty() && dice.chance(0.8)) {
      return dice.pick(targets);
    }
    int count = directory.peers().size();
    return directory
        .peers()
        .get(dice.chance(0.5) ? dice.below(count) : (int) dice.magnitude(1, count) - 1);
  }

  private Fault crash(SimulatedNode node) {
    boolean silently = dice.chance(0.5);
    return new Fault("crash of n" + node.id, () -> node.crash(silently), node::restart);
  }

  private static Fault pause(SimulatedNode node) {
    return new Fault("pause of n" + node.id, node::pause, node::resume);
  }

  private static Fault stopCopy(Peer peer, SimulatedNode node) {
    return new Fault(
        "copy of " + peer.name() + " on n" + node.id + " not serving",
        () -> node.copies.stop(peer),
        () -> node.copies.resume(peer));
  }

  private Fault isolate(SimulatedNode node) {
    int ways = dice.between(1, 3);
    return sever("isolation (" + ways + ") of n" + node.id, links(node, ways));
  }

  private List<Network.Link> links(SimulatedNode node, int ways) {
    List<Network.Link> links = new ArrayList<>();
    for (SimulatedNode other : network.nodes) {
      if (other.id != node.id) {
        links.addAll(between(node.id, other.id, ways));
      }
    }
    return links;
  }

  private Fault cut() {
    int count = network.nodes.size();
    int one = somePeer().primary();
    int other = (one + dice.between(1, count - 1)) % count;
    int ways = dice.between(1, 3);
    return sever("cut (" + ways + ") of n" + one + " from n" + other, between(one, other, ways));
  }

  /** The two bits of {@code ways} choose outward and inward. */
  private List<Network.Link> between(int node, int other, int ways) {
    var both = List.of(network.link(node, other), network.link(other, node));
    return ways == 3 ? both : List.of(both.get(ways - 1));
  }

  private static Fault sever(String name, List<Network.Link> links) {
    return new Fault(
        name, () -> links.forEach(link -> link.cuts++), () -> links.forEach(link -> link.cuts--));
  }

  private Fault congest(SimulatedNode node) {
    List<Network.Link> links =
        network.nodes.stream().map(other -> network.link(other.id, node.id)).toList();
    return new Fault(
        "congestion toward n" + node.id,
        () -> links.forEach(link -> link.congestions++),
        () -> links.forEach(link -> link.congestions--));
  }

  private Fault lossy() {
    double rate = 1.0 / dice.magnitude(3, 300);
    return new Fault("loss of frames", () -> network.lossRate = rate, () -> network.lossRate = 0);
  }
}
