package org.peerlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.simulation.LoadScenarios.Outcome;
import org.peerlog.simulation.LoadedAudit.Fate;
import org.peerlog.simulation.LoadedCluster.Conditions;

/** Admission and the engine together, with many origins. All times are virtual. */
class LoadTest {
  private static final long SEED = 7;

  private final LoadScenarios internet = new LoadScenarios(SEED, 40, 100, Conditions.LOSSY);

  @Test
  void nothingIsRefusedFromColdOnALossyNetwork() {
    assertAllOnTime(internet.fromCold());
  }

  @Test
  void nothingIsRefusedJustAfterTheNetworkHasBecomeSlowAndLossy() {
    assertAllOnTime(internet.afterNetworkChange());
  }

  @Test
  void nothingIsRefusedSoonAfterEveryNodeHasRestarted() {
    assertAllOnTime(internet.fifteenSecondsAfterRestart());
  }

  @Test
  void nothingIsRefusedBecauseTheBusiestNodePauses() {
    assertAllOnTime(internet.aroundPause());
  }

  @Test
  void nothingIsRefusedBesideALargeAuditAtAnOriginWithOneCore() {
    assertAllOnTime(internet.besideLargeAudits());
  }

  @Test
  void nothingIsRefusedSoonAfterAnOverload() {
    assertAllOnTime(internet.afterOverload());
  }

  @ParameterizedTest
  @CsvSource({"400", "12"})
  void aBurstThatFitsIsServed(int nodes) {
    Outcome burst = new LoadScenarios(SEED, nodes, 300, Conditions.NEAR).burst(2000, 0.2);
    assertThat(burst.count(Fate.ON_TIME)).as("%s", burst).isGreaterThanOrEqualTo(1900);
    assertThat(burst.count(Fate.LATE)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"12, 200, NEAR, 10", "40, 100, LOSSY, 3"})
  void anOverloadIsRefusedPromptlyAndWastesLittleWork(
      int nodes, int capacity, Conditions network, int load) {
    Outcome overload = new LoadScenarios(SEED, nodes, capacity, network).steady(load, 20);
    long served = overload.count(Fate.ON_TIME);
    assertThat(overload.missed()).as("%s", overload).isLessThanOrEqualTo(served / 1000);
    assertThat(overload.slowRefusals()).as("%s", overload).isLessThan(0.01);
    assertThat(overload.refusalSeconds()).as("%s", overload).isLessThan(0.5);
    assertThat(overload.goodput()).as("%s", overload).isGreaterThan(0.9 * capacity);
  }

  /** Each origin's share is one audit in two seconds, so it learns of the load very slowly. */
  @Test
  void anOverloadFromTwiceAsManyOriginsAsAuditsASecondIsRefusedToo() {
    Outcome overload = new LoadScenarios(SEED, 400, 200, Conditions.NEAR).steady(10, 20);
    long served = overload.count(Fate.ON_TIME);
    assertThat(overload.count(Fate.LATE)).as("%s", overload).isLessThanOrEqualTo(served / 1000);
    assertThat(overload.count(Fate.WITHDRAWN)).as("%s", overload).isLessThan(served / 100);
    assertThat(overload.slowRefusals()).as("%s", overload).isLessThan(0.05);
    assertThat(overload.refusalSeconds()).as("%s", overload).isLessThan(0.5);
    assertThat(overload.goodput()).as("%s", overload).isGreaterThan(0.75 * 200);
  }

  /** Workers see none of this queue, so the control is coarser, but it must not collapse. */
  @Test
  void anOverloadOfTheNetworkIsRefusedToo() {
    Outcome overload = new LoadScenarios(SEED, 12, 100, Conditions.NEAR).networkOverload(3, 15);
    long served = overload.count(Fate.ON_TIME);
    assertThat(overload.missed()).as("%s", overload).isLessThan(served / 100);
    assertThat(overload.goodput()).as("%s", overload).isGreaterThan(0.75 * 100);
  }

  @ParameterizedTest
  @CsvSource({"1", "50"})
  void oneTokensFloodOfCostlyQueriesIsRefusedBeforeOtherTokensAre(int otherTokens) {
    Outcome others = internet.besideFlood(otherTokens);
    assertThat(others.count(Fate.ON_TIME))
        .as("%s", others)
        .isGreaterThanOrEqualTo(others.audits().size() * 9L / 10);
  }

  @Test
  void aQueryThatOnlyWaitsForItselfIsLeftToItsVerdict() {
    LoadedCluster cluster = LoadedCluster.withCapacity(SEED, 12, 5);
    LoadedAudit audit = cluster.ask(cluster.quietPeer, "all", cluster.mix.largestSubject());
    cluster.finish();
    assertThat(audit.fate).isEqualTo(Fate.LATE);
  }

  @Test
  void aQueryThatASurgeMakesLateIsRefusedAndDoesNotEndWithDeadline() {
    LoadedCluster cluster = LoadedCluster.withCapacity(SEED, 12, 100);
    List<LoadedAudit> audits =
        cluster.offer(
            2000,
            0.05,
            () -> cluster.ask(cluster.mix.anyOrigin(), "all", cluster.mix.largestSubject()));
    cluster.pass(1);
    cluster.finish();
    assertThat(audits)
        .extracting(audit -> audit.fate)
        .contains(Fate.WITHDRAWN)
        .doesNotContain(Fate.LATE);
  }

  private static void assertAllOnTime(Outcome outcome) {
    assertThat(outcome.count(Fate.ON_TIME)).as("%s", outcome).isEqualTo(outcome.audits().size());
  }
}
