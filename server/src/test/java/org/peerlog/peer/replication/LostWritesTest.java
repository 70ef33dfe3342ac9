package org.peerlog.peer.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.replication.Pair.latest;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.peer.replication.SimulatedStore.Image;

/** Two copies whose nodes remember a write that neither store has. */
class LostWritesTest {
  private final Pair pair = new Pair();

  @ParameterizedTest(name = "the primary''s disk is {0}, the replica''s {1}; {2} forgot")
  @CsvSource({
    "old, empty, primary", "old, empty, replica",
    "empty, old, primary", "empty, old, replica",
    "old, old, primary", "backup, empty, replica"
  })
  void oldDisksWaitUntilTheOwnerSigns(String primarys, String replicas, String forgetful) {
    pair.save("kept");
    Image old = pair.primary.disk();
    pair.save("lost");
    (forgetful.equals("primary") ? pair.primary : pair.replica).reached = Reached.NOTHING;
    pair.restartBoth(disk(primarys, old), disk(replicas, old));
    assertReportsLoss("had reached version 2", "--go-on-from 1-");
    assertThat(pair.send("refused")).isCompletedExceptionally();
    pair.restartBoth(pair.primary.disk(), pair.replica.disk());
    assertReportsLoss("had reached version 2");

    pair.signToGoOn();
    assertNoLoss();
    pair.save("new");
    assertThat(pair.replica.open(new Pin.AsOf(1))).isInstanceOf(Reading.Ready.class);
    assertThat(pair.replica.open(new Pin.AsOf(2))).isInstanceOf(Reading.VersionGone.class);
    assertThat(latest(pair.replica)).containsExactly("kept", "new");
  }

  @ParameterizedTest(name = "the primary was damaged: {0}")
  @ValueSource(booleans = {true, false})
  void anOldDiskDoesNotServeBesideACopyThatDamageHasEmptied(boolean atPrimary) {
    pair.save("first");
    Image old = pair.primary.disk();
    pair.save("second");
    Image right = pair.replica.disk();
    Image unreadable = Image.EMPTY.setAside(0);
    pair.restartBoth(atPrimary ? unreadable : old, atPrimary ? old : unreadable);
    pair.settle();
    assertThat(List.of(pair.primary, pair.replica)).noneMatch(node -> node.status().serving());
    assertThat(pair.primary.status().reason()).contains("had reached version 2");

    pair.restart(atPrimary ? pair.replica : pair.primary, right);
    pair.settle();
    assertThat(latest(pair.primary)).containsExactly("first", "second");
    assertNoLoss();
  }

  @ParameterizedTest(name = "at the primary: {0}")
  @ValueSource(booleans = {true, false})
  void oneLostDiskIsRebuiltWithNoSignatureThoughBothNodesRestart(boolean atPrimary) {
    pair.save("first", "second");
    pair.restartBoth(
        atPrimary ? Image.EMPTY : pair.primary.disk(),
        atPrimary ? pair.replica.disk() : Image.EMPTY);
    pair.settle();
    pair.save("third");
    assertThat(latest(pair.replica)).containsExactly("first", "second", "third");
    assertNoLoss();
  }

  @Test
  void aStrandedWriteIsNotReadAtTheNumberOfALostOne() {
    pair.save("kept");
    pair.primary.tick(Replicator.UNSAVED_TICKS);
    Image kept = pair.primary.disk();
    Image stranded = pair.strand("stranded");
    pair.restart(pair.primary, kept);
    pair.settle();
    pair.save("lost");

    pair.restartBoth(stranded, Image.EMPTY);
    pair.signToGoOn();
    assertThat(pair.primary.open(new Pin.AsOf(1))).isInstanceOf(Reading.Ready.class);
    assertThat(pair.primary.open(new Pin.AsOf(2))).isInstanceOf(Reading.VersionGone.class);
  }

  @Test
  void aSignatureDoesNotGiveUpWritesThatCameAfterIt() {
    pair.save("kept");
    pair.signToGoOn();
    Image old = pair.primary.disk();
    pair.save("later");
    pair.restartBoth(old, Image.EMPTY);
    assertReportsLoss("had reached version 2");
  }

  @Test
  void anOperatorsChoiceOfHistoryIsFinalOnceThatIsWrittenTo() {
    pair.save("one", "two");
    Image real = pair.primary.disk();
    pair.beginAfresh("rival");
    Image rival = pair.replica.disk();
    pair.restart(pair.primary, real);
    pair.settle();
    assertThat(pair.primary.status().state()).isEqualTo(CopyState.CONFLICT);

    pair.restartBoth(Image.EMPTY, rival);
    pair.settle();
    pair.restartBoth(real, Image.EMPTY);
    pair.settle();
    pair.save("three");
    assertNoLoss();
    long three = pair.primary.status().version();
    assertThat(three).isGreaterThan(rival.entries().size());
    pair.restartBoth(Image.EMPTY, rival);
    assertReportsLoss("had reached version " + three);
  }

  @Test
  void twoUnreadableNotesVouchForNothing() {
    pair.save("kept");
    pair.primary.reached = Reached.UNREADABLE;
    pair.replica.reached = Reached.UNREADABLE;
    pair.restartBoth(pair.primary.disk(), Image.EMPTY);
    assertReportsLoss("can't be read");
    pair.signToGoOn();
    assertThat(SkippedVersions.isSkipped(2, pair.replica.store())).isTrue();
    assertThat(latest(pair.replica)).containsExactly("kept");
  }

  @ParameterizedTest(name = "at the primary: {0}; both went back: {1}")
  @CsvSource({"true, true", "false, true", "true, false", "false, false"})
  void aWitnessDoesNotKnowHowManyWritesWereLost(boolean atPrimary, boolean haveBothGoneBack) {
    SimulatedNode noter = atPrimary ? pair.primary : pair.replica;
    pair.save("kept");
    Image old = noter.disk();
    Reached oldNote = noter.reached;
    pair.save("seen");
    Reached witnessed = noter.reached;
    pair.save("unseen 1", "unseen 2");
    for (SimulatedNode node :
        haveBothGoneBack ? List.of(pair.primary, pair.replica) : List.of(noter)) {
      node.replaceDisk(old);
      node.reached = oldNote;
    }
    noter.returnedNotes.add(witnessed);
    pair.restartBoth(pair.primary.disk(), pair.replica.disk());
    pair.settle();
    if (haveBothGoneBack) {
      pair.signToGoOn();
    }
    pair.restartBoth(pair.primary.disk(), pair.replica.disk());
    pair.settle();
    assertNoLoss();
    assertThat(pair.replica.status().version() == 4).isNotEqualTo(haveBothGoneBack);
    assertThat(SkippedVersions.isSkipped(4, pair.replica.store())).isEqualTo(haveBothGoneBack);
    assertThat(SkippedVersions.isSkipped(5, pair.replica.store())).isEqualTo(haveBothGoneBack);
  }

  @ParameterizedTest(name = "the backup is put at {0}; the old folders have notes: {1}")
  @CsvSource({
    "primary, true", "primary, false",
    "replica, true", "replica, false",
    "neither, true"
  })
  void noRestoreBesideOldFoldersUsesANumberAgain(String where, boolean haveNotes) {
    pair.save("kept");
    Image backup = pair.primary.disk().asBackup(pair.primary.status().stamp());
    Reached oldNote = haveNotes ? pair.primary.reached : Reached.NOTHING;
    pair.save("lost");

    for (int restores = 0; restores < 2; restores++) {
      long lost = pair.primary.status().version();
      pair.primary.reached = oldNote;
      pair.replica.reached = oldNote;
      switch (where) {
        case "primary" -> pair.restartBoth(backup, Image.EMPTY);
        case "replica" -> pair.restartBoth(Image.EMPTY, backup);
        default -> pair.beginAfresh("kept");
      }
      pair.settle();
      pair.save("new");

      assertThat(pair.replica.status().version()).isGreaterThan(lost);
      assertThat(pair.replica.open(new Pin.AsOf(lost))).isInstanceOf(Reading.VersionGone.class);
      assertThat(latest(pair.replica)).containsExactly("kept", "new");
    }
  }

  @ParameterizedTest(name = "at the primary: {0}; the peer has been written since: {1}")
  @CsvSource({"true, true", "false, true", "true, false", "false, false"})
  void aRestoreDoesNotSilenceALateWitness(boolean atPrimary, boolean isWritten) {
    SimulatedNode noter = atPrimary ? pair.primary : pair.replica;
    pair.save("kept");
    Image backup = pair.primary.disk().asBackup(pair.primary.status().stamp());
    Reached oldNote = noter.reached;
    pair.save("seen");
    Reached witnessed = noter.reached;
    pair.save("seen by another");
    Reached witnessedByAnother = noter.reached;
    pair.primary.reached = oldNote;
    pair.replica.reached = oldNote;
    pair.restartBoth(backup, Image.EMPTY);
    pair.settle();
    if (isWritten) {
      pair.save("new");
    }

    handBack(oldNote, noter);
    assertThat(pair.primary.status().paired()).isTrue();
    handBack(witnessed, noter);
    assertReportsLoss("had reached version 2");
    pair.restartBoth(pair.primary.disk(), pair.replica.disk());
    assertReportsLoss("had reached version 2");

    pair.signToGoOn();
    handBack(witnessed, noter);
    handBack(witnessedByAnother, noter);
    pair.save("last");
    assertNoLoss();
    assertThat(latest(pair.replica).contains("new")).isEqualTo(isWritten);
  }

  @Test
  void nodesFromBeforeASignatureDoNotGiveUpALaterWriteByIt() {
    pair.save("kept");
    Image backup = pair.primary.disk().asBackup();
    pair.save("given up");
    Reached oldNote = pair.primary.reached;
    CopyRecord oldRecord = pair.primary.record;
    pair.restartBoth(backup, Image.EMPTY);
    pair.signToGoOn();
    pair.save("seen");
    Reached witnessed = pair.primary.reached;

    pair.primary.reached = oldNote;
    pair.replica.reached = oldNote;
    pair.primary.record = oldRecord;
    pair.restartBoth(backup, Image.EMPTY);
    pair.settle();
    handBack(oldNote, pair.primary);
    assertThat(pair.primary.status().paired()).isTrue();
    handBack(witnessed, pair.primary);
    assertReportsLoss("had reached version " + witnessed.place().version());
  }

  @Test
  void aLateWitnessDoesNotStopAPeerThatHasBegunAfresh() {
    pair.save("seen");
    Reached witnessed = pair.primary.reached;
    pair.primary.reached = Reached.NOTHING;
    pair.replica.reached = Reached.NOTHING;
    pair.beginAfresh("rules");
    handBack(witnessed, pair.primary);
    assertThat(pair.primary.status().paired()).isTrue();
  }

  @Test
  void aSecondRestoreOfAWholeBackupNeedsNoSignature() {
    pair.save("kept");
    Image backup = pair.primary.disk().asBackup(pair.primary.status().stamp());
    restore(backup);
    long first = pair.primary.status().version();
    restore(backup);

    assertThat(pair.primary.status().paired()).isTrue();
    assertThat(pair.primary.status().version()).isGreaterThan(first);
    assertThat(pair.replica.open(new Pin.AsOf(first))).isInstanceOf(Reading.Ready.class);
  }

  @ParameterizedTest(name = "the old disk is the primary''s: {0}")
  @ValueSource(booleans = {true, false})
  void neitherAWitnessNorADiskFromBetweenTwoRestoresStopsThePeer(boolean atPrimary) {
    pair.save("kept");
    Image backup = pair.primary.disk().asBackup(pair.primary.status().stamp());
    Reached oldNote = pair.primary.reached;
    restore(backup);
    Reached witnessed = pair.primary.reached;
    Image between = pair.primary.disk();
    pair.primary.reached = oldNote;
    pair.replica.reached = oldNote;
    restore(backup);
    pair.save("later");

    handBack(witnessed, pair.primary);
    assertThat(pair.primary.status().paired()).isTrue();
    pair.restart(atPrimary ? pair.primary : pair.replica, between);
    pair.settle();
    assertThat(latest(pair.primary)).containsExactly("kept", "later");
    assertThat(latest(pair.replica)).containsExactly("kept", "later");
  }

  @Test
  void machinesThatGoBackBeforeASkipWhichAWitnessSawSkipAgain() {
    pair.save("kept");
    Image old = pair.primary.disk();
    Reached oldNote = pair.primary.reached;
    pair.save("given up");
    restore(old.asBackup());
    pair.signToGoOn();
    pair.primary.returnedNotes.add(pair.primary.reached);
    pair.primary.reached = oldNote;
    pair.replica.reached = oldNote;
    pair.restartBoth(old, old);
    pair.settle();
    pair.save("new");

    assertThat(pair.primary.open(new Pin.AsOf(2))).isInstanceOf(Reading.VersionGone.class);
  }

  @Test
  void aWriteIsTakenOnTheVersionBeforeARestoreUntilAnotherFollows() {
    pair.save("kept");
    pair.restartBoth(
        pair.primary.disk(), pair.primary.disk().asBackup(pair.primary.status().stamp()));
    pair.settle();
    var resent = pair.send(SimulatedStore.write("resent", 1));
    var again = pair.send(SimulatedStore.write("again", 1));
    pair.settle();

    assertThat(resent).isCompleted();
    assertThat(again).isCompletedExceptionally();
    assertThat(latest(pair.replica)).containsExactly("kept", "resent");
  }

  @Test
  void aWriteForALostVersionIsNotTakenOnAStrandedWriteOfThatNumber() {
    pair.save("kept");
    pair.primary.tick(Replicator.UNSAVED_TICKS);
    Image kept = pair.primary.disk();
    Image stranded = pair.strand("stranded");
    pair.restart(pair.primary, kept);
    pair.settle();
    pair.save("lost");
    pair.restartBoth(stranded, Image.EMPTY);
    pair.signToGoOn();
    var outcome = pair.send(SimulatedStore.write("on the lost one", 2));
    pair.settle();

    assertThat(outcome.exceptionNow()).isInstanceOf(ConflictException.class);
  }

  @Test
  void aPowerCutTakesNoNoteOfAnAcknowledgedWrite() {
    pair.save("kept");
    pair.replica.syncReached(); // As the system does, within half a minute.
    Image old = pair.primary.disk();
    pair.save("lost");
    pair.primary.cutPower();
    pair.replica.cutPower();
    pair.restartBoth(old, old);

    assertReportsLoss("had reached version 2");
  }

  @Test
  void thePrimarysNoteAloneShowsALossAfterAPowerCut() {
    pair.save("kept");
    pair.primary.syncReached(); // As the system does, within half a minute.
    Image old = pair.primary.disk();
    pair.save("lost");
    pair.primary.cutPower();
    pair.replica.cutPower();
    pair.replica.reached = Reached.NOTHING;
    pair.replica.record = null;
    pair.restartBoth(old, Image.EMPTY);

    assertReportsLoss("had reached version 2");
  }

  @ParameterizedTest(name = "the owner had signed: {0}")
  @ValueSource(booleans = {true, false})
  void aSignatureStillCountsOnceTheDirectoryHasForgottenIt(boolean isSigned) {
    pair.save("kept");
    Image backup = pair.primary.disk().asBackup(pair.primary.status().stamp());
    Reached oldNote = pair.primary.reached;
    pair.save("seen");
    Reached witnessed = pair.primary.reached;
    pair.primary.reached = oldNote;
    pair.replica.reached = oldNote;
    restore(backup);
    if (isSigned) {
      pair.signToGoOn();
    }
    for (int placements = 0; placements <= Roster.MOST; placements++) {
      pair.place(null);
    }
    pair.restartBoth(pair.primary.disk(), pair.replica.disk());
    handBack(witnessed, pair.primary);

    assertThat(pair.primary.status().paired()).isEqualTo(isSigned);
  }

  @Test
  void aLogThatSkippedTheNumberOfTheSignedWriteDoesNotHaveIt() {
    pair.save("kept");
    Image early = pair.primary.disk().asBackup();
    Reached oldNote = pair.primary.reached;
    pair.save("wanted");
    Image whole = pair.primary.disk().asBackup();
    restore(early);
    pair.signToGoOn();
    pair.save("unwanted");
    Image skipped = pair.primary.disk().asBackup();
    restore(whole);
    pair.signToGoOn();
    pair.primary.reached = oldNote;
    pair.replica.reached = oldNote;
    restore(skipped);

    assertReportsLoss("has signed to go on from 2-");
  }

  private void restore(Image backup) {
    pair.restartBoth(backup, Image.EMPTY);
    pair.settle();
  }

  private void handBack(Reached note, SimulatedNode noter) {
    noter.returnedNotes.add(note);
    noter.flush();
    pair.settle();
  }

  @Test
  void aServingPrimaryAnswersNothingWhileItsReplicaRemembersALostWrite() {
    pair.save("kept");
    Reached right = pair.replica.reached;
    pair.replica.reached = Reached.at(new Position(1000, 7), 0);
    pair.restart(pair.replica, pair.replica.disk());
    assertReportsLoss("had reached version 1000");

    pair.replica.reached = right;
    pair.restart(pair.replica, pair.replica.disk());
    pair.settle();
    assertThat(pair.primary.status().version()).isEqualTo(1);
  }

  @Test
  void aReplicasHostCouldAsWellStopThePrimaryByClaimingAnotherHistory() {
    pair.save("kept");
    var invented = new Entry(1, 7, new byte[] {'x'});
    pair.restart(pair.replica, new Image(List.of(invented), 1, new byte[0]));
    pair.settle();

    assertThat(pair.primary.status().state()).isEqualTo(CopyState.CONFLICT);
  }

  @Test
  void noneOfThreeCopiesAnswersWhileOneRemembersALostWrite() {
    var peer = new PlacedPeer(new SplittableRandom(1), 1000, List.of(0, 1, 2));
    assertThat(peer.heal()).isTrue();
    peer.kill(2);
    peer.node(2).reached = Reached.at(new Position(1000, 7), peer.node(2).reached.placedAtMillis());
    assertThat(peer.heal()).isFalse();

    for (int node : peer.placement()) {
      CompletableFuture<Boolean> isAnswered = peer.read(node);
      peer.pass(30);
      assertThat(isAnswered).isCompletedWithValue(false);
    }
  }

  @Test
  void aServingPrimarySkipsTheNumbersThatTheOwnerGivesUp() {
    pair.save("kept");
    pair.replica.reached = Reached.at(new Position(5, 7), 0);
    pair.restart(pair.replica, pair.replica.disk());
    pair.settle();
    pair.signToGoOn();
    pair.save("new");
    assertThat(pair.primary.open(new Pin.AsOf(2))).isInstanceOf(Reading.VersionGone.class);
    assertThat(SkippedVersions.isSkipped(5, pair.replica.store())).isTrue();
    assertThat(latest(pair.replica)).containsExactly("kept", "new");
  }

  @Test
  void aReplicasWordSkipsOnlySoManyVersions() {
    pair.save("kept");
    pair.replica.reached = new Reached(Position.START, new Position(1L << 60, 7), 0);
    pair.restartBoth(pair.primary.disk(), pair.replica.disk());
    pair.settle();
    assertThat(pair.replica.status().version()).isBetween(1L, 100L);
  }

  @ParameterizedTest(
      name = "the backup has the order''s version: {0}; the primary''s note is old: {1}")
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void aBackupDoesNotBringForgottenVersionsBack(boolean isRecent, boolean isNoteOld) {
    pair.save("secret");
    Reached oldNote = pair.primary.reached;
    Image early = pair.primary.disk().asBackup();
    pair.save("removed");
    Image recent = pair.primary.disk().asBackup();
    pair.primary.event(copy -> copy.forget(2, Pair.receipt(new CompletableFuture<>())));
    pair.primary.flush();
    pair.settle();
    pair.primary.reached = isNoteOld ? oldNote : pair.primary.reached;
    pair.restartBoth(isRecent ? recent : early, Image.EMPTY);
    pair.settle();
    if (!isRecent) {
      pair.signToGoOn();
    }
    assertThat(pair.primary.open(new Pin.AsOf(1))).isInstanceOf(Reading.VersionGone.class);
    assertThat(pair.replica.open(new Pin.AsOf(1))).isInstanceOf(Reading.VersionGone.class);
  }

  @Test
  void anEmptiedPrimaryTakesNoWriteThatItsReplicasHostHasAdded() {
    var peer = new PlacedPeer(new SplittableRandom(1), 1000, List.of(0, 1));
    assertThat(peer.heal()).isTrue();
    var _ = peer.write(0, 0);
    peer.deliverAll();
    peer.kill(0);
    peer.kill(1);
    peer.node(0).replaceDisk(Image.EMPTY);
    peer.node(1).store().append(List.of(new Entry(2, 7, new byte[] {'x'})));
    assertThat(peer.heal()).isFalse();
    assertThat(peer.node(0).status().reason()).contains("with no proof");
  }

  @ParameterizedTest(name = "a write followed the backup: {0}")
  @ValueSource(booleans = {true, false})
  void theOwnerIsToldWhatItGivesUpByBelievingABackupAtTheReplica(boolean lacksAWrite) {
    var peer = new PlacedPeer(new SplittableRandom(1), 1000, List.of(0, 1));
    assertThat(peer.heal()).isTrue();
    var _ = peer.write(0, 0);
    peer.deliverAll();
    Image backup = peer.node(0).disk().asBackup();
    peer.place(List.of(2, 1), false);
    assertThat(peer.heal()).isTrue();
    if (lacksAWrite) {
      var _ = peer.write(2, 0);
      peer.deliverAll();
    } else {
      peer.goOnFrom = Position.endOf(peer.node(2).store()).place();
      restore(peer, backup, Image.EMPTY);
      peer.place(List.of(2, 1), true);
      assertThat(peer.heal()).isTrue();
      peer.goOnFrom = null;
      peer.place(List.of(2, 1), false);
      assertThat(peer.heal()).isTrue();
    }

    restore(peer, Image.EMPTY, backup);
    assertThat(peer.heal()).isFalse();
    String reason = peer.node(2).status().reason();
    assertThat(reason).contains("with no proof", "give up any write after version 1,");
    if (lacksAWrite) {
      assertThat(reason).contains("had reached version 2,");
    } else {
      assertThat(reason).doesNotContain("had reached");
    }
  }

  private static void restore(PlacedPeer peer, Image... disks) {
    peer.placement().forEach(peer::kill);
    for (int i = 0; i < disks.length; i++) {
      peer.node(peer.placement().get(i)).replaceDisk(disks[i]);
    }
  }

  @Test
  void anEmptiedPrimaryTakesNoWriteThatItsReplicasHostHasAltered() {
    pair.save("true");
    Entry real = pair.replica.disk().entries().getFirst();
    var forged = new Entry(real.version(), real.epoch(), new byte[] {'x'}, real.mac());
    pair.restartBoth(Image.EMPTY, new Image(List.of(forged), 1, pair.replica.disk().metadata()));
    pair.settle();
    assertThat(pair.primary.status().serving()).isFalse();
  }

  @Test
  void anEmptiedPrimaryOfThreeIsRebuiltFromTheHonestReplica() {
    var peer = new PlacedPeer(new SplittableRandom(1), 1000, List.of(0, 1, 2));
    assertThat(peer.heal()).isTrue();
    var _ = peer.write(0, 0);
    peer.deliverAll();
    Image real = peer.node(1).disk();
    List<Entry> forged =
        real.entries().stream()
            .map(each -> new Entry(each.version(), each.epoch(), new byte[] {'x'}, each.mac()))
            .toList();
    peer.kill(0);
    peer.kill(1);
    peer.node(0).replaceDisk(Image.EMPTY);
    peer.node(1).replaceDisk(new Image(forged, 1, real.metadata()));

    peer.start(0);
    peer.start(1);
    for (int round = 0; round < 20 && peer.node(0).store().lastVersion() == 0; round++) {
      peer.node(0).tick(1);
      peer.deliverAll();
    }
    assertThat(peer.node(0).disk().content()).isEqualTo(real.content());
  }

  @Test
  void anEarlierSignatureDoesNotExcuseAnAlteredWrite() {
    pair.save("true");
    pair.signToGoOn();
    Entry real = pair.replica.disk().entries().getLast();
    var forged = new Entry(real.version(), real.epoch(), new byte[] {'x'}, real.mac());
    pair.restartBoth(Image.EMPTY, new Image(List.of(forged), 1, pair.replica.disk().metadata()));
    pair.settle();

    assertThat(pair.primary.status().reason()).contains("not those written");
  }

  @Test
  void aPrimaryWithANewKeyTakesNoWriteThatItsReplicasHostHasAltered() {
    var peer = new PlacedPeer(new SplittableRandom(1), 1000, List.of(0, 1));
    assertThat(peer.heal()).isTrue();
    var _ = peer.write(0, 0);
    peer.deliverAll();
    Image disk = peer.node(1).disk();
    Entry real = disk.entries().getFirst();
    var forged = new Entry(real.version(), real.epoch(), new byte[] {'x'}, real.mac());
    peer.kill(0);
    peer.kill(1);
    peer.node(1).replaceDisk(new Image(List.of(forged), 1, disk.metadata()));
    peer.goOnFrom = new Position(real.version(), real.epoch()).place();
    peer.place(List.of(2, 1), true);

    assertThat(peer.heal()).isFalse();
    assertThat(peer.node(2).status().serving()).isFalse();
    assertThat(peer.node(2).status().reason()).contains("not those written");

    peer.place(List.of(2, 1), true); // The owner now signs for it knowingly.
    assertThat(peer.heal()).isTrue();
  }

  private void assertReportsLoss(String... words) {
    pair.settle();
    for (SimulatedNode node : List.of(pair.primary, pair.replica)) {
      assertThat(node.status().serving()).isFalse();
      assertThat(node.status().reason()).contains(words);
    }
  }

  private void assertNoLoss() {
    assertThat(List.of(pair.primary, pair.replica))
        .allMatch(node -> node.status().lostWrites().isEmpty());
  }

  private static Image disk(String kind, Image old) {
    return switch (kind) {
      case "old" -> old;
      case "backup" -> old.asBackup();
      default -> Image.EMPTY;
    };
  }
}
