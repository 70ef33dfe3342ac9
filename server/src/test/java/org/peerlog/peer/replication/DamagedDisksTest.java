package org.peerlog.peer.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.replication.Pair.latest;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.replication.SimulatedStore.Image;

/** One damaged disk is made good. Where two have lost the same writes, neither copy serves. */
class DamagedDisksTest {
  private final Pair pair = new Pair();

  @BeforeEach
  void writeAndBeginAnotherEpoch() {
    pair.save("a", "b", "c");
    pair.restart(pair.replica, pair.replica.disk());
    pair.settle();
  }

  @Test
  void aPrimaryThatLostEntriesFromBeforeItsEpochTakesThemFromTheReplica() {
    pair.restart(pair.primary, pair.primary.disk().withoutLast(1));
    pair.settle();
    assertThat(latest(pair.primary)).containsExactly("a", "b", "c");
  }

  @Test
  void twoLogsThatLostTheSameEntryDoNotServeUntilASoundDiskComesBack() {
    Image sound = pair.replica.disk();
    pair.restartBoth(pair.primary.disk().withoutLast(1), sound.withoutLast(2));
    assertNeitherServes();
    assertThat(pair.primary.status().reason())
        .contains("reached version 3", "This one goes up to version 2 and the other up to 1");

    pair.restart(pair.replica, sound);
    pair.settle();
    assertThat(latest(pair.primary)).containsExactly("a", "b", "c");
  }

  @ParameterizedTest(name = "at the primary: {0}")
  @ValueSource(booleans = {true, false})
  void anUnreadableStoreBesideAnEmptyDiskDoesNotPassForANewPeer(boolean atPrimary) {
    Image damaged = pair.primary.disk().withoutMetadata().setAside(0);
    pair.restartBoth(atPrimary ? damaged : Image.EMPTY, atPrimary ? Image.EMPTY : damaged);
    assertNeitherServes();
  }

  @Test
  void twoLogsThatLoseTheirEndAfterACleanStopDoNotServe() {
    pair.save("d");
    pair.primary.stop();
    pair.replica.stop();
    pair.restartBoth(pair.primary.disk().withoutLast(1), pair.replica.disk().withoutLast(1));
    assertNeitherServes();
  }

  @Test
  void norAfterACrashThatCameASecondAfterTheLastWrite() {
    pair.save("d");
    pair.primary.tick(Replicator.UNSAVED_TICKS);
    pair.restartBoth(pair.primary.disk().withoutLast(1), Image.EMPTY);
    assertNeitherServes();
  }

  @Test
  void aDamagedNoteForgetsAtMostAMinuteOfWrites() {
    for (int second = 0; second <= Epochs.NOTES_PER_SAVE; second++) {
      pair.save("w" + second);
      pair.primary.tick(Replicator.UNSAVED_TICKS);
    }
    pair.restartBoth(pair.primary.disk().withNote(new byte[0]).withoutLast(1), Image.EMPTY);
    assertNeitherServes();
  }

  @Test
  void aReplicaThatFindsDamageBeforeAnyMeetingRemembersHowFarItsStoreWent() {
    Image old = pair.primary.disk();
    pair.save("d");
    pair.restart(pair.replica, pair.replica.disk());
    pair.replica.setAside();
    pair.restartBoth(old, pair.replica.disk());
    assertNeitherServes();
  }

  @ParameterizedTest(name = "at the primary: {0}")
  @ValueSource(booleans = {true, false})
  void aHalfRebuiltCopyDoesNotServeItsHalf(boolean atPrimary) {
    pair.save("a long write", "another one", "and a third");
    SimulatedNode emptied = atPrimary ? pair.primary : pair.replica;
    pair.primary.secret = 7; // A primary takes its own writes back only all at once.
    pair.restart(emptied, Image.EMPTY);
    pair.runUntil(() -> emptied.store().lastVersion() > 0);
    Image half = emptied.disk();
    pair.restartBoth(atPrimary ? half : Image.EMPTY, atPrimary ? Image.EMPTY : half);
    assertNeitherServes();

    pair.restart(emptied, half.asBackup()); // The operator accepts the loss.
    pair.signToGoOn();
    assertThat(latest(pair.primary)).isEqualTo(half.content());
  }

  @Test
  void norDoesAPrimaryWhoseCheckedRebuildWasCutShort() {
    pair.save("a long write", "another one", "and a third");
    pair.restart(pair.primary, Image.EMPTY);
    pair.runUntil(() -> Pair.isSending(pair.replica, ReplicationMessage.Piece.class));
    pair.runUntil(() -> !pair.primary.inFlight.isEmpty());
    assertThat(pair.primary.store().lastVersion()).isZero();
    pair.restartBoth(pair.primary.disk(), Image.EMPTY);
    assertNeitherServes();
  }

  @Test
  void norIfItsSourceWasKilledBeforeItCouldNoteItsLastWrites() {
    pair.save("a long write", "another one", "and a third");
    pair.restartBoth(pair.primary.disk(), Image.EMPTY);
    pair.runUntil(() -> pair.replica.store().lastVersion() > 3);
    pair.restartBoth(Image.EMPTY, pair.replica.disk());
    assertNeitherServes();
  }

  @Test
  void aLongerHistoryDoesNotStandInForTheOneThatADamagedCopyKnew() {
    Image backup = pair.primary.disk().asBackup();
    pair.save("d");
    pair.replica.stop();
    Image damaged = pair.replica.disk().withoutLast(1);
    pair.restartBoth(backup, Image.EMPTY);
    pair.signToGoOn();
    pair.save("other 1", "other 2");
    pair.restart(pair.replica, damaged);
    assertNeitherServes();
  }

  @Test
  void twoEmptiedDisksServeOnlyOnceTheOwnerSaysToBeginAfresh() {
    long lost = pair.primary.status().version();
    pair.restartBoth(Image.EMPTY, Image.EMPTY);
    assertNeitherServes();
    assertThat(pair.send("a fact")).isCompletedExceptionally();
    assertNeitherServes();

    var routine = pair.send(new Write.Rules("as every night"));
    assertNeitherServes();
    assertThat(routine.exceptionNow()).isInstanceOf(ConflictException.class);

    var outcome = pair.send(Write.Rules.afresh("afresh"));
    pair.settle();
    assertThat(outcome).isCompletedWithValue(pair.replica.status().version());
    assertThat(SkippedVersions.isSkipped(lost, pair.replica.store())).isTrue();
    assertThat(latest(pair.replica)).containsExactly("afresh");
  }

  @ParameterizedTest(name = "at the primary: {0}")
  @ValueSource(booleans = {true, false})
  void anUnreadableStoreOfAPeerThatHadNoWriteNeedsNoOperator(boolean atPrimary) {
    var unwritten = new Pair();
    Image sound = unwritten.primary.disk();
    unwritten.restartBoth(
        atPrimary ? sound.setAside(0) : sound, atPrimary ? sound : sound.setAside(0));
    unwritten.settle();
    unwritten.save("a");
  }

  private void assertNeitherServes() {
    pair.settle();
    assertThat(List.of(pair.primary, pair.replica))
        .allMatch(node -> node.status().state() == CopyState.CONFLICT);
  }
}
