package org.peerlog.peer.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.replication.Pair.latest;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.NoRoomException;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.Write;

class WriteTest {
  private final Pair pair = new Pair();

  @Test
  void aWriteIsAcknowledgedAndShownOnlyOnceBothDisksHaveIt() {
    var outcome = pair.send("a");
    assertThat(latest(pair.primary)).isEmpty();

    pair.deliver(pair.primary);
    assertThat(outcome).isNotDone();
    assertThat(latest(pair.replica)).isEmpty();

    pair.deliver(pair.replica);
    assertThat(outcome).isNotDone();
    assertThat(latest(pair.primary)).containsExactly("a");

    pair.deliver(pair.primary);
    assertThat(outcome).isNotDone();
    assertThat(latest(pair.replica)).containsExactly("a");

    pair.deliver(pair.replica);
    assertThat(outcome).isCompletedWithValue(1L);
  }

  @Test
  void whateverOneCopyAnswersDuringAWriteOrAMeetingTheOtherCanRepeatAlone() {
    var _ = pair.strand("adopted");
    pair.primary.losePartner();
    pair.primary.regainPartner();
    pair.primary.flush();
    pair.runUntil(this::checkRepeatable);
    var _ = pair.send("a");
    pair.runUntil(this::checkRepeatable);
    assertThat(latest(pair.replica)).containsExactly("adopted", "a");
  }

  @Test
  void aServedVersionThatBothCopiesLackIsGone() {
    pair.save("a");
    assertThat(pair.primary.open(new Pin.Served(2))).isInstanceOf(Reading.VersionGone.class);
    assertThat(pair.replica.open(new Pin.Served(2))).isInstanceOf(Reading.VersionGone.class);
  }

  private boolean checkRepeatable() {
    var newest = new Pin.AsOf(Math.max(latest(pair.primary).size(), latest(pair.replica).size()));
    assertThat(pair.primary.open(newest)).isInstanceOf(Reading.Ready.class);
    assertThat(pair.replica.open(newest)).isInstanceOf(Reading.Ready.class);
    return false;
  }

  @Test
  void thePrimarysLogKeepsWhatTheReplicaHasNotConfirmed() {
    pair.save("a");
    var _ = pair.send("b");
    assertThat(pair.primary.store().logKeptAfter()).isEqualTo(1);
    pair.settle();
    assertThat(pair.primary.store().logKeptAfter()).isEqualTo(2);
  }

  /** Either may be cut off at any step, and run alone for the whole retention time. */
  @Test
  void neitherCopyLetsAVersionExpireWhileTheOtherStillServesIt() {
    pair.save("a");
    var _ = pair.send("b");
    pair.runUntil(
        () -> {
          assertThat(pair.primary.store().logKeptAfter())
              .isLessThanOrEqualTo(latest(pair.replica).size());
          assertThat(pair.replica.store().logKeptAfter())
              .isLessThanOrEqualTo(latest(pair.primary).size());
          return false;
        });
  }

  @Test
  void anUnconfirmedVersionIsReadOnlyByAQueryThatTheReplicaServedItTo() {
    var _ = pair.strand("a");
    assertThat(pair.primary.open(new Pin.Served(1))).isInstanceOf(Reading.Ready.class);
    assertThat(pair.primary.open(new Pin.AsOf(1))).isInstanceOf(Reading.Unavailable.class);
    assertThat(pair.primary.open(new Pin.AsOf(2))).isInstanceOf(Reading.VersionGone.class);
  }

  @Test
  void writesThatArriveTogetherShareOneSyncAtEachCopy() {
    var hazards = new AtomicInteger();
    pair.replica.diskHazard = hazards::incrementAndGet;
    var first = pair.send("a");
    var second = pair.send("b");
    assertThat(pair.primary.inFlight).as("pipelined").hasSize(2);

    while (!pair.primary.inFlight.isEmpty()) {
      pair.replica.receive(pair.primary.inFlight.remove());
    }
    pair.replica.flush();
    pair.settle();
    assertThat(hazards).as("before and after one sync").hasValue(2);
    assertThat(first).isCompletedWithValue(1L);
    assertThat(second).isCompletedWithValue(2L);
  }

  @Test
  void aConflictIsToldOnlyOnceTheWriteThatCausedItIsSafe() {
    var _ = pair.send(SimulatedStore.write("a", 0));
    var resent = pair.send(SimulatedStore.write("a", 0));
    assertThat(resent).isNotDone();
    pair.settle();
    assertThat(resent.exceptionNow()).isInstanceOf(ConflictException.class);
  }

  @Test
  void whileThePartnerIsOutOfReachReadsGoOnAndWritesFailAtOnce() {
    pair.save("a");
    var underWay = pair.send("b");
    pair.primary.event(Replicator::tick);
    assertThat(pair.primary.probed).isTrue();

    pair.primary.losePartner();
    var later = pair.send("c");
    assertThat(underWay.exceptionNow()).isInstanceOf(UnavailableException.class);
    assertThat(later.exceptionNow()).hasMessageContaining("out of reach");
    assertThat(latest(pair.primary)).containsExactly("a");
  }

  @Test
  void aReplicaThatNeverConfirmsCannotHoldAWriteForEver() {
    var outcome = pair.send("a");
    for (int i = 0; i < Pair.LIMITS.patienceTicks(); i++) {
      assertThat(outcome).isNotDone();
      pair.primary.event(Replicator::tick);
      pair.primary.flush();
    }
    assertThat(outcome.exceptionNow()).hasMessageContaining("does not respond");
  }

  @Test
  void newRulesMayTakeAsLongAsTheirIndexesNeed() {
    var outcome = pair.send(new Write.Rules(".index bom(part)."));
    for (int i = 0; i < 10 * Pair.LIMITS.patienceTicks(); i++) {
      pair.primary.event(Replicator::tick);
    }
    pair.settle();
    assertThat(outcome).isCompletedWithValue(1L);
  }

  @Test
  void aReplicaWithNoRoomRefusesALargeWriteAndTakesWritesAgainOnceItHasRoom() {
    pair.save("a");
    var isFull = new AtomicBoolean(true);
    pair.replica.diskHazard =
        () -> {
          if (isFull.getAndSet(false)) {
            throw new NoRoomException("the disk is too full");
          }
        };
    var outcome = pair.send(SimulatedStore.largeWrite("b", 3, OptionalLong.empty()));
    runForAWhile();

    assertThat(outcome.exceptionNow()).hasMessage("the other copy left: the disk is too full");
    assertThat(latest(pair.replica)).containsExactly("a");
    pair.save("c");
    assertThat(latest(pair.replica)).containsExactly("a", "c");
  }

  @Test
  void aPartWaitsForRoomOnTheLinkThatAllCopiesShare() {
    pair.primary.windowBytes = 1;
    var outcome = pair.send(SimulatedStore.largeWrite("b", 5, OptionalLong.empty()));
    for (int turn = 0; turn < 10; turn++) {
      pair.primary.flush();
    }
    assertThat(pair.primary.inFlight).hasSize(1);

    runForAWhile();
    assertThat(outcome).isCompletedWithValue(1L);
  }

  @Test
  void aLargeEntryWaitsForRoomOnTheLinkThatAllCopiesShare() {
    pair.primary.windowBytes = 1;
    var _ = pair.send("a".repeat(300_000));
    var second = pair.send("b".repeat(300_000));
    for (int turn = 0; turn < 10; turn++) {
      pair.primary.flush();
    }
    assertThat(pair.primary.inFlight).hasSize(1);

    runForAWhile();
    assertThat(second).isCompletedWithValue(2L);
  }

  private void runForAWhile() {
    for (int tick = 0; tick < 100; tick++) {
      for (SimulatedNode node : List.of(pair.primary, pair.replica)) {
        node.tick(1);
        node.flush();
      }
      pair.settle();
    }
  }

  @Test
  void aFailedSyncStopsTheCopyAndTheWriterHearsWhy() {
    pair.save("a");
    pair.replica.diskHazard =
        () -> {
          throw new StoreFailedException("the disk is full", null);
        };
    var outcome = pair.send("b");
    pair.settle();

    assertThat(outcome.exceptionNow()).hasMessage("the other copy has stopped: the disk is full");
    assertThat(pair.replica.status().state()).isEqualTo(CopyState.STOPPED);
    assertThat(pair.replica.open(new Pin.Latest())).isInstanceOf(Reading.Unavailable.class);
    assertThat(latest(pair.primary)).containsExactly("a");
  }
}
