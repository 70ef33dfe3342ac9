package org.peerlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.simulation.LoadedCluster.Conditions.FAR;
import static org.peerlog.simulation.LoadedCluster.Conditions.LOSSY;
import static org.peerlog.simulation.LoadedCluster.Conditions.NEAR;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.KnownBug;
import org.peerlog.simulation.LoadScenarios.Failover;
import org.peerlog.simulation.LoadScenarios.Outcome;
import org.peerlog.simulation.LoadedAudit.Fate;
import org.peerlog.simulation.LoadedCluster.Conditions;

/**
 * Admission and the engine together, with many origins. All times are virtual. The model is
 * chaotic, and any change to the engine's frames reshuffles it. So no seed is chosen for its
 * result, and each run is held to its bound. A row that misses one is an open bug, and also has a
 * floor that it must keep.
 */
@Tag("long")
class LoadTest {
  private static final LoadRuns INTERNET = new LoadRuns(40, 100, LOSSY, 6);
  private static final LoadRuns CONSORTIUM = new LoadRuns(400, 200, LOSSY, 3);
  static final List<LoadRuns> BOTH_SIZES = List.of(INTERNET, CONSORTIUM);

  private record Compared(Outcome loaded, Outcome baseline) {}

  private record Overloads(Outcome threefold, Outcome tenfold, double peak) {
    double leastGoodput() {
      return Math.min(threefold.goodput(), tenfold.goodput());
    }
  }

  @ParameterizedTest
  @FieldSource("BOTH_SIZES")
  void nothingIsRefusedFromColdOnALossyNetwork(LoadRuns runs) {
    assertAllOnTime(runs.together(LoadScenarios::fromCold));
  }

  @ParameterizedTest
  @FieldSource("BOTH_SIZES")
  void nothingIsRefusedJustAfterTheNetworkHasBecomeSlowAndLossy(LoadRuns runs) {
    assertAllOnTime(runs.together(LoadScenarios::afterNetworkChange));
  }

  @ParameterizedTest
  @FieldSource("BOTH_SIZES")
  void nothingIsRefusedSoonAfterEveryNodeHasRestarted(LoadRuns runs) {
    Outcome restarts = runs.together(LoadScenarios::afterRestart);
    assertThat(restarts.count(Fate.LATE)).isZero();
    assertAllOnTime(restarts.since(15));
  }

  @ParameterizedTest
  @FieldSource("BOTH_SIZES")
  void nothingIsRefusedBecauseTheBusiestNodePauses(LoadRuns runs) {
    assertAllOnTime(runs.together(LoadScenarios::aroundPause));
  }

  @Test
  void nothingIsRefusedBesideALargeAuditAtAnOriginWithOneCore() {
    assertAllOnTime(INTERNET.together(LoadScenarios::besideLargeAudits));
  }

  @Test
  void nothingIsRefusedBesideHugeAuditsThatAllowManyMinutes() {
    assertAllOnTime(INTERNET.together(LoadScenarios::besidePatientAudits));
  }

  @Test
  void noAuditStarvesBesideHugeAuditsThatAllowManyMinutes() {
    assertAllOnTime(new LoadScenarios(52043, 40, 100, LOSSY).besidePatientAudits());
  }

  @Test
  void nothingIsRefusedSoonAfterAnOverload() {
    assertAllOnTime(INTERNET.together(LoadScenarios::afterOverload));
  }

  /** The busiest origin's token then asks a tenth of all audits, and must not be held back. */
  @Test
  void nothingIsRefusedWhenAllOfAnOriginsAuditorsShareAToken() {
    assertAllOnTime(INTERNET.together(on -> on.steadyWithSharedTokens(0.5, 15)));
  }

  @Test
  void anOriginSuspectsAStoppedNodeWithoutWaitingForItsQueryToStall() {
    int suspicions = 0; // How many origins need that node is a matter of chance.
    for (Failover failover : new LoadRuns(40, 100, FAR, 8).each(on -> on.failover(0.4, true))) {
      assertAllOnTime(failover.all());
      assertThat(failover.probes().secondsToSuspect).isNotEmpty();
      assertThat(failover.secondsToSuspect(0.9)).isLessThan(0.6);
      suspicions += failover.probes().secondsToSuspect.size();
    }
    assertThat(suspicions).isGreaterThan(40);
  }

  @Test
  void aMemberThatLiesAboutItsOwnLoadAndTheHubsGetsAlmostNothingRefused() {
    assertThat(new LoadRuns(400, 200, NEAR, 4).each(LoadScenarios::besideLiar))
        .allMatch(run -> run.shareOnTime() >= 0.99);
  }

  @ParameterizedTest
  @CsvSource({"500, 1, 5", "300, 0.8, 10"})
  void aBurstThatFitsIsServed(int capacity, double share, int withinSeconds) {
    checkBurstIsServed(new LoadRuns(12, capacity, NEAR, 8), share, withinSeconds);
  }

  @Test
  void aBurstThatFitsTheConsortiumIsServed() {
    checkBurstIsServed(new LoadRuns(400, 300, NEAR, 8).onTuningSeeds(), 0.95, 10);
  }

  private static void checkBurstIsServed(LoadRuns runs, double share, int withinSeconds) {
    List<Outcome> each = runs.each(on -> on.burst(2000, 0.2));
    Outcome bursts = Outcome.of(each);
    assertThat(bursts.missed()).isZero();
    assertThat(each).allMatch(burst -> burst.shareOnTime() >= share);
    assertThat(bursts.seconds(1)).isLessThanOrEqualTo(withinSeconds);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 400})
  @KnownBug(id = "B1111", cause = "On some graphs, up to a dozen audits are refused.")
  void aBurstThatJustFitsIsServedWhole(int nodes) {
    var runs = new LoadRuns(nodes, 300, NEAR, 8);
    checkBurstIsServed(nodes == 400 ? runs.onTuningSeeds() : runs, 1, 10);
  }

  /** The cluster itself fails if any reply comes over a second late. */
  @ParameterizedTest
  @ValueSource(ints = {50, 100})
  void theExcessOfABurstIsRefusedPromptly(int capacity) {
    checkExcessIsRefusedPromptly(new LoadRuns(12, capacity, NEAR, 8));
  }

  @Test
  void theExcessOfABurstAtFortyNodesIsRefusedPromptly() {
    checkExcessIsRefusedPromptly(new LoadRuns(40, 100, NEAR, 8).onTuningSeeds());
  }

  @Test
  @KnownBug(id = "B645", cause = "On some graphs, most origins book with nodes that are no hubs.")
  void burstsAtFortyNodesFareAsWellOnUntunedSeeds() {
    checkExcessIsRefusedPromptly(new LoadRuns(40, 100, NEAR, 2));
  }

  private static void checkExcessIsRefusedPromptly(LoadRuns runs) {
    List<Outcome> bursts = runs.each(on -> on.burst(2000, 0.2));
    bursts.forEach(LoadTest::assertFewAreMissed);
    assertThat(Outcome.of(bursts).count(Fate.LATE)).isZero();
  }

  @Test
  void ofABurstThatCannotFitTheConsortiumFewAreAdmittedInVainAndNoneEndsWithDeadline() {
    Outcome bursts = new LoadRuns(400, 50, NEAR, 8).together(on -> on.burst(2000, 0.2));
    assertThat(bursts.count(Fate.LATE)).isZero();
    assertThat(bursts.missed()).isLessThan(bursts.audits().size() / 20);
  }

  @Test
  @KnownBug(id = "B3721", cause = "On some graphs, up to three audits end late.")
  void norDoesAnyEndWithDeadlineOnAnotherGraph() {
    Outcome burst = new LoadRuns(400, 50, NEAR, 1, 52_010).together(on -> on.burst(2000, 0.2));
    assertThat(burst.count(Fate.LATE)).isZero();
  }

  @Test
  @KnownBug(
      id = "B118",
      cause = "The hub can't answer 400 origins in time, and those with a lone query go on.")
  void theExcessOfABurstIsRefusedPromptlyIfEachOriginHasOnlyAFew() {
    assertFewAreMissed(new LoadRuns(400, 50, NEAR, 2).together(on -> on.burst(2000, 0.2)));
  }

  /** With 400 origins, each asks once in two seconds, so it learns of the load very slowly. */
  @ParameterizedTest
  @CsvSource({"12, 200, NEAR, 3", "400, 200, NEAR, 1", "400, 400, LOSSY, 1"})
  void anOverloadIsRefusedPromptlyAndWastesLittleWork(
      int nodes, int capacity, Conditions network, int seeds) {
    assertThat(overloads(new LoadRuns(nodes, capacity, network, seeds)))
        .allMatch(run -> run.leastGoodput() > 0.9 * Math.max(run.peak, capacity));
  }

  @ParameterizedTest
  @CsvSource({"12, 200, LOSSY", "40, 100, NEAR", "40, 100, LOSSY"})
  @KnownBug(id = "B1110", cause = "On some graphs, goodput is just under nine tenths of the peak.")
  void anOverloadWastesLittleWorkOnEveryGraph(int nodes, int capacity, Conditions network) {
    anOverloadIsRefusedPromptlyAndWastesLittleWork(nodes, capacity, network, 4);
  }

  @ParameterizedTest
  @CsvSource({"12, 200, LOSSY, 4", "40, 100, NEAR, 4", "40, 100, LOSSY, 4", "400, 200, LOSSY, 2"})
  void anOverloadIsRefusedPromptlyAndWastesLittleWorkOnAverage(
      int nodes, int capacity, Conditions network, int seeds) {
    List<Overloads> runs = overloads(new LoadRuns(nodes, capacity, network, seeds));
    // The capacity is measured on a near network. On a far one, some graphs cost their hub more.
    for (Overloads run : runs) {
      assertThat(run.leastGoodput())
          .isGreaterThan(0.85 * Math.max(run.peak, (network == NEAR ? 1 : 0.85) * capacity));
    }
    double peak =
        runs.stream().mapToDouble(run -> Math.max(capacity, run.peak)).average().orElseThrow();
    List<Outcome> threefold = runs.stream().map(Overloads::threefold).toList();
    List<Outcome> tenfold = runs.stream().map(Overloads::tenfold).toList();
    assertThat(meanGoodput(threefold)).isGreaterThan(0.9 * peak);
    // The next test holds that one row to the full bound.
    boolean fallsShort = nodes == 400 && capacity == 200 && network == LOSSY;
    assertThat(meanGoodput(tenfold)).isGreaterThan(0.9 * (fallsShort ? 0.95 * capacity : peak));
  }

  @Test
  @KnownBug(id = "B1110", cause = "The hub never rests, but on one graph its audits cost it more.")
  void eachOverloadOfTheConsortiumWithLossKeepsMostOfTheCapacityOfANearNetwork() {
    assertThat(new LoadRuns(400, 200, LOSSY, 2).each(on -> on.steady(10, 30)))
        .allMatch(overload -> overload.goodput() > 0.9 * 200);
  }

  private static List<Overloads> overloads(LoadRuns cluster) {
    List<Overloads> runs =
        cluster.each(
            on -> new Overloads(on.steady(3, 30), on.steady(10, 30), on.steady(1.5, 30).goodput()));
    runs.forEach(run -> assertRefusedPromptly(List.of(run.threefold, run.tenfold)));
    return runs;
  }

  /** Workers see none of this queue. */
  @ParameterizedTest
  @CsvSource({"3, 0.9", "10, 0.75"})
  void anOverloadOfTheNetworkIsRefusedPromptlyAndWastesLittleWork(int load, double share) {
    List<Outcome> overloads =
        new LoadRuns(12, 100, NEAR, 6).each(on -> on.networkOverload(load, 30));
    assertRefusedPromptly(overloads);
    assertThat(overloads).allMatch(overload -> overload.goodput() > share * 100);
    assertThat(meanGoodput(overloads)).isGreaterThan(0.9 * 100);
  }

  @Test
  @KnownBug(id = "B1110", cause = "On one graph, goodput is just under nine tenths of the link's.")
  void aTenfoldOverloadOfTheNetworkWastesLittleWorkOnEveryGraph() {
    anOverloadOfTheNetworkIsRefusedPromptlyAndWastesLittleWork(10, 0.9);
  }

  @Test
  void anOverloadOfOneSmallOriginMakesNoAdmittedQueryLate() {
    INTERNET.each(LoadScenarios::smallOriginOverloaded).forEach(LoadTest::assertFewAreMissed);
  }

  @Test
  @KnownBug(
      id = "B118",
      cause = "Slow nodes all have short queues, and a chain of sixty calls waits in each.")
  void anOverloadOfNewJvmsMakesNoAdmittedQueryLate() {
    assertFewAreMissed(new LoadRuns(100, 300, LOSSY, 1).together(on -> on.overloadFromCold(0.5)));
  }

  @Test
  void aTenfoldOverloadOfSmallAuditsLeavesHalfOfTheGoodputIfRefusalsAreCheap() {
    checkHalfOfTheGoodputIsLeft(/* requestMicros= */ 40);
  }

  /** A real node's event loop takes 170 µs to read a query and then refuse it. */
  @Test
  @KnownBug(id = "B119", cause = "Refusals take the core that the admitted audits need.")
  void aTenfoldOverloadOfSmallAuditsLeavesHalfOfTheGoodputIfRefusalsAreCostly() {
    checkHalfOfTheGoodputIsLeft(/* requestMicros= */ 170);
  }

  private static void checkHalfOfTheGoodputIsLeft(long requestMicros) {
    var runs = new LoadRuns(2, 800, NEAR, 2);
    assertThat(meanGoodput(runs.each(on -> on.steadyWithRequestCost(10, 5, requestMicros))))
        .isGreaterThan(
            0.5 * meanGoodput(runs.each(on -> on.steadyWithRequestCost(1, 5, requestMicros))));
  }

  @ParameterizedTest
  @FieldSource("BOTH_SIZES")
  void oneTokensFloodOfCostlyQueriesIsRefusedBeforeOtherTokensAre(LoadRuns runs) {
    assertThat(runs.each(on -> on.besideFlood(1))).allMatch(other -> other.shareOnTime() >= 0.95);
    assertThat(runs.each(on -> on.besideFlood(50)))
        .allMatch(others -> others.shareOnTime() >= 0.95);
  }

  @Test
  @KnownBug(
      id = "B118",
      cause = "Each round of the flood's frames takes the origin's one core in one piece.")
  void aFloodSlowsAnotherTokenOnlyALittle() {
    List<Compared> runs =
        new LoadRuns(400, 200, LOSSY, 1)
            .each(on -> new Compared(on.bystander(true), on.bystander(false)));
    assertThat(runs).allMatch(run -> run.loaded.seconds(0.99) < run.baseline.seconds(0.99) + 0.3);
  }

  @Test
  void aFloodGetsNothingRefusedAtOtherOrigins() {
    assertAllOnTime(INTERNET.together(on -> on.elsewhereBesideFlood(1)));
  }

  @Test
  void aFloodWithANewNameForEachQueryMakesNoAdmittedQueryLateElsewhere() {
    INTERNET.each(on -> on.elsewhereBesideFlood(1_000_000)).forEach(LoadTest::assertFewAreMissed);
  }

  @Test
  void aFloodWithANewNameForEachQueryGetsNothingRefusedElsewhere() {
    assertAllOnTime(
        new LoadRuns(40, 100, LOSSY, 3).together(on -> on.elsewhereBesideFlood(1_000_000)));
  }

  @Test
  void aQueryThatOnlyWaitsForItselfIsLeftToItsVerdict() {
    assertThat(new LoadRuns(12, 5, NEAR, 4).together(LoadScenarios::largestAlone).audits())
        .allMatch(audit -> audit.fate == Fate.LATE);
  }

  @ParameterizedTest
  @CsvSource({"12, 50", "12, 100", "40, 100"})
  void ofEachSurgeOfHugeAuditsSomeAreAnsweredAndNoneEndsWithDeadline(int nodes, int capacity) {
    List<Outcome> each = new LoadRuns(nodes, capacity, NEAR, 8).each(LoadScenarios::surge);
    assertThat(each).allMatch(surge -> surge.count(Fate.ON_TIME) > 0);
    Outcome surges = Outcome.of(each);
    assertThat(surges.count(Fate.LATE)).isZero();
    assertThat(surges.missed()).isLessThan(surges.audits().size() / 3);
  }

  @Test
  @KnownBug(
      id = "B118",
      cause = "Each node spares its oldest four, and none knows how large they will be.")
  void theExcessOfASurgeOfHugeAuditsIsRefusedPromptly() {
    assertFewAreMissed(new LoadRuns(12, 100, NEAR, 2).together(LoadScenarios::surge));
  }

  private static void assertAllOnTime(Outcome outcome) {
    assertThat(outcome.count(Fate.ON_TIME)).isEqualTo(outcome.audits().size());
  }

  private static void assertFewAreMissed(Outcome overload) {
    assertThat(overload.count(Fate.ON_TIME)).isPositive();
    assertThat(overload.missed()).isLessThanOrEqualTo(overload.count(Fate.ON_TIME) / 1000);
  }

  private static void assertRefusedPromptly(List<Outcome> overloads) {
    for (Outcome overload : overloads) {
      assertFewAreMissed(overload);
      assertThat(overload.slowRefusals()).isLessThan(0.01);
      assertThat(overload.refusalSeconds()).isLessThan(0.5);
    }
  }

  private static double meanGoodput(List<Outcome> runs) {
    return runs.stream().mapToDouble(Outcome::goodput).average().orElseThrow();
  }
}
