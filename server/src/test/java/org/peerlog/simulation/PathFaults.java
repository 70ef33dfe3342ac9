package org.peerlog.simulation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.path.Link;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.workload.Dice;
import org.peerlog.simulation.workload.LongChains;

/**
 * Works against verified paths. It makes the hints stale or false once they are learned, and aims
 * faults and writes at the moments between a check and a start. It also counts what the queries
 * met, since a run in which no path was used proves nothing.
 */
final class PathFaults implements Wiretap.PathListener {
  private static final int PEERS_BROKEN = 6;

  /** A link that only lacks a successor is mapped again by chance. */
  private static final int ROUNDS_AFTER_WRITES = 5;

  private final Scheduler scheduler;
  private final Network network;
  private final Consortium consortium;
  private final Nemesis nemesis;
  private final Dice dice;
  private final Map<Long, Set<Peer>> checked = new HashMap<>();

  /** For each query, words for the coverage. */
  private final Map<Long, Set<String>> met = new HashMap<>();

  private boolean hasLearned;
  private boolean hasMended;
  private boolean hasFalsePaths;
  private int blowsLeft;

  PathFaults(
      Scheduler scheduler, Network network, Consortium consortium, Nemesis nemesis, Dice dice) {
    this.scheduler = scheduler;
    this.network = network;
    this.consortium = consortium;
    this.nemesis = nemesis;
    this.dice = dice;
  }

  /** To be called before any write has made a path stale. */
  void checkWhatWasLearned() {
    if (consortium.workload instanceof LongChains chains) {
      network.links().forEach(link -> checkThatItsPathLiesBeyond(link, chains));
    }
  }

  /**
   * In a third of the seeds, the nodes map their loops while writes have broken them, and again
   * once writes have mended them.
   *
   * @param useAndLearn asks some queries, and leaves time for the mappings that they set off
   */
  void breakAndMendLoops(Dice writes, Runnable useAndLearn) {
    if (network.links().isEmpty() || !writes.chance(0.33)) {
      return;
    }
    List<Peer> broken = writes.shuffled(peersOnPaths()).stream().limit(PEERS_BROKEN).toList();
    Consumer<Peer> harm = writes.chance(0.5) ? consortium::breakLink : consortium::redirectLink;
    for (Consumer<Peer> write : List.of(harm, consortium::mendLinks)) {
      broken.forEach(write);
      for (int round = 0; round < ROUNDS_AFTER_WRITES; round++) {
        useAndLearn.run();
      }
    }
    hasMended = true;
  }

  /** To be called when the nodes have learned, and before the faults are planned. */
  void begin() {
    List<Peer> onPaths = peersOnPaths();
    hasLearned = !onPaths.isEmpty();
    if (!hasLearned) {
      return;
    }
    if (network.liar != null) {
      network.liar.falsifyOwnLinks();
    }
    nemesis.aimAt(onPaths);
    blowsLeft = dice.pick(0, 1, 2, 4);
    for (int left = dice.pick(0, 1, 1, 2, 4); left > 0; left--) {
      Peer peer = dice.pick(onPaths);
      switch (dice.below(6)) {
        case 0 -> consortium.restrict(peer);
        case 1 -> consortium.mendLinks(peer);
        default -> consortium.breakLink(peer);
      }
    }
    hasFalsePaths = dice.chance(0.3);
    if (hasFalsePaths) {
      falsifyPaths(dice.pick(10, 50, 100) / 100.0);
    }
  }

  /** No more faults may begin. */
  void end() {
    blowsLeft = 0;
  }

  /** Real links in any order, now and then with ids and peers that don't exist. */
  static List<SubgoalId> falsePath(List<Link> links, Dice dice) {
    List<SubgoalId> path = new ArrayList<>();
    for (long left = links.isEmpty() ? 0 : dice.magnitude(1, 200); left > 0; left--) {
      SubgoalId real = dice.pick(links).name();
      path.add(
          switch (dice.below(20)) {
            case 0 -> new SubgoalId(real.peer(), dice.bits());
            case 1 -> new SubgoalId(dice.below(500), real.id());
            default -> real;
          });
    }
    return path;
  }

  /**
   * A peer on a path hears of every query that reaches the link. So a liar must not be able to put
   * one there, unless the link's own calls lead to the liar, which then hears of those queries
   * anyway.
   */
  private void checkThatItsPathLiesBeyond(Link link, LongChains chains) {
    Row binding = link.subgoal().binding();
    Set<String> beyond =
        chains.mayCall(
            Arrays.toString(binding.values()), name -> consortium.history(peerNamed(name)).facts());
    if (!link.hasPath()
        || (network.liar instanceof Liar liar
            && beyond.stream().anyMatch(name -> peerNamed(name).livesOn(liar.node)))) {
      return;
    }
    for (SubgoalId each : SubgoalId.readAll(link.path().reader())) {
      if (!(consortium.directory.peer(each.peer()) instanceof Peer peer
          && beyond.contains(Consortium.name(peer)))) {
        throw new AssertionError("the path of " + link.subgoal() + " has a stranger: " + each);
      }
    }
  }

  private List<Peer> peersOnPaths() {
    return network.links().stream().map(link -> peerOf(link.name())).toList();
  }

  private Peer peerNamed(String name) {
    return requireNonNull(consortium.directory.peer(Value.of(name)));
  }

  private void falsifyPaths(double share) {
    List<Link> all = network.links();
    for (SimulatedNode node : network.nodes) {
      for (Link link : node.hints().links()) {
        if (dice.chance(share)) {
          node.hints().keep(link.withPath(falsePath(all, dice)));
        }
      }
    }
  }

  @Override
  public void checked(long query, int node, List<SubgoalId> links) {
    note(query, "checked");
    links.forEach(link -> checked.computeIfAbsent(query, _ -> new HashSet<>()).add(peerOf(link)));
    if (blowsLeft > 0 && dice.chance(0.15)) {
      strike(query, peerOf(dice.pick(links)), node);
    }
  }

  @Override
  public void started(long query, int node, CallHeader header, SubgoalId link) {
    note(query, "started");
    if (header.level() > 0) {
      note(query, "started below a negation or aggregate");
    }
    if (header.address().traced()) {
      note(query, "started in a traced call");
    }
    if (header.address().continuation() != null) {
      note(query, "started with a continuation");
    }
    if (blowsLeft > 0 && dice.chance(0.1)) {
      strike(query, peerOf(link), node);
    }
  }

  @Override
  public void repliedInWalk(long query) {
    note(query, "had links checked in visits");
  }

  /** A write, a fault or both, at a peer that the frame which is being sent concerns. */
  private void strike(long query, Peer peer, int node) {
    blowsLeft--;
    int ways = dice.between(1, 3);
    if ((ways & 1) != 0) {
      note(query, "met a write during a check");
      scheduler.after(dice.below(3 * network.latency), () -> consortium.breakLink(peer));
    }
    if ((ways & 2) != 0 && nemesis.strike(peer, network.nodes.get(node), 3 * network.latency)) {
      note(query, "met a fault during a check");
    }
  }

  /** Of the queries that were asked amid the faults. */
  Coverage coverage(List<Audit> audits) {
    var counts = new TreeMap<String, Long>();
    Set<String> ofSeed = new TreeSet<>(hasLearned ? Set.of("learned") : Set.of());
    for (Audit audit : audits) {
      Set<String> words = new LinkedHashSet<>(met.getOrDefault(audit.id, Set.of()));
      if (words.contains("started")) {
        ofSeed.add("started links");
        ofSeed.add("started links in " + consortium.workload.getClass().getSimpleName());
      }
      if (audit.verdict instanceof Verdict verdict && verdict.isComplete()) {
        for (Peer peer : checked.getOrDefault(audit.id, Set.of())) {
          if (!verdict.versions().containsKey(Consortium.name(peer))) {
            words.add("checked a peer that they never called");
            if (nemesis.isDoomed(peer)) {
              words.add("checked a dead peer that they never called");
            }
          }
        }
        if (hasMended && words.contains("started")) {
          words.add("started links on loops that were broken and mended");
        }
        if (hasFalsePaths && words.contains("checked")) {
          words.add("checked among false paths");
        }
        words.forEach(each -> counts.merge("paths: complete queries that " + each, 1L, Long::sum));
      }
    }
    ofSeed.forEach(each -> counts.put("paths: seeds that " + each, 1L));
    if (network.keyWatch != null) {
      counts.put("paths: keys seen in frames", network.keyWatch.sightings());
    }
    return new Coverage(counts, 0);
  }

  private void note(long query, String what) {
    met.computeIfAbsent(query, _ -> new HashSet<>()).add(what);
  }

  private Peer peerOf(SubgoalId link) {
    return requireNonNull(consortium.directory.peer(link.peer()));
  }
}
