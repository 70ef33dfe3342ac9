package org.peerlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.simulation.ThreeCopies.LostDisks;

class SimulationTest {
  @Test
  void everyPromiseHoldsWhateverTheProgramsAndTheFaults() {
    Coverage coverage = run(0, 300);
    assertThat(coverage.counts().get("complete with rows")).isGreaterThan(300);
    assertThat(coverage.counts().get("complete after a failover")).isGreaterThan(50);
    assertThat(coverage.counts().get("parcels")).isGreaterThan(1000);
    assertThat(coverage.counts().get("repeated, with rows")).isGreaterThan(300);
    assertThat(
            coverage.counts().get("queries whose answers took a sequel's shortcut between nodes"))
        .isGreaterThan(10);
  }

  @ParameterizedTest
  @EnumSource
  @Tag("long")
  void noAnswerComesFromAReplicaThatWritesHaveSkipped(LostDisks lostDisks) {
    Coverage coverage =
        LongStream.range(0, 200)
            .parallel()
            .mapToObj(seed -> Simulation.runWithThreeCopies(seed, lostDisks, false))
            .reduce(Coverage.NONE, Coverage::plus);
    assertThat(coverage.counts().get("complete after a failover")).isGreaterThan(50);
  }

  @Test
  @Tag("long")
  void aTrueRowHasAProofThatIsTrueAndShowsNothingPrivate() {
    Coverage coverage =
        LongStream.range(0, 150)
            .parallel()
            .mapToObj(seed -> Simulation.runWithProofs(seed, false))
            .reduce(Coverage.NONE, Coverage::plus);
    assertThat(coverage.counts().get("queries proved")).isGreaterThan(150);
  }

  @Test
  @Tag("long")
  void noCallGetsRoundAModeAndNoneThatFitsOneIsDenied() {
    Coverage coverage =
        LongStream.range(0, 200)
            .parallel()
            .mapToObj(seed -> Simulation.runWithModes(seed, /* proving= */ seed % 2 == 0, false))
            .reduce(Coverage.NONE, Coverage::plus);
    assertThat(coverage.counts().get("complete with rows")).isGreaterThan(150);
    assertThat(coverage.counts().get("incomplete: a call fits no mode")).isGreaterThan(30);
  }

  @Test
  @Tag("long")
  void aMemberThatLiesNeverGetsACompleteAnswerThatIsWrong() {
    Coverage coverage =
        LongStream.range(0, 300)
            .parallel()
            .mapToObj(seed -> Simulation.runWithLiar(seed, false))
            .reduce(Coverage.NONE, Coverage::plus);

    assertThat(coverage.counts().get("lied to, and complete")).isGreaterThan(200);
    for (Liar.Lie lie : Liar.Lie.WITHOUT_PATHS) {
      assertThat(coverage.counts()).containsKey("lies: " + lie);
    }
  }

  @Test
  @Tag("long")
  void everyPromiseHoldsWhenNodesAreBusy() {
    Coverage coverage =
        LongStream.range(0, 200)
            .parallel()
            .mapToObj(seed -> Simulation.runWithBusyNodes(seed, false, false))
            .reduce(Coverage.NONE, Coverage::plus);

    assertThat(coverage.counts().get("queries")).isGreaterThan(200);
  }

  @Test
  @Tag("long")
  void everyPromiseHoldsWhenTwinsShareReads() {
    Coverage coverage =
        LongStream.range(0, 160)
            .parallel()
            .mapToObj(seed -> Simulation.runWithTwins(seed, seed >= 120, false))
            .reduce(Coverage.NONE, Coverage::plus);

    assertThat(coverage.counts().get("complete after a failover")).isGreaterThan(30);
  }

  @Test
  @Tag("long")
  void everyPromiseHoldsWhenWalksLeaveFullTwins() {
    Coverage coverage =
        LongStream.range(0, 240)
            .parallel()
            .mapToObj(seed -> Simulation.runWithFullTwins(seed, seed >= 180, false))
            .reduce(Coverage.NONE, Coverage::plus);

    assertThat(coverage.counts().get("polls of a full node's twin")).isGreaterThan(10);
  }

  /** A fifth of the seeds have a liar, and a fifth take whole peers away. */
  @Test
  @Tag("long")
  void everyPromiseHoldsAmongManyNodesWhateverTheirHeights() {
    Coverage coverage =
        LongStream.range(0, 60)
            .parallel()
            .mapToObj(
                seed -> Simulation.runAmongManyNodes(seed, seed % 5 == 1, seed % 5 == 2, false))
            .reduce(Coverage.NONE, Coverage::plus);

    assertThat(coverage.counts().get("heights: lessons")).isGreaterThan(300);
    assertThat(coverage.counts().get("heights: given in replies")).isGreaterThan(1000);
    assertThat(coverage.counts().get("complete after a failover")).isGreaterThan(15);
    assertThat(coverage.counts()).containsKey("times that ends were left to lapse");
  }

  @Test
  @Tag("long")
  void everyPromiseHoldsWhenNodesAreFarApart() {
    Coverage coverage =
        LongStream.range(0, 60)
            .parallel()
            .mapToObj(seed -> Simulation.runFarApart(seed, false))
            .reduce(Coverage.NONE, Coverage::plus);

    assertThat(coverage.counts().get("queries")).isGreaterThan(60);
  }

  @Test
  @Tag("long")
  void aVerdictAtTheDeadlineNamesThoseWhoOweAnAnswerAndNoOthers() {
    Coverage coverage =
        LongStream.range(0, 100)
            .parallel()
            .mapToObj(seed -> Simulation.runWithOutages(seed, false))
            .reduce(Coverage.NONE, Coverage::plus);

    assertThat(coverage.counts().get("incomplete: unreachable")).isGreaterThan(20);
    assertThat(coverage.counts().get("incomplete: deadline")).isGreaterThan(20);
  }

  /** A third of the seeds have a liar, and a sixth have more modes. */
  @Test
  @Tag("long")
  void noHintChangesAnAnswerOrBlamesAPeerThatIsNotNeeded() {
    Coverage coverage =
        LongStream.range(0, 120)
            .parallel()
            .mapToObj(seed -> Simulation.runWithPaths(seed, seed % 6 == 1, seed % 3 == 0, false))
            .reduce(Coverage.NONE, Coverage::plus);

    assertThat(coverage.counts().get("paths: seeds that started links")).isGreaterThan(15);
    assertThat(coverage.counts().get("paths: keys seen in frames")).isGreaterThan(1000);
    for (String met :
        List.of(
            "checked a peer that they never called",
            "checked among false paths",
            "met a fault during a check",
            "met a write during a check",
            "started below a negation or aggregate",
            "started in a traced call",
            "started with a continuation",
            "had links checked in visits")) {
      assertThat(coverage.counts()).containsKey("paths: complete queries that " + met);
    }
    for (Liar.Lie lie : Liar.Lie.ABOUT_PATHS) {
      assertThat(coverage.counts()).containsKey("lies: " + lie);
    }
  }

  @Test
  @Tag("long")
  void everyPromiseHoldsWhileMembersProbe() {
    Coverage coverage =
        LongStream.range(0, 60)
            .parallel()
            .mapToObj(seed -> Simulation.runWithProbes(seed, seed % 3 == 0, false))
            .reduce(Coverage.NONE, Coverage::plus);

    assertThat(coverage.counts().get("paths: links from probes")).isGreaterThan(300);
    assertThat(coverage.counts().get("paths: seeds that started links")).isGreaterThan(8);
  }

  @Test
  @Tag("long")
  void andOnManyMoreSeedsWhichMeetEveryReasonForAnIncompleteAnswer() {
    Coverage coverage = run(300, 3000);
    assertThat(coverage.counts().get("parcels under a stale key")).isGreaterThan(10);
    for (Missing.Reason reason : Missing.Reason.values()) {
      assertThat(coverage.counts()).containsKey("incomplete: " + reason.code());
    }
  }

  /** A third of the seeds have a liar, and a third take whole peers away. */
  @Test
  void everyPromiseHoldsForPulledWalks() {
    Coverage coverage =
        LongStream.range(0, 240)
            .parallel()
            .mapToObj(seed -> Simulation.runWithWalks(seed, seed % 3 == 0, seed % 3 == 1, false))
            .reduce(Coverage.NONE, Coverage::plus);

    assertThat(coverage.counts().get("visits")).isGreaterThan(1000);
    assertThat(coverage.counts().get("complete after a failover")).isGreaterThan(50);
    assertThat(coverage.counts())
        .containsKeys(
            "lies: " + Liar.Lie.SPEAK_FOR_A_VISIT,
            "lies: " + Liar.Lie.VISIT,
            "lies: " + Liar.Lie.REPLY_TO_VISIT,
            "lies: " + Liar.Lie.FORGE_RECORD);
    assertThat(coverage.counts().get("visits of long walks")).isGreaterThan(100);
    assertThat(coverage.counts().get("frames with a walk's calls for tables")).isGreaterThan(1000);
  }

  /** A third of the seeds have a liar, and a third take whole peers away. */
  @Test
  @Tag("long")
  void noKeptRecordChangesAnAnswerOrNamesAPeerThatIsNotNeeded() {
    Coverage coverage =
        LongStream.range(0, 240)
            .parallel()
            .mapToObj(
                seed -> Simulation.runWithKeptTables(seed, seed % 3 == 0, seed % 3 == 1, false))
            .reduce(Coverage.NONE, Coverage::plus);

    assertThat(coverage.counts().get("nights: queries with confirmed records")).isGreaterThan(400);
    assertThat(coverage.counts().get("complete with confirmed records, after a failover"))
        .isGreaterThan(10);
    assertThat(coverage.counts().get("incomplete with confirmed records")).isGreaterThan(20);
  }

  @Test
  @Tag("long")
  void everyPromiseHoldsUnderMembersOwnRules() {
    Coverage coverage =
        LongStream.range(0, 400)
            .parallel()
            .mapToObj(seed -> Simulation.runWithOwnRules(seed, false))
            .reduce(Coverage.NONE, Coverage::plus);

    assertThat(coverage.counts().get("complete with rows")).isGreaterThan(500);
    assertThat(coverage.counts().get("complete after a failover")).isGreaterThan(100);
    assertThat(coverage.counts().get("incomplete: denied")).isGreaterThan(30);
    assertThat(coverage.counts().get("nights: queries with confirmed records")).isGreaterThan(200);
    assertThat(coverage.counts().get("paths: keys seen in frames")).isGreaterThan(1000);
  }

  @Test
  void noOtherNodeCanSpeakForAMakerOrItsCertifier() {
    Coverage coverage =
        LongStream.range(0, 120)
            .parallel()
            .mapToObj(seed -> Simulation.runWithForgedConsults(seed, false))
            .reduce(Coverage.NONE, Coverage::plus);

    for (Liar.Lie lie : Liar.Lie.ABOUT_CONSULTS) {
      assertThat(coverage.counts().get("lies: " + lie)).isGreaterThan(10);
    }
  }

  @Test
  void aSeedReplaysToTheLastByteAndNanosecond() {
    Coverage once = run(0, 30);
    assertThat(run(0, 30)).isEqualTo(once);
    assertThat(run(1, 31).fingerprint()).isNotEqualTo(once.fingerprint());
  }

  @Test
  void noLaterVersionReplacesOneThatWasOnlyCheckedBeforeACrash() {
    var _ = Simulation.runWithPaths(701_103, false, false, false);
  }

  @Test
  void aRetryAtTheLastOfThreeCopiesKeepsTheVersionOfAnUnwrittenPeer() {
    var _ = Simulation.runWithThreeCopies(851_128, LostDisks.ALL, false);
  }

  @Test
  void aSavedVersionOutlivesTheCrashOfBothCopiesThatHadIt() {
    var _ = Simulation.runWithThreeCopies(5_103_507, LostDisks.ALL_BUT_THE_LAST, false);
    Coverage coverage =
        LongStream.range(0, 60)
            .parallel()
            .mapToObj(
                seed ->
                    Simulation.runWithCrashesAfterWrites(seed, LostDisks.ALL_BUT_THE_LAST, false))
            .reduce(Coverage.NONE, Coverage::plus);

    assertThat(coverage.counts().get("crashes of 1 of a write's copies")).isGreaterThan(15);
    assertThat(coverage.counts().get("crashes of 2 of a write's copies")).isGreaterThan(15);
  }

  /** So those seeds do rest on what is saved, whatever they have come to mean. */
  @Test
  void theJudgeSeesALaterVersionIfThoseCrashesTakeEveryDisk() {
    assertThatThrownBy(
            () ->
                LongStream.range(0, 60)
                    .forEach(
                        seed -> {
                          var _ = Simulation.runWithCrashesAfterWrites(seed, LostDisks.ALL, false);
                        }))
        .hasMessageContaining("a version is later");
  }

  @Test
  void aRetryAtAReplicaThatHasJustCaughtUpKeepsTheVersionOfAnUnwrittenPeer() {
    var _ = Simulation.runWithThreeCopies(850_593, LostDisks.ALL, false);
  }

  private static Coverage run(long from, long to) {
    return LongStream.range(from, to)
        .parallel()
        .mapToObj(SimulationTest::run)
        .reduce(Coverage.NONE, Coverage::plus);
  }

  private static Coverage run(long seed) {
    try {
      return Simulation.run(seed, false);
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError("replay it with: tools/simulate " + seed + " --trace", failure);
    }
  }
}
