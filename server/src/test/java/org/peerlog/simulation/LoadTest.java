package org.peerlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.simulation.LoadScenarios.Outcome;
import org.peerlog.simulation.LoadedAudit.Fate;
import org.peerlog.simulation.LoadedCluster.Conditions;

/**
 * Admission and the engine together, with many origins. All times are virtual. Every case runs on
 * several seeds, and {@code -Dload.seeds=31,32} names others.
 */
class LoadTest {
  private static final List<Long> SEEDS =
      Stream.of(System.getProperty("load.seeds", "7,8,9").split(",", -1))
          .map(Long::valueOf)
          .toList();

  private static final Setting INTERNET = new Setting(40, 100, Conditions.LOSSY);

  @Test
  void nothingIsRefusedFromColdOnALossyNetwork() {
    INTERNET.check(LoadScenarios::fromCold, LoadTest::assertAllOnTime);
  }

  @Test
  void nothingIsRefusedJustAfterTheNetworkHasBecomeSlowAndLossy() {
    INTERNET.check(LoadScenarios::afterNetworkChange, LoadTest::assertAllOnTime);
  }

  @Test
  void nothingIsRefusedSoonAfterEveryNodeHasRestarted() {
    INTERNET.check(
        LoadScenarios::afterRestart,
        all -> {
          assertThat(all.count(Fate.LATE)).isZero();
          assertAllOnTime(all.since(15));
        });
  }

  @Test
  void nothingIsRefusedBecauseTheBusiestNodePauses() {
    INTERNET.check(LoadScenarios::aroundPause, LoadTest::assertAllOnTime);
  }

  @Test
  void nothingIsRefusedBesideALargeAuditAtAnOriginWithOneCore() {
    INTERNET.check(LoadScenarios::besideLargeAudits, LoadTest::assertAllOnTime);
  }

  @Test
  void nothingIsRefusedSoonAfterAnOverload() {
    INTERNET.check(LoadScenarios::afterOverload, LoadTest::assertAllOnTime);
  }

  @ParameterizedTest
  @CsvSource({"400", "12"})
  void aBurstThatFitsIsServed(int nodes) {
    new Setting(nodes, 300, Conditions.NEAR)
        .check(scenarios -> scenarios.burst(2000, 0.2), LoadTest::assertAllOnTime);
  }

  @ParameterizedTest
  @CsvSource({"12, 200, NEAR, 10", "40, 100, LOSSY, 3"})
  void anOverloadIsRefusedPromptlyAndWastesLittleWork(
      int nodes, int capacity, Conditions network, int load) {
    new Setting(nodes, capacity, network)
        .check(
            scenarios -> scenarios.steady(load, 30),
            overload -> assertOverloadIsHandled(overload, capacity));
  }

  /** With the two cases above, this is every size, network and load of the benchmark's row. */
  @Tag("long")
  @ParameterizedTest
  @CsvSource({
    "12, 200, NEAR, 3",
    "12, 200, LOSSY, 3",
    "12, 200, LOSSY, 10",
    "40, 100, NEAR, 3",
    "40, 100, NEAR, 10",
    "40, 100, LOSSY, 10",
    "400, 200, NEAR, 3",
    "400, 200, LOSSY, 3",
    "400, 200, LOSSY, 10",
    "400, 400, LOSSY, 10"
  })
  void soIsEveryOtherOverload(int nodes, int capacity, Conditions network, int load) {
    anOverloadIsRefusedPromptlyAndWastesLittleWork(nodes, capacity, network, load);
  }

  /** Each origin's share is one audit in two seconds, so it learns of the load very slowly. */
  @Test
  void anOverloadFromTwiceAsManyOriginsAsAuditsASecondIsRefusedToo() {
    anOverloadIsRefusedPromptlyAndWastesLittleWork(400, 200, Conditions.NEAR, 10);
  }

  /** Workers see none of this queue, so the control is coarser, but it must not collapse. */
  @Test
  void anOverloadOfTheNetworkIsRefusedToo() {
    new Setting(12, 100, Conditions.NEAR)
        .check(
            scenarios -> scenarios.networkOverload(3, 15),
            overload -> {
              assertThat(overload.missed()).isLessThan(overload.count(Fate.ON_TIME) / 100);
              assertThat(overload.goodput()).isGreaterThan(0.75 * 100);
            });
  }

  @ParameterizedTest
  @CsvSource({"40, 100, 1", "40, 100, 50", "400, 200, 1", "400, 200, 50"})
  void oneTokensFloodOfCostlyQueriesIsRefusedBeforeOtherTokensAre(
      int nodes, int capacity, int otherTokens) {
    new Setting(nodes, capacity, Conditions.LOSSY)
        .check(
            scenarios -> scenarios.besideFlood(otherTokens),
            others ->
                assertThat(100 * others.count(Fate.ON_TIME))
                    .isGreaterThanOrEqualTo(95L * others.audits().size()));
  }

  @Test
  void aMemberThatLiesAboutItsOwnLoadAndTheHubsGetsAlmostNothingRefused() {
    new Setting(400, 200, Conditions.NEAR)
        .check(
            LoadScenarios::besideLiar,
            all ->
                assertThat(100 * all.count(Fate.ON_TIME))
                    .isGreaterThanOrEqualTo(99L * all.audits().size()));
  }

  @Test
  void aQueryThatOnlyWaitsForItselfIsLeftToItsVerdict() {
    new Setting(12, 5, Conditions.NEAR)
        .check(LoadScenarios::largestAlone, alone -> assertThat(alone.count(Fate.LATE)).isOne());
  }

  @ParameterizedTest
  @CsvSource({"100", "50"})
  void ofASurgeSomeAreAnsweredAndNoneEndsWithDeadline(int capacity) {
    new Setting(12, capacity, Conditions.NEAR)
        .check(
            LoadScenarios::surge,
            surge ->
                assertThat(surge.audits())
                    .extracting(audit -> audit.fate)
                    .contains(Fate.ON_TIME, Fate.WITHDRAWN)
                    .doesNotContain(Fate.LATE));
  }

  private static void assertAllOnTime(Outcome outcome) {
    assertThat(outcome.count(Fate.ON_TIME)).isEqualTo(outcome.audits().size());
  }

  private static void assertOverloadIsHandled(Outcome overload, int capacity) {
    assertThat(overload.missed()).isLessThanOrEqualTo(overload.count(Fate.ON_TIME) / 1000);
    assertThat(overload.slowRefusals()).isLessThan(0.01);
    assertThat(overload.refusalSeconds()).isLessThan(0.5);
    assertThat(overload.goodput()).isGreaterThan(0.9 * capacity);
  }

  private record Setting(int nodes, int capacity, Conditions network) {
    /** Runs the seeds side by side, prints each outcome, and fails with all that fall short. */
    void check(Function<LoadScenarios, Outcome> scenario, Consumer<Outcome> bounds) {
      List<Run> runs =
          SEEDS.parallelStream()
              .map(seed -> new LoadScenarios(seed, nodes, capacity, network))
              .map(scenarios -> new Run(scenarios, scenario.apply(scenarios)))
              .toList();
      runs.forEach(System.out::println);
      assertAll(runs.stream().map(run -> () -> run.check(bounds)));
    }
  }

  private record Run(LoadScenarios scenarios, Outcome outcome) {
    void check(Consumer<Outcome> bounds) {
      assertAll(toString(), () -> bounds.accept(outcome));
    }

    @Override
    public String toString() {
      return scenarios + ": " + outcome;
    }
  }
}
