package org.peerlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.KnownBug;
import org.peerlog.simulation.LoadScenarios.Outcome;
import org.peerlog.simulation.LoadedAudit.Fate;
import org.peerlog.simulation.LoadedCluster.Conditions;

/**
 * Admission and the engine together, with many origins. All times are virtual. Seeds 111 to 120 are
 * shared out among the cases. The model is chaotic, so a bound that one run may miss by chance is
 * judged as a rate, over those seeds and more from 9201 on. {@code -Dload.seeds=31,32} runs every
 * case on the seeds that it names.
 */
@Tag("long")
class LoadTest {
  private static final Setting INTERNET = new Setting(40, 100, Conditions.LOSSY, 111, 112);
  private static final Setting CONSORTIUM = new Setting(400, 200, Conditions.LOSSY, 113, 114);

  @Test
  void nothingIsRefusedFromColdOnALossyNetwork() {
    INTERNET.on(111).check(LoadScenarios::fromCold, LoadTest::assertAllOnTime);
  }

  @Test
  void nothingIsRefusedJustAfterTheNetworkHasBecomeSlowAndLossy() {
    INTERNET.check(LoadScenarios::afterNetworkChange, LoadTest::assertAllOnTime);
  }

  @Test
  void nothingIsRefusedSoonAfterEveryNodeHasRestarted() {
    INTERNET.on(111).check(LoadScenarios::afterRestart, LoadTest::assertRestartIsHandled);
  }

  @Test
  @Tag("long")
  @KnownBug(
      id = "B118",
      cause = "Slow nodes all have short queues, and a chain of sixty calls waits in each.")
  void anOverloadOfNewJvmsMakesNoAdmittedQueryLate() {
    new Setting(100, 300, Conditions.LOSSY, 1, 2)
        .check(scenarios -> scenarios.overloadFromCold(0.5), LoadTest::assertFewAreMissed);
  }

  @Test
  void nothingIsRefusedBecauseTheBusiestNodePauses() {
    new Setting(40, 100, Conditions.LOSSY, 7, 8, 9, 111, 112)
        .check(LoadScenarios::aroundPause, LoadTest::assertAllOnTime);
  }

  @Test
  void anOriginSuspectsAStoppedNodeWithoutWaitingForItsQueryToStall() {
    int suspicions = 0; // How many origins need that node is a matter of chance.
    for (long seed = 111; seed <= 118; seed++) {
      var failover = new LoadScenarios(seed, 40, 100, Conditions.FAR).failover(0.4, true);
      assertAllOnTime(failover.all());
      assertThat(failover.probes().secondsToSuspect).isNotEmpty();
      assertThat(failover.secondsToSuspect(0.9)).isLessThan(0.6);
      suspicions += failover.probes().secondsToSuspect.size();
    }
    assertThat(suspicions).isGreaterThan(40);
  }

  @Test
  @KnownBug(id = "B122", cause = "A busy origin can no longer pass queries to its other copy.")
  void nothingIsRefusedBesideALargeAuditAtAnOriginWithOneCore() {
    INTERNET.on(112).check(LoadScenarios::besideLargeAudits, LoadTest::assertAllOnTime);
  }

  @Test
  void nothingIsRefusedSoonAfterAnOverload() {
    INTERNET.check(LoadScenarios::afterOverload, LoadTest::assertAllOnTime);
  }

  @Test
  @Tag("long")
  void norInTheWholeConsortiumFromColdOrAfterARestartAPauseOrAChangeInTheNetwork() {
    CONSORTIUM.check(LoadScenarios::fromCold, LoadTest::assertAllOnTime);
    CONSORTIUM
        .on(113)
        .andMore(6)
        .check(LoadScenarios::afterRestart, LoadTest::assertRestartIsHandled);
    CONSORTIUM.check(LoadScenarios::aroundPause, LoadTest::assertAllOnTime);
    CONSORTIUM.check(LoadScenarios::afterNetworkChange, LoadTest::assertAllOnTime);
  }

  @Test
  @KnownBug(id = "B370", cause = "A few audits are refused later than 15 s after the restart.")
  void nothingIsRefusedSoonAfterTheConsortiumHasRestartedOnSeed114() {
    CONSORTIUM.on(114).check(LoadScenarios::afterRestart, LoadTest::assertRestartIsHandled);
  }

  @Test
  void underOneInAHundredIsRefusedSoonAfterTheConsortiumHasRestartedOnSeed114() {
    CONSORTIUM
        .on(114)
        .check(
            LoadScenarios::afterRestart,
            restart -> {
              assertThat(restart.count(Fate.LATE)).isZero();
              assertNearlyAllOnTime(restart.since(15));
            });
  }

  /** The busiest origin's token then asks a tenth of all audits, and must not be held back. */
  @Test
  void nothingIsRefusedWhenAllOfAnOriginsAuditorsShareAToken() {
    INTERNET.check(each -> each.steadyWithSharedTokens(0.5, 15), LoadTest::assertAllOnTime);
  }

  @Test
  void nearlyAllOfABurstThatFitsIsServed() {
    checkShareOfBurstsIsServed(
        new Setting(12, 500, Conditions.NEAR, 115, 116).andMore(8), 0.995, 5);
  }

  @Test
  @KnownBug(
      id = "B118",
      cause = "On about three seeds in eight, up to one audit in fifty is refused.")
  void aBurstThatFitsIsServed() {
    checkBurstIsServed(new Setting(12, 500, Conditions.NEAR, 115, 116), 5);
  }

  private static void checkShareOfBurstsIsServed(Setting setting, double share, int withinSeconds) {
    Outcome bursts = setting.together(scenarios -> scenarios.burst(2000, 0.2));
    assertThat(bursts.missed()).isZero();
    assertThat(shareOnTime(bursts)).isGreaterThanOrEqualTo(share);
    assertThat(bursts.seconds(1)).isLessThanOrEqualTo(withinSeconds);
  }

  private static double shareOnTime(Outcome outcome) {
    return (double) outcome.count(Fate.ON_TIME) / outcome.audits().size();
  }

  private static void checkBurstIsServed(Setting setting, int withinSeconds) {
    setting.check(
        scenarios -> scenarios.burst(2000, 0.2),
        burst -> {
          assertAllOnTime(burst);
          assertThat(burst.seconds(1)).isLessThanOrEqualTo(withinSeconds);
        });
  }

  @ParameterizedTest
  @CsvSource({"400", "12"})
  @Tag("long")
  @KnownBug(
      id = "B118",
      cause = "A large origin's part begins slowly, and it keeps only what that pace backs.")
  void andSoIsOneThatJustFits(int nodes) {
    checkBurstIsServed(new Setting(nodes, 300, Conditions.NEAR, 115, 116), 10);
  }

  @ParameterizedTest
  @CsvSource({"400, 95", "12, 80"})
  void orElseMostOfItAndNoneOfThatIsLate(int nodes, int percent) {
    checkShareOfBurstsIsServed(
        new Setting(nodes, 300, Conditions.NEAR, 115, 116).andMore(6), percent / 100.0, 10);
  }

  @Test
  void mostOfEachBurstThatJustFitsTwelveNodesIsServed() {
    checkMostOfEachBurstIsServed(12, 0.8);
  }

  @Test
  @KnownBug(id = "B118", cause = "On about one seed in four, under 95% is served.")
  void mostOfEachBurstThatJustFitsTheConsortiumIsServed() {
    checkMostOfEachBurstIsServed(400, 0.95);
  }

  private static void checkMostOfEachBurstIsServed(int nodes, double share) {
    for (long seed : new long[] {115, 116}) {
      checkShareOfBurstsIsServed(new Setting(nodes, 300, Conditions.NEAR, seed), share, 10);
    }
  }

  /** A test that is expected to fail holds none of its seeds to anything, so these run apart. */
  @Test
  void theSeedsThatB122DoesNotAffectStillMeetTheirBounds() {
    Stream.<Runnable>of(
            () -> INTERNET.on(112).check(LoadScenarios::fromCold, LoadTest::assertAllOnTime),
            () ->
                INTERNET
                    .on(112)
                    .check(LoadScenarios::afterRestart, LoadTest::assertRestartIsHandled),
            () ->
                INTERNET.on(111).check(LoadScenarios::besideLargeAudits, LoadTest::assertAllOnTime),
            () ->
                INTERNET
                    .on(112)
                    .check(each -> each.elsewhereBesideFlood(1), LoadTest::assertAllOnTime))
        .parallel()
        .forEach(Runnable::run);
  }

  /** With 400 origins, each asks once in two seconds, so it learns of the load very slowly. */
  @ParameterizedTest
  @CsvSource({"12, 200, NEAR, 10, 115", "400, 200, NEAR, 10, 113"})
  void anOverloadIsRefusedPromptlyAndWastesLittleWork(
      int nodes, int capacity, Conditions network, int load, long seed) {
    new Setting(nodes, capacity, network, seed)
        .compare(
            scenarios -> scenarios.steady(load, 30),
            scenarios -> scenarios.steady(1.5, 30),
            (overload, peak) ->
                assertOverloadIsHandled(overload, Math.max(capacity, peak.goodput())));
  }

  /**
   * With the cases above and below, this is every size, network and load of the benchmark's row.
   */
  @Tag("long")
  @ParameterizedTest
  @CsvSource({
    "12, 200, NEAR, 3, 116",
    "12, 200, LOSSY, 10, 118",
    "40, 100, NEAR, 3, 119",
    "40, 100, NEAR, 10, 120",
    "40, 100, NEAR, 10, 114",
    "40, 100, LOSSY, 10, 112",
    "40, 100, LOSSY, 10, 114",
    "400, 200, NEAR, 3, 114",
    "400, 200, LOSSY, 3, 115",
    "400, 400, LOSSY, 10, 113"
  })
  void soIsEveryOtherOverload(int nodes, int capacity, Conditions network, int load, long seed) {
    anOverloadIsRefusedPromptlyAndWastesLittleWork(nodes, capacity, network, load, seed);
  }

  @Test
  @KnownBug(id = "B118", cause = "Goodput is just under nine tenths of the capacity.")
  void andAThreefoldOneOfFortyNodesWithLoss() {
    anOverloadIsRefusedPromptlyAndWastesLittleWork(40, 100, Conditions.LOSSY, 3, 111);
  }

  @Test
  @Tag("long")
  @KnownBug(id = "B118", cause = "None misses, but goodput is just under nine tenths of the peak.")
  void andATenfoldOneOfTheConsortiumOnSeed116() {
    anOverloadIsRefusedPromptlyAndWastesLittleWork(400, 200, Conditions.LOSSY, 10, 116);
  }

  /** That run of forty nodes falls short only in goodput, and is held to all else here. */
  @ParameterizedTest
  @CsvSource({"40, 100, 3, 111"})
  @Tag("long")
  void evenThoseAreRefusedPromptly(int nodes, int capacity, int load, long seed) {
    new Setting(nodes, capacity, Conditions.LOSSY, seed)
        .check(
            scenarios -> scenarios.steady(load, 30),
            overload -> assertOverloadIsHandled(overload, 0.95 * capacity));
  }

  @Test
  @KnownBug(
      id = "B370",
      cause = "Two in a thousand of the admitted miss, all asked in its first seconds.")
  void aTenfoldOverloadOfTheConsortiumIsRefusedPromptlyOnSeed116() {
    evenThoseAreRefusedPromptly(400, 200, 10, 116);
  }

  @Test
  void underOneInAHundredMissesInATenfoldOverloadOfTheConsortiumOnSeed116() {
    CONSORTIUM
        .on(116)
        .check(
            scenarios -> scenarios.steady(10, 30),
            overload -> {
              assertThat(overload.missed()).isLessThan(overload.count(Fate.ON_TIME) / 100);
              assertThat(overload.slowRefusals()).isLessThan(0.01);
              assertThat(overload.refusalSeconds()).isLessThan(0.5);
              assertThat(overload.goodput()).isGreaterThan(0.9 * 0.95 * 200);
            });
  }

  @Test
  @KnownBug(id = "B370", cause = "Goodput is just under nine tenths of the peak.")
  void aThreefoldOverloadOfTwelveNodesWithLossWastesLittleWorkOnSeed117() {
    anOverloadIsRefusedPromptlyAndWastesLittleWork(12, 200, Conditions.LOSSY, 3, 117);
  }

  @Test
  void aThreefoldOverloadOfTwelveNodesWithLossWastesLittleWork() {
    List<Double> shares = new ArrayList<>();
    new Setting(12, 200, Conditions.LOSSY, 117)
        .andMore(4)
        .compare(
            scenarios -> scenarios.steady(3, 30),
            scenarios -> scenarios.steady(1.5, 30),
            (overload, peak) -> {
              assertRefusedPromptly(overload);
              shares.add(overload.goodput() / Math.max(200, peak.goodput()));
            });
    assertThat(shares)
        .as("goodput, as shares of the peak")
        .filteredOn(share -> share <= 0.9)
        .hasSizeLessThan(2)
        .allMatch(share -> share > 0.85);
  }

  @ParameterizedTest
  @CsvSource({"LOSSY, 111", "LOSSY, 126"})
  @Tag("long")
  void alsoATenfoldOneOfFortyNodes(Conditions network, long seed) {
    anOverloadIsRefusedPromptlyAndWastesLittleWork(40, 100, network, 10, seed);
  }

  /** A real node's event loop took 170 µs for each request of such an overload. */
  @Test
  @Tag("long")
  @KnownBug(id = "B119", cause = "Refusals take the core that the admitted audits need.")
  void aTenfoldOverloadOfSmallAuditsLeavesHalfOfTheGoodput() {
    checkHalfOfTheGoodputIsLeft(/* requestMicros= */ 170);
  }

  @Test
  @Tag("long")
  void asItDoesIfARefusalCostsLittleBesideAnAudit() {
    checkHalfOfTheGoodputIsLeft(/* requestMicros= */ 40);
  }

  private static void checkHalfOfTheGoodputIsLeft(long requestMicros) {
    new Setting(2, 800, Conditions.NEAR, 119)
        .compare(
            scenarios -> scenarios.steadyWithRequestCost(10, 5, requestMicros),
            scenarios -> scenarios.steadyWithRequestCost(1, 5, requestMicros),
            (overload, peak) -> assertThat(overload.goodput()).isGreaterThan(0.5 * peak.goodput()));
  }

  /** Workers see none of this queue, so the control is coarser, but it must not collapse. */
  @Test
  void anOverloadOfTheNetworkIsRefusedToo() {
    new Setting(12, 100, Conditions.NEAR, 117, 118)
        .check(
            scenarios -> scenarios.networkOverload(3, 15),
            overload -> {
              assertThat(overload.missed()).isLessThan(overload.count(Fate.ON_TIME) / 100);
              assertThat(overload.goodput()).isGreaterThan(0.75 * 100);
            });
  }

  @ParameterizedTest
  @CsvSource({"3", "10"})
  @Tag("long")
  void anOverloadOfTheNetworkIsRefusedPromptly(int load) {
    new Setting(12, 100, Conditions.NEAR, 117, 118)
        .check(scenarios -> scenarios.networkOverload(load, 30), LoadTest::assertRefusedPromptly);
  }

  @ParameterizedTest
  @CsvSource({"3", "10"})
  @KnownBug(id = "B370", cause = "Goodput is about four fifths of what the links could carry.")
  void anOverloadOfTheNetworkWastesAsLittleAsAnyOther(int load) {
    new Setting(12, 100, Conditions.NEAR, 117, 118)
        .check(
            scenarios -> scenarios.networkOverload(load, 30),
            overload -> assertOverloadIsHandled(overload, 100));
  }

  @Test
  void soIsAnOverloadOfOneSmallOrigin() {
    INTERNET.check(LoadScenarios::smallOriginOverloaded, LoadTest::assertFewAreMissed);
  }

  @ParameterizedTest
  @CsvSource({"40, 100, 1", "40, 100, 50", "400, 200, 1"})
  void oneTokensFloodOfCostlyQueriesIsRefusedBeforeOtherTokensAre(
      int nodes, int capacity, int otherTokens) {
    new Setting(nodes, capacity, Conditions.LOSSY, 113, 114)
        .check(
            scenarios -> scenarios.besideFlood(otherTokens),
            others -> assertThat(shareOnTime(others)).isGreaterThanOrEqualTo(0.95));
  }

  @Test
  @KnownBug(id = "B118", cause = "On about one seed in six, under 95% is served.")
  void fiftyTokensBesideAFloodAreServedOnEachSeed() {
    oneTokensFloodOfCostlyQueriesIsRefusedBeforeOtherTokensAre(400, 200, 50);
  }

  @Test
  void fiftyTokensBesideAFloodAreServedOverManySeeds() {
    assertThat(shareOnTime(CONSORTIUM.andMore(6).together(each -> each.besideFlood(50))))
        .isGreaterThanOrEqualTo(0.95);
  }

  @Test
  @Tag("long")
  @KnownBug(
      id = "B118",
      cause = "Each round of the flood's frames takes the origin's one core in one piece.")
  void andSlowsThemOnlyALittle() {
    new Setting(400, 200, Conditions.LOSSY, 112, 113, 114)
        .compare(
            scenarios -> scenarios.bystander(true),
            scenarios -> scenarios.bystander(false),
            (flooded, alone) ->
                assertThat(flooded.seconds(0.99)).isLessThan(alone.seconds(0.99) + 0.3));
  }

  @Test
  @KnownBug(id = "B122", cause = "A busy origin can no longer pass queries to its other copy.")
  void andNothingIsRefusedAtOtherOrigins() {
    INTERNET.on(111).check(each -> each.elsewhereBesideFlood(1), LoadTest::assertAllOnTime);
  }

  @Test
  void aFloodWithANewNameForEachQueryMakesNoAdmittedQueryLateElsewhere() {
    INTERNET.check(each -> each.elsewhereBesideFlood(1_000_000), LoadTest::assertFewAreMissed);
  }

  @Test
  @Tag("long")
  void evenOnASeedThatWasNotUsedInTuning() {
    new Setting(40, 100, Conditions.LOSSY, 9016)
        .check(each -> each.elsewhereBesideFlood(1_000_000), LoadTest::assertFewAreMissed);
  }

  @Test
  @Tag("long")
  @KnownBug(
      id = "B118",
      cause = "Each name has a window of its own, and no lane is charged for receiving frames.")
  void andGetsNothingRefusedThere() {
    INTERNET.check(each -> each.elsewhereBesideFlood(1_000_000), LoadTest::assertAllOnTime);
  }

  @Test
  void aMemberThatLiesAboutItsOwnLoadAndTheHubsGetsAlmostNothingRefused() {
    new Setting(400, 200, Conditions.NEAR, 115, 116)
        .check(LoadScenarios::besideLiar, LoadTest::assertNearlyAllOnTime);
  }

  @Test
  void aQueryThatOnlyWaitsForItselfIsLeftToItsVerdict() {
    new Setting(12, 5, Conditions.NEAR, 117, 118)
        .check(LoadScenarios::largestAlone, alone -> assertThat(alone.count(Fate.LATE)).isOne());
  }

  @Test
  void ofASurgeSomeAreAnsweredAndNoneEndsWithDeadline() {
    checkSomeOfASurgeAreAnswered(100);
  }

  @Test
  @KnownBug(id = "B370", cause = "So many share the workers that none finishes.")
  void ofASurgeAtSlowNodesSomeAreAnswered() {
    checkSomeOfASurgeAreAnswered(50);
  }

  @Test
  void ofASurgeAtSlowNodesNoneEndsWithDeadline() {
    new Setting(12, 50, Conditions.NEAR, 117, 118)
        .check(LoadScenarios::surge, surge -> assertThat(surge.count(Fate.LATE)).isZero());
  }

  private static void checkSomeOfASurgeAreAnswered(int capacity) {
    new Setting(12, capacity, Conditions.NEAR, 117, 118)
        .check(
            LoadScenarios::surge,
            surge ->
                assertThat(surge.audits())
                    .extracting(audit -> audit.fate)
                    .contains(Fate.ON_TIME, Fate.WITHDRAWN)
                    .doesNotContain(Fate.LATE));
  }

  @Test
  @Tag("long")
  @KnownBug(
      id = "B118",
      cause = "Each origin has only a few, and none has ended by the time that it must decide.")
  void andTheRestAreRefusedPromptly() {
    new Setting(12, 100, Conditions.NEAR, 117, 118)
        .check(LoadScenarios::surge, LoadTest::assertFewAreMissed);
  }

  @ParameterizedTest
  @CsvSource({"12, 50", "12, 100"})
  void theExcessOfABurstOfOrdinaryAuditsIsRefusedPromptly(int nodes, int capacity) {
    new Setting(nodes, capacity, Conditions.NEAR, 115)
        .check(scenarios -> scenarios.burst(2000, 0.2), LoadTest::assertFewAreMissed);
  }

  @Test
  @Tag("long")
  @KnownBug(
      id = "B118",
      cause = "An origin sees only its own part of a burst, which may be too little to judge by.")
  void evenIfEachOriginHasOnlyAFewOfThem() {
    theExcessOfABurstOfOrdinaryAuditsIsRefusedPromptly(400, 50);
  }

  /** The cluster itself fails if any reply comes over a second late. */
  @Test
  @Tag("long")
  void aBurstThatCannotFitGetsEveryReplyWithinASecondOfTheDeadline() {
    checkBurstIsAnsweredInTime(115);
  }

  @Test
  @Tag("long")
  void andSoDoesThatOfSeed117() {
    checkBurstIsAnsweredInTime(117);
  }

  private static void checkBurstIsAnsweredInTime(long seed) {
    new Setting(400, 50, Conditions.NEAR, seed)
        .check(
            scenarios -> scenarios.burst(2000, 0.2),
            burst -> assertThat(burst.count(Fate.LATE)).isZero());
  }

  @Test
  @Tag("long")
  void andEveryRefusalToo() {
    new Setting(400, 50, Conditions.NEAR, 115, 117)
        .check(
            scenarios -> scenarios.burst(2000, 0.2),
            burst ->
                assertThat(
                        burst.audits().stream()
                            .mapToDouble(LoadedAudit::seconds)
                            .max()
                            .orElseThrow())
                    .isLessThanOrEqualTo(LoadedCluster.DEADLINE.toSeconds() + 1.0));
  }

  @Test
  @Tag("long")
  @KnownBug(id = "B118", cause = "The liar gets just over one audit in a hundred refused.")
  void aMemberThatLiesGetsAlmostNothingRefusedOnSeed112() {
    new Setting(400, 200, Conditions.NEAR, 112)
        .check(LoadScenarios::besideLiar, LoadTest::assertNearlyAllOnTime);
  }

  @Test
  @Tag("long")
  void anOverloadOfOneSmallOriginIsRefusedPromptlyOnSeed214() {
    new Setting(40, 100, Conditions.LOSSY, 214)
        .check(LoadScenarios::smallOriginOverloaded, LoadTest::assertFewAreMissed);
  }

  static void assertAllOnTime(Outcome outcome) {
    assertThat(outcome.count(Fate.ON_TIME)).isEqualTo(outcome.audits().size());
  }

  private static void assertNearlyAllOnTime(Outcome outcome) {
    assertThat(100 * outcome.count(Fate.ON_TIME))
        .isGreaterThanOrEqualTo(99L * outcome.audits().size());
  }

  static void assertRestartIsHandled(Outcome restart) {
    assertThat(restart.count(Fate.LATE)).isZero();
    assertAllOnTime(restart.since(15));
  }

  private static void assertFewAreMissed(Outcome overload) {
    assertThat(overload.missed()).isLessThanOrEqualTo(overload.count(Fate.ON_TIME) / 1000);
  }

  static void assertOverloadIsHandled(Outcome overload, double peak) {
    assertRefusedPromptly(overload);
    assertThat(overload.goodput()).isGreaterThan(0.9 * peak);
  }

  private static void assertRefusedPromptly(Outcome overload) {
    assertFewAreMissed(overload);
    assertThat(overload.slowRefusals()).isLessThan(0.01);
    assertThat(overload.refusalSeconds()).isLessThan(0.5);
  }

  private record Setting(int nodes, int capacity, Conditions network, long... usualSeeds) {
    Setting on(long seed) {
      return new Setting(nodes, capacity, network, seed);
    }

    Setting andMore(int seeds) {
      long[] all =
          LongStream.concat(LongStream.of(usualSeeds), LongStream.range(9201, 9201L + seeds))
              .toArray();
      return new Setting(nodes, capacity, network, all);
    }

    /** The audits of all the seeds. */
    Outcome together(Function<LoadScenarios, Outcome> scenario) {
      List<LoadedAudit> audits = new ArrayList<>();
      check(scenario, outcome -> audits.addAll(outcome.audits()));
      return new Outcome(audits);
    }

    /** Runs the seeds side by side, prints each outcome, and fails with all that fall short. */
    void check(Function<LoadScenarios, Outcome> scenario, Consumer<Outcome> bounds) {
      check(List.of(scenario), outcomes -> bounds.accept(outcomes.getFirst()));
    }

    void compare(
        Function<LoadScenarios, Outcome> scenario,
        Function<LoadScenarios, Outcome> baseline,
        BiConsumer<Outcome, Outcome> bounds) {
      check(List.of(scenario, baseline), both -> bounds.accept(both.getFirst(), both.getLast()));
    }

    private void check(
        List<Function<LoadScenarios, Outcome>> scenarios, Consumer<List<Outcome>> bounds) {
      List<Run> runs =
          seeds()
              .parallel()
              .mapToObj(seed -> new LoadScenarios(seed, nodes, capacity, network))
              .map(on -> new Run(on, scenarios.parallelStream().map(s -> s.apply(on)).toList()))
              .toList();
      runs.forEach(System.out::println);
      assertAll(
          runs.stream()
              .map(run -> () -> assertAll(run.toString(), () -> bounds.accept(run.outcomes))));
    }

    private LongStream seeds() {
      return System.getProperty("load.seeds") instanceof String named
          ? Stream.of(named.split(",", -1)).mapToLong(Long::parseLong)
          : LongStream.of(usualSeeds);
    }
  }

  private record Run(LoadScenarios scenarios, List<Outcome> outcomes) {
    @Override
    public String toString() {
      return scenarios + ": " + outcomes;
    }
  }
}
