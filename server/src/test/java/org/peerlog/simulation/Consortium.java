package org.peerlog.simulation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.workload.Dice;
import org.peerlog.simulation.workload.Workload;
import org.peerlog.simulation.workload.Workload.Fact;
import org.peerlog.simulation.workload.Workload.Flaws;

/** The peers of one simulation: where they live, and what they have written. */
final class Consortium {
  final Flaws flaws;
  final Workload workload;
  final Directory directory;

  private final Dice dice;
  private final Map<Peer, History> histories = new LinkedHashMap<>();

  /** The share of relations that are not open to all. */
  private final double secrecy;

  enum Placement {
    TWO_COPIES,
    /** Most peers have a second replica. */
    THREE_COPIES,
    /** Two nodes hold the same peers. */
    TWINS
  }

  Consortium(Dice dice, Workload workload, Scheduler scheduler) {
    this(dice, workload, scheduler, Placement.TWO_COPIES);
  }

  Consortium(Dice dice, Workload workload, Scheduler scheduler, Placement placement) {
    this.dice = dice;
    this.workload = workload;
    flaws = workload.flaws();
    directory = place(workload.peers(), placement);
    secrecy = dice.chance(0.15) ? 1.0 / dice.magnitude(4, 10L * directory.peers().size()) : 0;
    for (Peer peer : directory.peers()) {
      var history = new History(() -> scheduler.now() / Scheduler.MILLISECOND);
      histories.put(peer, history);
      boolean blank = flaws.strangers() && peer.id() > 0 && dice.chance(0.05);
      if (!blank) {
        history.write(drawProgram(peer), workload.facts(name(peer)));
        while (dice.chance(0.25)) {
          write(peer);
        }
      }
    }
  }

  private Directory place(List<String> names, Placement placement) {
    int count = names.size();
    int mostCopies = placement == Placement.THREE_COPIES ? 3 : 2;
    int nodes =
        Math.max(
            mostCopies,
            dice.pick(count, count, count + 1, 2 * count, (int) dice.magnitude(2, count + 2L)));
    nodes += placement == Placement.TWINS ? nodes % 2 : 0;
    int stride = nodes == 2 * count ? 2 : 1;
    boolean scattered = dice.chance(0.3);
    List<Peer> peers = new ArrayList<>();
    for (String name : names) {
      int primary = peers.size() * stride % nodes;
      int replica = (primary + (scattered ? dice.between(1, nodes - 1) : 1)) % nodes;
      if (placement == Placement.TWINS) { // Those that are half the nodes apart may share a parity.
        replica = scattered ? (primary + nodes / 2) % nodes : nodes - 1 - primary;
      }
      int second = (replica + ((replica + 1) % nodes == primary ? 2 : 1)) % nodes;
      peers.add(
          mostCopies == 3 && dice.chance(0.8)
              ? new Peer(peers.size(), Value.of(name), primary, replica, second)
              : new Peer(peers.size(), Value.of(name), primary, replica));
    }
    return new Directory(
        1,
        IntStream.range(0, nodes)
            .mapToObj(id -> new NodeAddress(id, "n" + id, "host" + id / 3, 0, ""))
            .toList(),
        peers);
  }

  private Program drawProgram(Peer peer) {
    return drawProgram(peer, secrecy);
  }

  private Program drawProgram(Peer peer, double secrecy) {
    var text = new StringBuilder(workload.rules(name(peer))).append('\n');
    for (String relation : workload.relations()) {
      if (!dice.chance(secrecy)) {
        text.append(".export ").append(relation).append(". ");
      } else if (dice.chance(0.6)) {
        List<String> all = dice.shuffled(workload.peers());
        String some = String.join(", ", all.subList(0, dice.between(1, all.size())));
        text.append(".export ").append(relation).append(" to ").append(some).append(". ");
      }
    }
    return Program.parse(text.toString());
  }

  /** Removes some facts and adds others, and now and then changes the rules and exports. */
  void write(Peer peer) {
    write(peer, /* mayChangeRules= */ true);
  }

  void writeFacts(Peer peer) {
    write(peer, /* mayChangeRules= */ false);
  }

  /** Takes away one of the links that its rules follow to other peers, and nothing else. */
  void breakLink(Peer peer) {
    History history = history(peer);
    List<Fact> facts = new ArrayList<>(history.facts());
    List<Fact> links = facts.stream().filter(fact -> fact.relation().matches("link|bom")).toList();
    if (!links.isEmpty()) {
      facts.remove(dice.pick(links));
      history.write(history.program(), facts);
    }
  }

  /** Has one of its links lead to another key of the same supplier, which is easy to overlook. */
  void redirectLink(Peer peer) {
    History history = history(peer);
    List<Fact> facts = new ArrayList<>(history.facts());
    List<Fact> links = facts.stream().filter(Consortium::isKeyedLink).toList();
    if (links.isEmpty()) {
      return;
    }
    Fact old = dice.pick(links);
    List<Value> keys =
        histories.values().stream()
            .flatMap(each -> each.facts().stream())
            .filter(fact -> isKeyedLink(fact) && fact.row().getLast().equals(old.row().getLast()))
            .map(fact -> fact.row().get(1))
            .toList();
    facts.remove(old);
    facts.add(
        new Fact(
            old.relation(), List.of(old.row().getFirst(), dice.pick(keys), old.row().getLast())));
    history.write(history.program(), facts);
  }

  private static boolean isKeyedLink(Fact fact) {
    return fact.relation().matches("link|bom") && fact.row().size() == 3;
  }

  /** Goes back to the rules and facts of an earlier version, as an undoing or a restore does. */
  void writeAsBefore(Peer peer) {
    History history = history(peer);
    if (history.latest() > 0) {
      long version = 1 + dice.below(history.latest());
      history.write(history.at(version).program(), history.facts(version));
    }
  }

  /** Draws all its facts anew, which puts back the links that a supply graph should have. */
  void mendLinks(Peer peer) {
    History history = history(peer);
    if (history.latest() > 0) {
      history.write(history.program(), workload.facts(name(peer)));
    }
  }

  /** Installs other rules, which keep about half of its relations from some peers or from all. */
  void restrict(Peer peer) {
    History history = history(peer);
    if (history.latest() > 0) {
      history.write(drawProgram(peer, 0.5), history.facts());
    }
  }

  private void write(Peer peer, boolean mayChangeRules) {
    History history = history(peer);
    if (history.latest() == 0) {
      return;
    }
    List<Fact> facts = new ArrayList<>(history.facts());
    facts.removeIf(_ -> dice.chance(0.15));
    workload.facts(name(peer)).stream().filter(_ -> dice.chance(0.25)).forEach(facts::add);
    history.write(
        mayChangeRules && dice.chance(0.3) ? drawProgram(peer) : history.program(), facts);
  }

  History history(Peer peer) {
    return requireNonNull(histories.get(peer));
  }

  static String name(Peer peer) {
    return peer.name().toString();
  }

  /** For whoever reads a trace. */
  String describe(Peer peer, long version) {
    var state = history(peer).at(version);
    return "%s on nodes %s, version %d\n%s\n%s"
        .formatted(
            peer.name(),
            peer.nodes(),
            version,
            state.program().source(),
            state.facts().entrySet().stream()
                .map(Object::toString)
                .collect(Collectors.joining("\n")));
  }
}
