package org.peerlog.peer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future.State;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.ReaderLoss;
import org.peerlog.peer.replication.SimulatedStore.Image;
import org.peerlog.peer.replication.ThreeCopiesSimulation.Outcome;

/** Node 0 is the primary. {@code -Dfirst=N -Dseeds=M} chooses the seeds of the long search. */
class ThreeCopiesTest {
  private final PlacedPeer peer = new PlacedPeer(new SplittableRandom(1), 5, List.of(0, 1, 2));

  @BeforeEach
  void found() {
    assertThat(peer.heal()).isTrue();
    write();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, ThreeCopiesSimulation.FIRST_SEED_WITH_STOPS})
  void noReadMissesAnAcknowledgedWriteInAnyStorm(long firstSeed) {
    search(firstSeed, 600);
  }

  @Test
  @Tag("long")
  void noReadMissesAnAcknowledgedWriteInManyMoreStorms() {
    search(Long.getLong("first", 600), Long.getLong("seeds", 6000));
  }

  @Test
  @Tag("long")
  void noReadMissesAnAcknowledgedWriteInManyMoreStormsWithStops() {
    search(ThreeCopiesSimulation.FIRST_SEED_WITH_STOPS + 600, 6000);
  }

  @Test
  void aReplicaThatIsCutOffFromBothOthersAnswersNothing() {
    cut(0, 2);
    cut(1, 2);
    assertThat(answers(2)).isFalse();
    assertThat(answers(1)).isTrue();
  }

  @Test
  void aReplicaThatReachesOnlyTheOtherReplicaAnswersUntilItMissesAWrite() {
    cut(0, 2);
    assertThat(answers(2)).isTrue();
    write();
    assertThat(answers(2)).isFalse();
  }

  @Test
  void aReplicaThatMissedAnOrderToForgetAnswersNothing() {
    cut(0, 2);
    var order = peer.forget(0, 1);
    peer.deliverAll();
    assertThat(order).isCompletedWithValue(1L);
    assertThat(answers(2)).isFalse();
  }

  @Test
  void aPrimaryOnAnOldDiskTakesItsOrderToForgetBackFromAReplicaThatHasLeft() {
    write();
    Image old = peer.node(0).disk();
    cut(0, 2);
    var order = peer.forget(0, 2);
    peer.deliverAll();
    assertThat(order).isCompleted();
    peer.kill(0);
    peer.node(0).replaceDisk(old);
    move(List.of(0, 2), false);
    assertThat(peer.node(2).store().forgotten().before()).isEqualTo(2);
  }

  @Test
  void noWriteIsRefusedWhileALostReplicaIsReplaced() {
    for (long seed = 0; seed < 500; seed++) {
      var random = new SplittableRandom(seed);
      var moving = new PlacedPeer(random, 5, List.of(0, 1, 2));
      assertThat(moving.heal()).isTrue();
      moving.kill(2);
      moving.pass(1);
      moving.place(List.of(0, 1, 3), true);
      int[] installAtStep = {random.nextInt(60), random.nextInt(60)};
      var writes = new ArrayList<CompletableFuture<Long>>();
      for (int step = 0; step < 100; step++) {
        for (int id = 0; id < 2; id++) {
          if (step == installAtStep[id]) {
            moving.install(id);
          }
        }
        if (random.nextInt(3) == 0) {
          writes.add(moving.write(0, 0));
        }
        int from = random.nextInt(2);
        var _ = moving.link(from, 1 - from).step();
      }
      assertThat(moving.heal()).isTrue();
      moving.pass(5);
      assertThat(writes).as("seed " + seed).allMatch(each -> each.state() == State.SUCCESS);
      assertThat(writes.stream().map(CompletableFuture::join)).isSorted().doesNotHaveDuplicates();
    }
  }

  @Test
  void aWriteThatWaitsForAMoveIsRefusedIfTheOtherReplicaStaysAway() {
    peer.kill(2);
    peer.place(List.of(0, 1, 3), true);
    var logged = peer.write(0, 0);
    peer.install(0);
    var later = peer.write(0, 0);
    peer.pass(60);
    assertThat(logged).isCompletedExceptionally();
    assertThat(later).isCompletedExceptionally();
    assertThat(peer.write(0, 0)).isCompletedExceptionally();
  }

  @Test
  void thePrimarySaysHowFarBehindEachReplicaIs() {
    peer.kill(1);
    write();
    write();
    assertThat(peer.node(0).status().others())
        .extracting(Status.OtherCopy::versionsBehind)
        .containsExactly(2L, 0L);
  }

  @Test
  void aPrimaryOnAnOldDiskWaitsForTheReplicaThatHasTheLastWrite() {
    Image old = peer.node(0).disk();
    peer.kill(1);
    write();
    peer.kill(2);
    restartOn(0, old);
    peer.start(1);
    peer.pass(100);
    assertThat(answers(0)).isFalse();
    assertThat(peer.node(0).status().reason()).contains("Start node n2");

    assertThat(peer.heal()).isTrue();
    assertThat(peer.node(1).status().version()).isEqualTo(2);
  }

  @Test
  void oneReplicaIsNotBelievedOnceTheOtherTwoDisksAreEmpty() {
    peer.kill(1);
    write();
    peer.kill(0);
    restartOn(2, Image.EMPTY);
    restartOn(0, Image.EMPTY);
    assertThat(peer.heal()).isFalse();
    assertThat(peer.node(0).status().reason())
        .contains("--replica n1.pem --second-replica n2.pem --go-on-from 1-");
  }

  @Test
  void oneReplicaCannotProveThatAWriteWhichItMissedWasNeverConfirmed() {
    cut(0, 1);
    peer.act(1, copy -> copy.lost(0));
    peer.act(0, copy -> copy.lost(1));
    write();
    peer.kill(0);
    peer.kill(2);
    peer.place(List.of(1, 3), false);
    assertThat(peer.heal()).isFalse();
    assertThat(peer.node(1).status().reason()).contains("a copy had reached version 2");
  }

  @ParameterizedTest(name = "the whole folder of node {0} is lost")
  @ValueSource(ints = {0, 2})
  void anOldPrimaryAndAnEmptiedReplicaWaitForTheOwnerIfEitherNodeRemembers(int forgetful) {
    Image old = peer.node(0).disk();
    peer.kill(1);
    write();
    peer.kill(2);
    peer.node(forgetful).reached = Reached.NOTHING;
    restartOn(0, old);
    restartOn(2, Image.EMPTY);
    assertThat(peer.heal()).isFalse();
    assertThat(peer.node(0).status().reason()).contains("had reached version 2", "--go-on-from 1-");

    peer.goOnFrom = Position.endOf(peer.node(0).store()).place();
    move(List.of(0, 1, 2), false);
  }

  @Test
  void aReplicaThatHasLostAShowKeepsNoOldVersionForALaterQuery() {
    PlacedPeer.Link link = peer.link(0, 2);
    link.isStalled = true;
    write();
    link.frames.removeIf(
        frame -> ReplicationFrame.decode(frame).message() instanceof ReplicationMessage.Show);
    assertThat(peer.read(0)).isCompletedWithValue(true);
    write();
    link.isStalled = false;
    peer.deliverAll();
    assertThat(peer.node(2).keptVersions.values()).containsExactly(2L);
  }

  /** The second kill comes once the replica that was skipped has logged the write too. */
  @ParameterizedTest(name = "the disk is empty: {0}")
  @ValueSource(booleans = {false, true})
  void aPrimaryThatLostAWriteAndIsKilledAgainKeepsOrDoubtsItsReadersVersion(boolean isEmpty) {
    for (int trial = 0; trial < 200; trial++) {
      var random = new SplittableRandom(trial);
      var three = new PlacedPeer(random, 5, List.of(0, 1, 2));
      assertThat(three.heal()).isTrue();
      long first = trial % 2 == 0 ? 1 : 12; // An empty disk then needs a checkpoint.
      for (int i = 0; i < first; i++) {
        var _ = three.write(0, 0);
        three.deliverAll();
      }
      Image old = isEmpty ? Image.EMPTY : three.node(0).disk();
      three.node(0).readerLosses = List.of(new ReaderLoss(true, 0, 0, 0));
      three.node(1).readerLosses = three.node(0).readerLosses;
      three.node(2).readerLosses = three.node(0).readerLosses;
      three.kill(1);
      assertThat(three.read(0)).isCompletedWithValue(true);
      var write = three.write(0, 0);
      three.deliverAll();
      assertThat(write).isCompletedWithValue(first + 1);

      three.kill(0);
      SimulatedNode primary = three.node(0);
      primary.replaceDisk(old);
      primary.keptVersions.clear();
      primary.earliestLostVersion = Long.MAX_VALUE;
      three.start(0);
      three.start(1);
      List<PlacedPeer.Link> links = three.linksOf(0);
      for (int step = 0; step < 2000 && three.node(1).store().lastVersion() <= first; step++) {
        if (step % 200 == 0) {
          three.tick(0);
        }
        var _ = links.get(random.nextInt(links.size())).step();
      }
      three.kill(0);
      three.link(2, 0).frames.clear();
      assertThat(three.heal()).isTrue();

      assertThat(primary.keptVersions.containsValue(first) || primary.earliestLostVersion <= first)
          .as("trial " + trial)
          .isTrue();
    }
  }

  @Test
  void bothReplicasTakeALargeWriteAndStayInStep() {
    var write = peer.write(0, 5);
    peer.deliverAll();
    assertThat(write).isCompletedWithValue(2L);
    assertThat(peer.node(0).status().others())
        .allMatch(replica -> replica.paired() && replica.versionsBehind() == 0);
  }

  @Test
  void aLargeWriteEndsThoughAReplicaHangsInTheMiddleOfIt() {
    peer.linksOf(2).forEach(link -> link.isStalled = true);
    var write = peer.write(0, 5);
    peer.pass(25);
    assertThat(write).isCompletedWithValue(2L);
    assertThat(peer.heal()).isTrue();
  }

  @ParameterizedTest(name = "it answers a probe after all: {0}")
  @ValueSource(booleans = {true, false})
  void aLargeWriteWaitsOnlyBrieflyForAReplicaWhoseNodeIsSilent(boolean isCleared) {
    peer.linksOf(2).forEach(link -> link.isStalled = true);
    var write = peer.write(0, 5);
    peer.node(0).event(copy -> copy.suspect(2, true));
    peer.node(0).event(copy -> copy.suspect(2, !isCleared));
    peer.pass(Pair.LIMITS.retryTicks() + 1);
    assertThat(write.isDone()).isEqualTo(!isCleared);
    assertThat(peer.heal()).isTrue();
    assertThat(write).isCompletedWithValue(2L);
  }

  @ParameterizedTest(name = "it is killed while it is being filled: {0}")
  @ValueSource(booleans = {false, true})
  void aLeftOverFolderThatEndsInAnUnconfirmedWriteDoesNotStopTheServingCopy(boolean isKilled) {
    move(List.of(0, 1), false);
    peer.pass(Replicator.UNSAVED_TICKS);
    peer.link(0, 1).isStalled = true;
    var unconfirmed = peer.write(0, 0);
    Image leftOver = peer.node(0).disk();
    // Both die, so nobody has proof that the write was not confirmed.
    peer.kill(1);
    restartOn(0, Image.EMPTY);
    peer.link(0, 1).drop();
    assertThat(peer.heal()).isTrue();
    move(List.of(1, 3), true);
    write();

    peer.node(0).replaceDisk(leftOver);
    peer.place(List.of(1, 0), false);
    SimulatedNode returning = peer.node(0);
    returning.diskHazard =
        () -> {
          if (isKilled
              && new Epochs(returning.store(), Standing.WRITTEN).stamp() == Roster.NO_STAMP) {
            returning.diskHazard = () -> {};
            throw new SimulatedNode.Crash();
          }
        };
    assertThat(peer.heal()).isEqualTo(!isKilled);
    assertThat(peer.heal()).isTrue();
    assertThat(unconfirmed).isNotDone();
    assertThat(peer.node(0).disk().content()).containsExactly("w1", "w3");
  }

  @Test
  void aReplicaPassesOnTheFarewellOfAReplacedPrimary() {
    RollAnswer farewell = RollAnswer.of(1, peer.node(0).store(), true);
    peer.kill(0);
    peer.node(0).key = "another";
    peer.place(List.of(3, 1, 2), false);
    assertThat(peer.heal()).isFalse();

    for (int round = 0; round < 2; round++) {
      peer.act(2, copy -> copy.departed("key0", farewell));
      peer.pass(5);
    }

    write();
  }

  @ParameterizedTest(name = "it has restarted: {0}")
  @ValueSource(booleans = {false, true})
  void aReplicaAnswersForItsOldKeyOnlyIfItServedWithIt(boolean hasRestarted) {
    if (hasRestarted) {
      peer.kill(1);
    }
    peer.node(1).key = "new";
    peer.place(List.of(0, 1, 2), false);

    assertThat(peer.heal()).isEqualTo(!hasRestarted);
  }

  @Test
  void aReplicaCannotAnswerForAFormerCopyThatIsStillListed() {
    peer.place(List.of(0, 1), false);
    peer.install(0);
    peer.install(1);

    for (int round = 0; round < 4; round++) {
      peer.pass(5);
      peer.act(1, copy -> copy.departed("key2", RollAnswer.ofNoStore(1)));
    }

    assertThat(peer.node(0).status().reason()).contains("the former copy, on node n2");
  }

  @ParameterizedTest(name = "node {0} is down")
  @ValueSource(ints = {1, 2})
  void aPrimaryThatWasStoppedGoesOnWithOneReplicaEvenOnAnOldMachine(int down) {
    Image old = peer.node(0).disk();
    Reached oldNote = peer.node(0).reached;
    peer.kill(down);
    write();
    peer.stop(0);
    peer.deliverAll();
    assertThat(answers(3 - down)).isTrue();

    peer.node(0).reached = oldNote;
    restartOn(0, old);
    peer.pass(10);

    write();
    assertThat(peer.node(0).disk().content()).containsExactly("w1", "w2", "w3");
  }

  @Test
  void aPrimaryThatWasStoppedDoesNotGoOnWithTheReplicaThatItDidNotChoose() {
    peer.stop(0);
    peer.deliverAll();
    cut(0, 1);
    peer.start(0);
    peer.pass(100);

    assertThat(answers(0)).isFalse();
  }

  @Test
  void aReplicaThatWasMadeWholeAnswersNothingAloneOnceThePrimaryIsBack() {
    peer.stop(0);
    assertThat(peer.heal()).isTrue();
    cut(0, 1);
    cut(1, 2);
    write();

    assertThat(answers(1)).isFalse();
  }

  @Test
  void aReplicaThatIsCatchingUpIsSentLargeWritesWithoutAnotherCheckpoint() {
    peer.kill(2);
    var _ = peer.write(0, 3);
    peer.deliverAll();
    peer.start(2);
    while (peer.node(0).checkpoints == 0) {
      peer.links.forEach(PlacedPeer.Link::step);
    }
    peer.linksOf(2).forEach(link -> link.isStalled = true);

    for (int count = 0; count < 3; count++) {
      write();
      var large = peer.write(0, 3);
      peer.deliverAll();
      assertThat(large).isCompleted();
    }

    assertThat(peer.heal()).isTrue();
    assertThat(peer.node(0).checkpoints).isEqualTo(1);
    assertThat(peer.node(2).disk().content()).isEqualTo(peer.node(0).disk().content());
  }

  @Test
  void aReplicaThatHasMissedWritesLearnsTheirAgesAndWhatThePrimarysLostReadersRead() {
    cut(0, 2);
    write();
    peer.node(0).versionAges.put(2L, 5000L);
    peer.node(0).readerLosses =
        List.of(new ReaderLoss(false, ReaderLoss.ANY_ORIGIN, 1, ReaderLoss.UNKNOWN_VERSION));

    assertThat(peer.heal()).isTrue();

    assertThat(peer.node(2).versionAges).containsEntry(2L, 5000L);
    assertThat(peer.node(2).lostReadersVersions).containsExactly(1L, 2L);
  }

  private static void search(long first, long seeds) {
    List<Outcome> outcomes =
        LongStream.range(first, first + seeds).parallel().mapToObj(ThreeCopiesTest::run).toList();
    assertThat(outcomes.stream().mapToLong(Outcome::writes).sum()).isGreaterThan(40 * seeds);
    assertThat(outcomes.stream().mapToLong(Outcome::readsAtReplicas).sum())
        .isGreaterThan(10 * seeds);
    assertThat(outcomes.stream().filter(Outcome::needsOperator).count()).isLessThan(seeds / 10);
  }

  private static Outcome run(long seed) {
    try {
      return new ThreeCopiesSimulation(seed).run();
    } catch (RuntimeException e) {
      throw new AssertionError("-Dfirst=" + seed + ": " + e.getMessage(), e);
    }
  }

  private void move(List<Integer> placement, boolean othersAreOff) {
    peer.place(placement, othersAreOff);
    assertThat(peer.heal()).isTrue();
  }

  private void restartOn(int id, Image disk) {
    peer.kill(id);
    peer.node(id).replaceDisk(disk);
    peer.start(id);
  }

  private void cut(int one, int other) {
    peer.link(one, other).isCut = true;
    peer.link(other, one).isCut = true;
  }

  private void write() {
    var write = peer.write(peer.placement().getFirst(), 0);
    peer.deliverAll();
    assertThat(write).isCompleted();
  }

  private boolean answers(int id) {
    var read = peer.read(id);
    peer.pass(25);
    assertThat(read).isCompleted();
    return read.join();
  }
}
