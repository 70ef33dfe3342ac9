package org.peerlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.simulation.Scheduler.MICROSECOND;
import static org.peerlog.simulation.Scheduler.SECOND;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.value.Dates;
import org.peerlog.simulation.workload.Dice;
import org.peerlog.simulation.workload.Workload;

/**
 * A query has a deadline, but the mappings that it sets off have none, and must end by themselves.
 */
class RunawayMappingTest {
  private static final long MOST_VISITS = 300_000;

  /** Each subgoal makes two tail calls that nobody has made before, to the next of five peers. */
  private record EndlessTree() implements Workload {
    @Override
    public Flaws flaws() {
      return new Flaws(false, false, false);
    }

    @Override
    public List<String> peers() {
      return List.of("m0", "m1", "m2", "m3", "m4");
    }

    @Override
    public List<String> relations() {
      return List.of("below");
    }

    @Override
    public String rules(String peer) {
      return """
      .mode below(+, ?).
      next(0, m%d). next(1, m%1$d).
      below(N, X) :- next(Bit, S), M = 2 * N + Bit, below@S(M, X).
      """
          .formatted((peers().indexOf(peer) + 1) % peers().size());
    }

    @Override
    public List<Fact> facts(String peer) {
      return List.of();
    }

    @Override
    public String query() {
      return "?- below(1, X).";
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 16", "2, 16", "3, 16", "1, 128", "2, 128", "3, 128"})
  @Tag("long")
  void mappingsOfAnEndlessRecursionComeToRest(long seed, long mebibytes) {
    var dice = new Dice(seed);
    var scheduler = new Scheduler(false);
    var consortium = new Consortium(dice.split(), new EndlessTree(), scheduler);
    var wiretap = new Wiretap(scheduler);
    var network = new Network(scheduler, wiretap, dice.split(), dice.split());
    var paths = PathSettings.of(mebibytes << 20, 2);
    var tuning = new Tuning(EngineLimits.usual(0), 2 << 20, 1024, 10 * MICROSECOND, paths);
    for (int id = 0; id < consortium.directory.nodes().size(); id++) {
      network.nodes.add(
          new SimulatedNode(id, scheduler, network, consortium, tuning, dice.split()));
    }
    Peer origin = consortium.directory.peers().getFirst();
    String text = consortium.workload.query();
    Query query = Query.parse(text, consortium.history(origin).program(), true);
    var question =
        new Question(
            origin, "owner", true, query, Map.of(), Dates.of("2027-01-01"), Duration.ofSeconds(1));
    SimulatedNode node = network.nodes.get(origin.primary());
    // A query may run out of memory before the hop at which it would ask for a mapping.
    for (int tries = 0; tries < 20 && visits(network) == 0; tries++) {
      node.ask(new Audit(dice.bits(), text, question, node, scheduler.now(), Map.of(), _ -> {}));
      scheduler.runUntil(scheduler.now() + 2 * SECOND, () -> visits(network) > 0);
    }

    scheduler.runUntil(3600 * SECOND, () -> visits(network) > MOST_VISITS);

    assertThat(visits(network)).isBetween(1000L, MOST_VISITS);
    assertThat(network.nodes).noneMatch(SimulatedNode::hasTimers);
  }

  private static long visits(Network network) {
    return network.nodes.stream().mapToLong(node -> node.hints().count(Hints.Event.VISITS)).sum();
  }
}
