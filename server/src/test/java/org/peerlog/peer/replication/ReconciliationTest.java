package org.peerlog.peer.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.replication.Pair.isSending;
import static org.peerlog.peer.replication.Pair.latest;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.ReaderLoss;
import org.peerlog.peer.replication.SimulatedStore.Image;

class ReconciliationTest {
  private final Pair pair = new Pair();

  @Test
  void aRestartedCopyServesNothingWhileItsPartnerIsDown() {
    pair.save("a");
    pair.replica.crash();
    pair.restart(pair.primary, pair.primary.disk());
    pair.settle();
    assertThat(pair.primary.status().state()).isEqualTo(CopyState.WAITING_FOR_PARTNER);
  }

  @ParameterizedTest(name = "primary wiped: {0}, log of {1}")
  @CsvSource({"true, 0", "true, 1000", "false, 0", "false, 1000"})
  void anEmptyDiskCatchesUpWhileItsPartnerGoesOnServing(boolean primaryWiped, int logEntries) {
    var pair = new Pair(logEntries);
    SimulatedNode wiped = primaryWiped ? pair.primary : pair.replica;
    SimulatedNode sound = primaryWiped ? pair.replica : pair.primary;
    pair.save("first", "second", "third");

    pair.restart(wiped, Image.EMPTY);
    pair.runUntil(() -> wiped.status().state() == CopyState.CATCHING_UP);
    assertThat(wiped.status().state()).isEqualTo(CopyState.CATCHING_UP);
    pair.runUntil(() -> !sound.status().serving());

    pair.save("fourth");
    assertThat(latest(wiped)).containsExactly("first", "second", "third", "fourth");
  }

  @Test
  void aCatchUpSendsOnlyAFewFramesAhead() {
    pair.save("a long write", "another one", "and a third", "and a fourth");
    pair.restart(pair.replica, Image.EMPTY);
    pair.runUntil(() -> isSending(pair.primary, ReplicationMessage.Entries.class));
    assertThat(pair.primary.inFlight).hasSize(Pair.LIMITS.catchUpFrames());
  }

  @Test
  void aCatchUpOfLargeWritesSendsNoMoreBytesAheadThanTheLinkCanHold() {
    pair.save("a".repeat(100), "b".repeat(100), "c".repeat(100));
    pair.primary.windowBytes = 150;
    pair.restart(pair.replica, Image.EMPTY);
    pair.runUntil(() -> isSending(pair.primary, ReplicationMessage.Entries.class));
    assertThat(pair.primary.inFlight).hasSize(1);
    pair.settle();
    assertThat(latest(pair.replica)).hasSize(3);
  }

  @Test
  void aReplicaGivesUpACatchUpThatItsPrimaryNoLongerConfirmsAndWaitsLongerNextTime() {
    pair.save("a long write", "another one", "and a third");
    for (int patience : List.of(Pair.LIMITS.patienceTicks(), 2 * Pair.LIMITS.patienceTicks())) {
      pair.restart(pair.primary, Image.EMPTY);
      pair.runUntil(() -> isSending(pair.replica, ReplicationMessage.Piece.class));
      pair.replica.tick(patience - 1);
      assertThat(isSending(pair.replica, ReplicationMessage.Leave.class)).isFalse();
      pair.replica.tick(1);
      assertThat(isSending(pair.replica, ReplicationMessage.Leave.class)).isTrue();
    }
    pair.settle();
    pair.primary.tick(4 * Pair.LIMITS.retryTicks());
    pair.settle();
    assertThat(latest(pair.primary)).hasSize(3);
  }

  @Test
  void anAdoptedWriteIsNotOverruledByALaterOneThatWasNeverConfirmed() {
    Image empty = pair.primary.disk();
    Image withA = pair.strand("a");
    pair.restart(pair.primary, empty);
    pair.settle();
    Image withB = pair.strand("b");
    pair.restart(pair.primary, withA);
    pair.settle();
    assertThat(latest(pair.replica)).containsExactly("a");

    pair.restartBoth(withB, pair.replica.disk());
    pair.settle();
    assertThat(latest(pair.primary)).containsExactly("a");
  }

  @Test
  void anAdoptedWriteIsNotShownBeforeTheEpochIsOpen() {
    Image withA = pair.strand("a");
    pair.restart(pair.primary, withA);
    pair.runUntil(() -> isSending(pair.replica, ReplicationMessage.Confirm.class));
    assertThat(pair.replica.disk().content()).containsExactly("a");
    assertThat(latest(pair.replica)).isEmpty();
  }

  @Test
  void aQueryThatHasReadOneCopyGetsItsVersionAtTheOtherThoughAWriteIsAdopted() {
    var _ = pair.strand("a");
    pair.primary.readers = List.of(query(7));
    pair.replica.readers = List.of(query(8));
    pair.primary.losePartner();
    pair.primary.regainPartner();
    pair.primary.flush();
    pair.settle();

    assertThat(latest(pair.replica)).containsExactly("a");
    assertThat(pair.replica.keptVersions).containsEntry(query(7), 0L);
    assertThat(pair.primary.keptVersions).containsEntry(query(8), 0L);
  }

  /** So the sync that saves the write saves them too. */
  @Test
  void aReadersVersionIsKeptByTheTimeThatAWriteIsLogged() {
    pair.primary.readers = List.of(query(7));
    var _ = pair.strand("a");

    assertThat(pair.primary.keptVersions).containsEntry(query(7), 0L);
  }

  /**
   * A reader of the primary that it had not saved came after the write. The replica's may not have.
   */
  @Test
  void afterBothRestartAnUnconfirmedWriteIsLaterOnlyForTheReadersOfACopyThatLackedIt() {
    pair.save("a");
    tellOfLostReaders();
    pair.restartBoth(pair.strand("b"), pair.replica.disk());
    pair.settle();

    assertThat(pair.primary.lostReadersVersions).containsExactly(2L, 1L);
    assertThat(pair.replica.lostReadersVersions).containsExactly(1L, 2L);
  }

  @Test
  void aServingCopyTakesItsPartnersLostReadersToHaveReadItsOwnVersion() {
    pair.save("a");
    tellOfLostReaders();
    pair.restart(pair.primary, pair.strand("b"));
    pair.settle();

    assertThat(pair.replica.lostReadersVersions).containsExactly(1L, 1L);
  }

  private void tellOfLostReaders() {
    var start = new ReaderLoss(false, ReaderLoss.ANY_ORIGIN, 0, ReaderLoss.UNKNOWN_VERSION);
    pair.primary.readerLosses = List.of(start);
    pair.replica.readerLosses = List.of(start);
  }

  private static OpenQuery query(long id) {
    return new OpenQuery(id, 5, 5);
  }

  @Test
  void aReplicaCannotChooseWhichVersionAServingPrimaryReads() {
    pair.save("a");
    pair.replica.keptVersions.put(query(7), 0L);
    pair.primary.losePartner();
    pair.primary.regainPartner();
    pair.primary.flush();
    pair.settle();

    assertThat(pair.primary.keptVersions).isEmpty();
  }

  @Test
  void aMeetingThatTheReplicaNeverHeardTheEndOfLeavesAWriteFreeToBeGivenUp() {
    Image empty = pair.primary.disk();
    Image withA = pair.strand("a");
    pair.restart(pair.primary, empty);
    pair.settle();
    Image withB = pair.strand("b");
    pair.restart(pair.primary, withA);
    pair.runUntil(() -> isSending(pair.replica, ReplicationMessage.Confirm.class));
    pair.deliver(pair.replica);
    Image afterTheMeeting = pair.primary.disk();

    // A disk that has lost its metadata must take all its writes to have been read.
    pair.restart(pair.primary, new Image(withB.entries(), withB.firstLogged(), new byte[0], 0));
    pair.settle();
    pair.restart(pair.primary, afterTheMeeting);
    pair.settle();

    assertThat(pair.primary.status().state()).isEqualTo(CopyState.SERVING);
    assertThat(latest(pair.primary)).containsExactly("b");
  }

  /** A replica that is killed can't note that it never confirmed "b", so neither write may go. */
  @Test
  void anAdoptedWriteIsNotOverruledEvenIfTheReplicaWasKilledMeanwhile() {
    Image empty = pair.primary.disk();
    Image withA = pair.strand("a");
    pair.restart(pair.primary, empty);
    pair.settle();
    Image withB = pair.strand("b");
    pair.restartBoth(withA, pair.replica.disk());
    pair.settle();
    assertThat(latest(pair.replica)).containsExactly("a");

    pair.restartBoth(withB, pair.replica.disk());
    pair.settle();
    assertThat(pair.primary.status().state()).isEqualTo(CopyState.CONFLICT);
    assertThat(pair.replica.status().state()).isEqualTo(CopyState.CONFLICT);
    assertThat(pair.replica.disk().content()).containsExactly("a");
    assertThat(pair.primary.disk().content()).containsExactly("b");

    pair.restart(pair.primary, Image.EMPTY);
    pair.settle();
    assertThat(latest(pair.primary)).containsExactly("a");
  }

  @Test
  void anEpochThatOnlyALostDiskHadOpenedIsNotUsedAgain() {
    Image before = pair.primary.disk();
    pair.restart(pair.primary, before);
    pair.runUntil(() -> isSending(pair.primary, ReplicationMessage.Open.class));
    long halfOpened = ReplicationFrame.decode(pair.primary.inFlight.element()).reconciliation();

    pair.restartBoth(before, pair.replica.disk());
    pair.settle();
    pair.save("a");
    assertThat(pair.primary.store().epochAt(1)).isNotEqualTo(halfOpened);
  }

  @Test
  void aFrameFromAnEarlierReconciliationIsIgnored() {
    var _ = pair.send("a");
    byte[] late = pair.primary.inFlight.remove();
    pair.restart(pair.primary, Image.EMPTY);
    pair.deliver(pair.primary);

    pair.replica.receive(late);
    pair.replica.flush();
    assertThat(pair.replica.disk().content()).isEmpty();
  }

  @Test
  void aReplicaWhoseKnockIsLostAsksForASignOfLife() {
    pair.restart(pair.replica, Image.EMPTY);
    pair.replica.event(Replicator::tick);
    assertThat(pair.replica.probed).isTrue();
  }

  @Test
  void aPeerBegunAfreshByMistakeDoesNotOverwriteTheRealOne() {
    pair.restart(pair.replica, pair.replica.disk());
    pair.settle();
    pair.restart(pair.replica, pair.replica.disk());
    pair.settle();
    pair.save("real");
    Image real = pair.replica.disk();
    pair.beginAfresh("mistake");

    pair.restart(pair.replica, real);
    pair.settle();
    assertThat(pair.replica.disk().content()).isEqualTo(List.of("real"));
    assertThat(pair.replica.status().serving()).isFalse();
    assertThat(pair.replica.status().reason()).contains("two histories");
  }
}
