package org.peerlog.simulation;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.peerlog.simulation.LoadScenarios.Outcome;
import org.peerlog.simulation.LoadedAudit.Fate;
import org.peerlog.simulation.LoadedCluster.Conditions;

/**
 * The benchmark's rows for admission, at every size and on both networks, with the bounds of {@link
 * LoadTest}. Each seed takes minutes, so it runs only on those that {@code -Dload.matrix=1,2}
 * names. It writes a line for each run to target/load-matrix.jsonl.
 */
@Tag("long")
@EnabledIfSystemProperty(named = "load.matrix", matches = "[0-9,]+")
class LoadMatrixTest {
  private final List<CompletableFuture<Result>> results = new ArrayList<>();

  private record Result(String json, boolean isMet) {}

  @Test
  void everyRowHoldsOnEverySeed() throws IOException {
    for (int nodes : List.of(400, 40, 12)) { // The longest first.
      for (String each : System.getProperty("load.matrix").split(",", -1)) {
        long seed = Long.parseLong(each);
        for (Conditions network : Conditions.values()) {
          startSteadyRows(new LoadScenarios(seed, nodes, nodes == 40 ? 100 : 200, network));
        }
        var roomy = new LoadScenarios(seed, nodes, 300, Conditions.NEAR);
        start(roomy, "burst", () -> roomy.burst(2000, 0.2), LoadTest::assertAllOnTime);
      }
    }
    List<Result> all = results.stream().map(CompletableFuture::join).toList();
    Files.write(Path.of("target/load-matrix.jsonl"), all.stream().map(Result::json).toList());
    assertThat(all).filteredOn(result -> !result.isMet).isEmpty();
  }

  private void startSteadyRows(LoadScenarios on) {
    var peak = supplyAsync(() -> Math.max(on.capacity(), on.steady(1.5, 30).goodput()));
    for (int load : List.of(3, 10)) {
      results.add(peak.thenApplyAsync(most -> overload(on, load, most)));
    }
    start(on, "half load", () -> on.steady(0.5, 15), LoadTest::assertAllOnTime);
    start(on, "cold", on::fromCold, LoadTest::assertAllOnTime);
    start(on, "restart", on::afterRestart, LoadTest::assertRestartIsHandled);
    if (on.conditions() == Conditions.LOSSY) {
      start(on, "network change", on::afterNetworkChange, LoadTest::assertAllOnTime);
    }
  }

  private void start(
      LoadScenarios on, String row, Supplier<Outcome> run, Consumer<Outcome> bounds) {
    results.add(supplyAsync(() -> judge(on, row, on.capacity(), run, bounds)));
  }

  private static Result overload(LoadScenarios on, int load, double peak) {
    return judge(
        on,
        load + "x",
        peak,
        () -> on.steady(load, 30),
        outcome -> LoadTest.assertOverloadIsHandled(outcome, peak));
  }

  private static Result judge(
      LoadScenarios on, String row, double peak, Supplier<Outcome> run, Consumer<Outcome> bounds) {
    var json = new StringBuilder();
    json.append(
        "{\"row\":\"%s\",\"nodes\":%d,\"network\":\"%s\",\"seed\":%d,\"peak\":%d"
            .formatted(row, on.nodes(), on.conditions(), on.seed(), Math.round(peak)));
    boolean isMet = true;
    try {
      Outcome outcome = run.get();
      json.append(figures(outcome));
      bounds.accept(outcome);
    } catch (AssertionError _) {
      isMet = false;
    }
    return new Result(json + ",\"met\":" + isMet + "}", isMet);
  }

  private static String figures(Outcome outcome) {
    return String.format(
        Locale.ROOT,
        ",\"asked\":%d,\"admitted\":%d,\"missed\":%d,\"late\":%d,\"not_on_time_after_15_s\":%d"
            + ",\"goodput\":%.1f,\"p99_s\":%.2f",
        outcome.audits().size(),
        outcome.admitted(),
        outcome.missed(),
        outcome.count(Fate.LATE),
        outcome.since(15).audits().size() - outcome.since(15).count(Fate.ON_TIME),
        outcome.goodput(),
        outcome.seconds(0.99));
  }
}
