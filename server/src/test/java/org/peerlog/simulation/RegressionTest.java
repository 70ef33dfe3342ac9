package org.peerlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.peerlog.simulation.workload.Workload;

/**
 * Bugs that the simulation found. A seed means something else whenever a generator changes, so each
 * is kept as the rules that provoke it, and run in many kinds of weather.
 */
class RegressionTest {
  private static final int SEEDS = 30;

  /** Every peer has these rules, and {@code next} leads round them all. */
  private record Script(String common, List<String> relations, String query) implements Workload {
    @Override
    public Flaws flaws() {
      return new Flaws(false, false, false);
    }

    @Override
    public List<String> peers() {
      return List.of("m0", "m1", "m2", "m3", "m4");
    }

    @Override
    public String rules(String peer) {
      int part = peers().indexOf(peer);
      int next = (part + 1) % peers().size();
      return "%s next(%d, %d, m%3$d).".formatted(common, part, next);
    }

    @Override
    public List<Fact> facts(String peer) {
      return List.of();
    }
  }

  private static final String REACH =
      "reach(X, Y) :- next(X, Y, _). reach(X, Z) :- next(X, Y, S), reach@S(Y, Z).";

  @Test
  void aDuplicateProvokesNoReportThatOutlivesTheQuery() {
    simulate(new Script(REACH, List.of("reach"), "?- reach@m0(0, X)."));
  }

  @Test
  void aNegationInsideAnAggregateIsNoCycle() {
    simulate(
        new Script(
            REACH + "ends(N) :- N = count { Y : next(_, Y, S), not reach@S(Y, 9) }.",
            List.of("reach", "ends"),
            "?- ends@m1(N)."));
  }

  @Test
  void aClosureCalledWithEveryColumnBoundRemembersWhatItWasAsked() {
    simulate(new Script(REACH, List.of("reach"), "?- reach@m0(0, X), reach@m2(2, X)."));
  }

  @Test
  void aQueryIsNotRunAgainAndAgainWhileItWaitsForACopyToServe() {
    var counts = simulate(new Script(REACH, List.of("reach"), "?- reach@m0(0, X)."), 200).counts();
    assertThat(counts).containsKey("incomplete: unreachable");
    assertThat(counts.get("attempts")).isLessThan(3 * counts.getOrDefault("queries", 0L));
  }

  private static void simulate(Script script) {
    simulate(script, SEEDS);
  }

  private static Coverage simulate(Script script, int seeds) {
    Coverage coverage =
        LongStream.range(0, seeds)
            .mapToObj(seed -> Simulation.run(seed, script))
            .reduce(Coverage.NONE, Coverage::plus);
    assertThat(coverage.counts().get("complete with rows")).isGreaterThan(seeds);
    return coverage;
  }
}
