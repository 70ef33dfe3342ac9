package org.peerlog.simulation;

import static org.peerlog.simulation.Scheduler.MILLISECOND;
import static org.peerlog.simulation.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Question;
import org.peerlog.language.Query;
import org.peerlog.simulation.workload.Dice;
import org.peerlog.simulation.workload.Workload;

/**
 * One seed's run: a consortium is drawn, several queries are asked amid writes and faults, each
 * verdict is judged, and in the end no node may hold anything.
 */
final class Simulation {
  private final Dice dice;
  private final Scheduler scheduler;
  private final Consortium consortium;
  private final Wiretap wiretap;
  private final Network network;
  private final Nemesis nemesis;
  private final Judge judge;
  private final List<Audit> audits = new ArrayList<>();

  private Simulation(long seed, Function<Dice, Workload> workloads, boolean tracing) {
    dice = new Dice(seed);
    scheduler = new Scheduler(tracing);
    consortium = new Consortium(dice.split(), workloads.apply(dice.split()));
    wiretap = new Wiretap(scheduler);
    network = new Network(scheduler, wiretap, dice.split());
    Tuning tuning = Tuning.draw(dice.split());
    for (int id = 0; id < consortium.directory.nodes().size(); id++) {
      network.nodes.add(
          new SimulatedNode(id, scheduler, network, consortium, tuning, dice.split()));
    }
    nemesis = new Nemesis(scheduler, network, consortium.directory, dice.split());
    judge = new Judge(scheduler, consortium, network, wiretap, nemesis, tuning);
    scheduler.trace(
        () ->
            "%s on %d nodes, %s, %s"
                .formatted(
                    consortium.directory.peers(), network.nodes.size(), nemesis.weather, tuning));
  }

  /**
   * @throws AssertionError if a promise is broken
   */
  static Coverage run(long seed, boolean tracing) {
    return new Simulation(seed, Workload::draw, tracing).run();
  }

  /** The seed chooses everything but the rules, facts and queries. */
  static Coverage run(long seed, Workload workload) {
    return new Simulation(seed, _ -> workload, false).run();
  }

  private Coverage run() {
    // A query takes some tens of hops. Most windows are about as long, so that faults meet it.
    long window = network.latency * dice.magnitude(3, dice.chance(0.85) ? 60 : 3000);
    nemesis.plan(window);
    for (int left = dice.between(2, 8); left > 0; left--) {
      scheduler.after(dice.below(window), this::ask);
    }
    for (int left = dice.pick(0, 0, 3, 12); left > 0; left--) {
      scheduler.after(dice.below(2 * window), () -> consortium.write(dice.pick(peers())));
    }
    scheduler.runUntil(window, () -> false);
    scheduler.runUntil(
        window + Judge.TIME_ENOUGH + 2 * SECOND, () -> audits.stream().allMatch(Audit::isOver));
    audits.forEach(audit -> audit.require(audit.isOver(), "no verdict came"));
    checkThatAllIsFreed();
    return Coverage.of(peers().size(), nemesis.weather, audits, wiretap);
  }

  private void ask() {
    Peer origin = dice.pick(peers());
    SimulatedNode node = network.nodes.get(dice.chance(0.5) ? origin.primary() : origin.replica());
    History history = consortium.history(origin);
    if (history.latest() == 0
        || !node.isRunning()
        || !node.copies.isServing(origin)
        || nemesis.isDoomed(origin, node.id)) {
      return;
    }
    Map<String, Long> acknowledged = new LinkedHashMap<>();
    peers()
        .forEach(
            peer -> acknowledged.put(Consortium.name(peer), consortium.history(peer).latest()));
    Map<String, Long> asOf = dice.chance(0.2) ? drawVersions(acknowledged, origin) : Map.of();
    boolean isOwner = dice.chance(0.4);
    String text = consortium.workload.query();
    long version = asOf.getOrDefault(Consortium.name(origin), history.latest());
    var question =
        new Question(
            origin,
            new Question.Asker(isOwner ? "owner" : "auditor", isOwner),
            Query.parse(text, history.at(version).program(), isOwner),
            asOf,
            Duration.ofMillis(
                (dice.chance(0.1) ? dice.magnitude(MILLISECOND, 3 * SECOND) : Judge.TIME_ENOUGH)
                    / MILLISECOND));
    var audit =
        new Audit(dice.bits(), text, question, node, scheduler.now(), acknowledged, judge::judge);
    audits.add(audit);
    scheduler.trace(() -> "ASKED " + audit);
    node.ask(audit);
    if (dice.chance(0.03)) {
      scheduler.after(network.latency * dice.magnitude(1, 30), () -> node.cancel(audit));
    }
  }

  private Map<String, Long> drawVersions(Map<String, Long> latest, Peer origin) {
    Map<String, Long> versions = new LinkedHashMap<>();
    latest.forEach(
        (name, version) -> {
          if (dice.chance(0.03) && !name.equals(Consortium.name(origin))) {
            versions.put(name, version + 1000);
          } else if (version > 0 && dice.chance(0.7)) {
            versions.put(name, 1 + dice.below(version));
          }
        });
    return versions;
  }

  /** At once if nothing went wrong. Otherwise a site that was never told waits for its deadline. */
  private void checkThatAllIsFreed() {
    nemesis.healAll();
    scheduler.runUntil(scheduler.now() + Network.LATEST_ECHO, network::isQuiet);
    long limit =
        scheduler.now() + (nemesis.weather == Nemesis.Weather.FAIR ? 0 : 2 * Judge.TIME_ENOUGH);
    do {
      scheduler.runUntil(scheduler.now() + SECOND, () -> false);
    } while (scheduler.now() < limit && !network.nodes.stream().allMatch(SimulatedNode::isEmpty));
    for (SimulatedNode node : network.nodes) {
      if (!node.isEmpty()) {
        throw new AssertionError("n" + node.id + " still holds " + node.footprint());
      }
    }
  }

  private List<Peer> peers() {
    return consortium.directory.peers();
  }
}
