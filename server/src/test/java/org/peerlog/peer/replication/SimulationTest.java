package org.peerlog.peer.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.peerlog.peer.replication.MovesSimulation.Owner;
import org.peerlog.peer.replication.MovesSimulation.Trouble;

/**
 * {@code -Dseed=N} replays one seed. {@code -Dfirst=N -Dseeds=M} chooses those of the long run and
 * of the other searches.
 */
class SimulationTest {
  @Test
  void nothingAcknowledgedOrReadIsEverLostOrChanged() {
    Long seed = Long.getLong("seed");
    if (seed != null) {
      run(seed);
    } else {
      int seeds = 2000;
      assertThat(runAll(0, seeds)).as("writes acknowledged").isGreaterThan(5L * seeds);
    }
  }

  @Test
  @Tag("long")
  void norOverManyMoreSeeds() {
    long seeds = Long.getLong("seeds", 50_000);
    assertThat(runAll(Long.getLong("first", 2000), seeds))
        .as("writes acknowledged")
        .isGreaterThan(5 * seeds);
  }

  @Test
  @Tag("long")
  void aWriteInPartsIsOnEachDiskWholeOrNotAtAll() {
    assertThat(runEach(2000, seed -> new Simulation(seed).withLargeWrites().run()))
        .as("writes in parts acknowledged")
        .isGreaterThan(2 * 2000);
  }

  @Test
  @Tag("long")
  void aWriteInPartsSurvivesFaultsAimedAtItsLastMessages() {
    for (int turns : new int[] {4, 8}) {
      assertThat(
              runEach(
                  1000, seed -> new Simulation(seed).withLargeWrites().runEpisodesLongerBy(turns)))
          .as("writes in parts acknowledged")
          .isGreaterThan(1000);
    }
  }

  @Test
  @Tag("long")
  void twoHistoriesAreNeverSettledByLosingAWrite() {
    int seeds = 2000;
    long conflicts = runEach(seeds, seed -> new LostDisksSimulation(seed).run());
    assertThat(conflicts).as("meetings of two acknowledged histories").isGreaterThan(seeds);
  }

  @Test
  @Tag("long")
  void norIfAFaultStrikesWhileAVersionIsBeingShown() {
    assertThat(runEach(1000, seed -> new Simulation(seed).runLongerEpisodes())).isGreaterThan(1000);
  }

  @Test
  @Tag("long")
  void norIfItStrikesJustAfterAnUnconfirmedWriteWasAdopted() {
    assertThat(runEach(1000, seed -> new Simulation(seed).runEpisodesPastAnAdoption()))
        .isGreaterThan(1000);
  }

  @Test
  void aPeerThatIsRestoredAgainAndAgainStopsOnlyForAKnownLoss() {
    assertThat(runEach(300, seed -> new RestoresSimulation(seed).run()))
        .as("true losses, and as many restores that lost nothing")
        .isGreaterThan(300);
  }

  @Test
  void noCopyServesWithoutAVersionThatItKnew() {
    assertThat(runEach(2000, seed -> new ForgettingSimulation(seed).run()))
        .as("losses that only an operator could settle")
        .isGreaterThan(2000);
  }

  @Test
  @Tag("long")
  void noCopyAnswersFromThePastHoweverThePeerIsMoved() {
    assertThat(runEach(1000, seed -> new MovesSimulation(seed, Owner.VOUCHES_BLINDLY).run()))
        .as("writes acknowledged after a move")
        .isGreaterThan(1000);
  }

  @ParameterizedTest
  @EnumSource(names = {"ASKS", "VOUCHES_IF_SERVING"})
  @Tag("long")
  void norIfTheOwnerTakesOnlyTheStepsThatTheAuthorityAllows(Owner owner) {
    assertThat(runEach(1000, seed -> new MovesSimulation(seed, owner).run()))
        .as("writes acknowledged after a move")
        .isGreaterThan(1000);
  }

  @ParameterizedTest
  @EnumSource(names = {"OLD_DISKS", "RETURNS"})
  @Tag("long")
  void norIfADiskGoesBackDuringAMoveOrARemovedPeerReturns(Trouble trouble) {
    assertThat(runEach(1000, seed -> new MovesSimulation(seed, Owner.ASKS, trouble).run()))
        .as("writes acknowledged after a move")
        .isGreaterThan(1000);
  }

  @ParameterizedTest
  @CsvSource({
    "ASKS, NONE",
    "ASKS, OLD_DISKS",
    "ASKS, RETURNS",
    "VOUCHES_IF_SERVING, NONE",
    "VOUCHES_BLINDLY, NONE"
  })
  @Tag("long")
  void norIfAReplacedKeyLies(Owner owner, Trouble trouble) {
    assertThat(
            runEach(1000, seed -> new MovesSimulation(seed, owner, trouble).withStolenKeys().run()))
        .as("writes acknowledged after a move")
        .isGreaterThan(1000);
  }

  @ParameterizedTest(name = "{0}, with stolen keys: {1}")
  @CsvSource({"EVERYTHING, false", "EVERYTHING, true", "EMPTIED_DISKS, false"})
  @Tag("long")
  void theRollCallAloneLosesNoWriteToOldEmptiedOrCopiedDisksOrALostHistory(
      Trouble trouble, boolean areKeysStolen) {
    assertThat(
            runEach(
                1000,
                seed -> {
                  var simulation = new MovesSimulation(seed, Owner.ASKS, trouble);
                  return (areKeysStolen ? simulation.withStolenKeys() : simulation).run();
                }))
        .as("writes acknowledged after a move")
        .isGreaterThan(1000);
  }

  @Test
  void aPrimaryThatReturnsToAnEpochThatNeverOpenedNeedsNoOperator() {
    assertThatCode(() -> new Simulation(2037544).runEpisodesAtThePrimary())
        .doesNotThrowAnyException();
  }

  @Test
  void noCopyServesWithoutAWriteWhileATraceOfItSurvives() {
    assertThat(runEach(1000, seed -> new TracesSimulation(seed).run())).isPositive();
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(LongStream.range(0, 20).map(SimulationTest::run).toArray())
        .containsExactly(LongStream.range(0, 20).map(SimulationTest::run).toArray());
  }

  private static long runAll(long first, long seeds) {
    return LongStream.range(first, first + seeds).parallel().map(SimulationTest::run).sum();
  }

  private static long runEach(long usualSeeds, LongToIntFunction search) {
    long first = Long.getLong("first", 0);
    return LongStream.range(first, first + Long.getLong("seeds", usualSeeds))
        .parallel()
        .map(
            seed -> {
              try {
                return search.applyAsInt(seed);
              } catch (RuntimeException e) {
                throw new AssertionError("-Dfirst=" + seed + ": " + e.getMessage(), e);
              }
            })
        .sum();
  }

  private static int run(long seed) {
    try {
      var _ = new Simulation(seed).runEpisodes();
      var _ = new Simulation(seed).runEpisodesAtThePrimary();
      var _ = new Simulation(seed).runFullStorm();
      return new Simulation(seed).run();
    } catch (RuntimeException e) {
      throw new AssertionError("-Dseed=" + seed + ": " + e.getMessage(), e);
    }
  }
}
