package org.peerlog.simulation;

import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.peerlog.simulation.LoadScenarios.Outcome;
import org.peerlog.simulation.LoadedCluster.Conditions;

/**
 * Runs a scenario in one kind of cluster, on so many seeds side by side, and prints each result.
 * {@code -Dload.seed=500} makes that the first seed. Tune admission on such seeds, and never on the
 * usual ones.
 */
record LoadRuns(int nodes, int capacity, Conditions network, int seeds, long firstSeed) {
  LoadRuns(int nodes, int capacity, Conditions network, int seeds) {
    this(nodes, capacity, network, seeds, Long.getLong("load.seed", 52001));
  }

  /** The graphs on which booking was tuned, for the rows that fail on others (B645). */
  LoadRuns onTuningSeeds() {
    return new LoadRuns(nodes, capacity, network, seeds, Long.getLong("load.seed", 9301));
  }

  <T> List<T> each(Function<LoadScenarios, T> scenario) {
    String test =
        StackWalker.getInstance()
            .walk(frames -> frames.filter(each -> each.getClassName().endsWith("Test")).toList())
            .getLast()
            .getMethodName();
    // A seed fixes the supply graph, so each network has its own and more graphs are tried.
    long first = firstSeed + (network == Conditions.NEAR ? 0 : 40);
    return LongStream.range(first, first + seeds)
        .parallel()
        .mapToObj(seed -> new LoadScenarios(seed, nodes, capacity, network))
        .map(on -> run(test, scenario, on))
        .toList();
  }

  /** The audits of all the seeds. */
  Outcome together(Function<LoadScenarios, Outcome> scenario) {
    return Outcome.of(each(scenario));
  }

  private static <T> T run(String test, Function<LoadScenarios, T> scenario, LoadScenarios on) {
    try {
      T result = scenario.apply(on);
      System.out.println(test + ", " + on + ": " + result);
      return result;
    } catch (AssertionError failure) {
      throw new AssertionError(on + ": " + failure.getMessage(), failure);
    }
  }
}
