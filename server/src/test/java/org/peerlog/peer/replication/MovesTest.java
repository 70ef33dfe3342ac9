package org.peerlog.peer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.peer.membership.OwnerChoices;
import org.peerlog.peer.replication.MovingPeer.Host;
import org.peerlog.peer.replication.SimulatedStore.Image;

/**
 * Scripted moves, with none of the authority's checks. The peer begins on a and b, with one write.
 * Every step is also held to {@link MovingPeer#observe}.
 */
class MovesTest {
  private final MovingPeer peer = new MovingPeer(new SplittableRandom(1), 1000);
  private final Host a = peer.host(0);
  private final Host b = peer.host(1);
  private final Host c = peer.host(2);
  private final Host d = peer.host(3);

  @BeforeEach
  void takeAFirstWrite() {
    assertThat(takesAWrite()).isTrue();
  }

  @Test
  void aMoveNeedsNoSignatureEvenAfterEveryNodeHasRestarted() {
    peer.hosts.forEach(Host::crash);
    place(a, c);
    assertThat(takesAWrite()).isTrue();
    place(c, d);
    place(c, b);
    assertThat(takesAWrite()).isTrue();
  }

  @Test
  void aFormerCopyWhoseDataIsGoneStillKnowsOfAWriteThatAnOldSurvivorLacks() {
    Image old = a.copy.disk();
    assertThat(takesAWrite()).isTrue();
    a.crashOnto(old);
    a.copy.reached = Reached.NOTHING;
    b.crashOnto(Image.EMPTY);
    place(a, c);
    assertWaits("had reached version 2");
  }

  @ParameterizedTest(name = "the primary has the old disk: {0}; node {1} has lost its own folder")
  @CsvSource({"true, 0", "true, 2", "false, 0", "false, 2"})
  void aMovedPeerWaitsOnAnOldDiskBesideAnEmptiedOneAfterEachLoss(boolean atPrimary, int forgetful) {
    place(a, c);
    settle();
    signOff(a, c, peer.seen.place());
    assertThat(takesAWrite()).isTrue();
    Image old = a.copy.disk();
    assertThat(takesAWrite()).isTrue();
    Image right = c.copy.disk();
    a.crashOnto(atPrimary ? old : Image.EMPTY);
    c.crashOnto(atPrimary ? Image.EMPTY : old);
    peer.host(forgetful).copy.reached = Reached.NOTHING;
    assertWaits("had reached version 3, and no copy has it now");

    c.crashOnto(right);
    assertThat(takesAWrite()).isTrue();
  }

  /** An order to forget makes no entry, so the log that comes back still ends in its own work. */
  @ParameterizedTest(name = "to its {0} disk, through node {1}")
  @CsvSource({"old, 1", "old, 2", "empty, 1", "empty, 2"})
  void aPrimaryThatComesBackTakesAnOrderToForgetWhereverItIsKilled(String disk, int other) {
    for (int killedAt = 0, syncs = 1; killedAt <= syncs; killedAt++) {
      var fresh = new MovesTest();
      fresh.takeAFirstWrite();
      syncs =
          Math.max(syncs, fresh.forgetElsewhereAndComeBack(disk.equals("empty"), other, killedAt));
    }
  }

  /** Returns how many syncs the way back took. */
  private int forgetElsewhereAndComeBack(boolean isEmptied, int other, int killedAt) {
    assertThat(takesAWrite()).isTrue();
    Image old = a.copy.disk();
    place(peer.host(other), other == b.node ? a : b);
    settle();
    var order = new CompletableFuture<Long>();
    peer.host(other).copy.event(copy -> copy.forget(2, Pair.receipt(order)));
    settle();
    assertThat(order).isCompletedWithValue(2L);

    a.crashOnto(isEmptied ? Image.EMPTY : old);
    var syncs = new AtomicInteger();
    a.copy.diskHazard =
        () -> {
          if (syncs.incrementAndGet() == killedAt) {
            throw new SimulatedNode.Crash();
          }
        };
    place(a, b);
    settle();
    a.copy.diskHazard = () -> {};
    assertThat(takesAWrite()).isTrue();
    assertThat(a.copy.open(new Pin.AsOf(1))).isInstanceOf(Reading.VersionGone.class);
    assertThat(a.copy.open(new Pin.AsOf(2))).isInstanceOf(Reading.Ready.class);
    return syncs.get();
  }

  @ParameterizedTest(name = "the replica''s disk is emptied: {0}")
  @ValueSource(booleans = {true, false})
  void twoCopiesThatBothLackAnOrderToForgetTakeItFromAFormerCopy(boolean isEmptied) {
    assertThat(takesAWrite()).isTrue();
    place(c, b);
    settle();
    Image old = b.copy.disk();
    var order = new CompletableFuture<Long>();
    c.copy.event(copy -> copy.forget(2, Pair.receipt(order)));
    settle();
    assertThat(order).isCompletedWithValue(2L);

    b.crashOnto(isEmptied ? Image.EMPTY : old);
    place(a, b);
    assertThat(takesAWrite()).isTrue();
    assertThat(a.copy.open(new Pin.AsOf(1))).isInstanceOf(Reading.VersionGone.class);
    assertThat(b.copy.open(new Pin.AsOf(1))).isInstanceOf(Reading.VersionGone.class);
  }

  @Test
  void aReplicasHostCannotEraseThePastOfAPrimaryThatHasComeBackAndOpenedAnEpoch() {
    assertThat(takesAWrite()).isTrue();
    place(c, b);
    settle();
    place(a, b);
    settle();
    a.crash();
    b.crashOnto(b.copy.disk().with(new Forgotten(2, 12345)));
    assertThat(takesAWrite()).isTrue();
    assertThat(a.copy.open(new Pin.AsOf(1))).isInstanceOf(Reading.Ready.class);
  }

  @Test
  void aNewcomerIsFilledButDoesNotServeUntilTheFormerCopyHasAnswered() {
    b.isCutOff = true;
    place(a, c);
    assertThat(takesAWrite()).isFalse();
    assertThat(a.copy.status().serving()).isTrue();
    assertThat(c.copy.disk().content()).isEqualTo(peer.acknowledged);
    assertThat(c.copy.status().state()).isEqualTo(CopyState.WAITING_FOR_PARTNER);
    assertThat(List.of(reason(a), reason(c)))
        .allMatch(reason -> reason.contains("the former copy, on node n1,"))
        .allMatch(
            reason -> reason.endsWith("acme --primary n0.pem --replica n2.pem --former-is-off`"));

    b.isCutOff = false;
    assertThat(takesAWrite()).isTrue();
  }

  @Test
  void signingALostMachineOffIsEnoughWhileTheSurvivorServes() {
    signOff(a, c, null);
    assertThat(takesAWrite()).isTrue();
  }

  @Test
  void aSurvivorThatHasBeenStampedMayRestartBeforeTheNewcomerRuns() {
    signOff(a, c, null);
    c.isCutOff = true;
    settle();
    a.crash();
    c.isCutOff = false;
    assertThat(takesAWrite()).isTrue();
  }

  @Test
  void aSurvivorThatHasRestartedNeedsThePlaceThatItsStatusPrints() {
    a.crash();
    b.isDestroyed = true;
    signOff(a, c, null);
    assertWaits("--former-is-off --go-on-from " + peer.seen.place() + "`");
    signOff(a, c, new LogPlace(2, 7));
    assertWaits("the owner has signed to go on from 2-7");
    signOff(a, c, peer.seen.place());
    assertThat(takesAWrite()).isTrue();
  }

  @Test
  void aCopyThatWaitsForItsPartnerSaysWhereItsLogEnds() {
    b.isCutOff = true;
    a.crash();
    assertWaits("log ends at " + peer.seen.place());
  }

  @Test
  void aSignatureDoesNotCoverAMachineThatHasHeldThePeerSince() {
    signOff(a, c, null);
    place(a, b);
    assertThat(takesAWrite()).isTrue();
    b.isCutOff = true;
    place(a, c);
    assertThat(takesAWrite()).isFalse();
  }

  @Test
  void aServingCopyAsksTheMachinesOfPlacementsThatItMissed() {
    place(a, c);
    place(a, d);
    c.isCutOff = true;
    assertThat(takesAWrite()).isFalse();
    assertThat(reason(a)).contains("on node n2");
  }

  @Test
  void aMachineThatLeftBeforeTheLastStampIsNotAskedAgain() {
    place(a, c);
    assertThat(takesAWrite()).isTrue();
    b.isCutOff = true;
    List.of(a, c).forEach(Host::crash);
    place(a, d);
    assertThat(takesAWrite()).isTrue();
  }

  @ParameterizedTest(name = "the survivor is the primary: {0}")
  @ValueSource(booleans = {true, false})
  void aSurvivorFromBeforeAnEarlierMoveIsComparedWithTheCopyThatItMissed(boolean isPrimary) {
    Image old = a.copy.disk();
    CopyRecord oldRecord = a.copy.record;
    place(a, c);
    assertThat(takesAWrite()).isTrue();
    a.crashOnto(old);
    a.copy.record = oldRecord;
    place(isPrimary ? a : d, isPrimary ? d : a);
    assertWaits("a copy had reached version 2 before it was moved");

    place(a, c);
    assertThat(takesAWrite()).isTrue();
  }

  @Test
  void aWriteThatTheSurvivorIsKnownNeverToHaveConfirmedDoesNotStopAMove() {
    strandAWrite();
    List.of(a, b).forEach(Host::crash);
    place(c, b);
    assertThat(takesAWrite()).isTrue();
    assertThat(peer.acknowledged).hasSize(2);
  }

  @Test
  void aWriteThatTheCopiesAdoptedLaterStopsAMoveFromAnOlderDisk() {
    strandAWrite();
    Image old = b.copy.disk();
    settle();
    assertThat(Pair.latest(b.copy)).hasSize(2);
    a.crash();
    b.crashOnto(old);
    place(c, b);
    assertWaits("a copy had reached version 2");
  }

  @Test
  void aWriteThatMayBeDisprovedDoesNotHideTheKnownOneBeforeIt() {
    Image old = b.copy.disk();
    assertThat(takesAWrite()).isTrue();
    strandAWrite();
    a.crash();
    b.crashOnto(old);
    place(c, b);
    assertWaits("a copy had reached version");
  }

  @Test
  void aReplacedMachinesFarewellIsEnoughForASurvivorThatServes() {
    peer.believesFarewells = false;
    var _ = replace(b, Image.EMPTY);
    assertThat(takesAWrite()).isTrue();
  }

  @ParameterizedTest(name = "it left with its peer: {0}, the disk is old: {1}, it lies: {2}")
  @CsvSource({
    "true, false, false, ''",
    "true, true, false, had reached version 2",
    "false, false, false, can't vouch",
    "false, true, false, had reached version 2",
    "false, true, true, can't vouch"
  })
  void aSurvivorThatHasRestartedBelievesOnlyAKeyThatLeftWithItsPeer(
      boolean isBelieved, boolean isOld, boolean lies, String wait) {
    peer.believesFarewells = isBelieved;
    peer.farewell = honest -> lies ? RollAnswer.ofNoStore(honest.process()) : honest;
    Image old = a.copy.disk();
    assertThat(takesAWrite()).isTrue();
    a.crashOnto(isOld ? old : a.copy.disk());
    var _ = replace(b, Image.EMPTY);
    if (wait.isEmpty()) {
      assertThat(takesAWrite()).isTrue();
    } else {
      assertWaits(wait);
    }
  }

  @ParameterizedTest(name = "with its data: {0}, beside a backup: {1}")
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aCopyOfAFolderWithANewKeyDoesNotAnswerForItsOriginal(boolean hasData, boolean isRestored) {
    Image copied = hasData ? b.copy.disk() : Image.EMPTY;
    Image backup = a.copy.disk().asBackup(a.copy.status().stamp());
    assertThat(takesAWrite()).isTrue();
    b.isCutOff = true;
    if (isRestored) {
      a.crashOnto(backup);
      a.copy.record = null;
    }
    replace(b, copied).copy.record = b.copy.record;
    assertThat(takesAWrite()).isFalse();
    assertThat(reason(a)).contains(b.copy.key);
  }

  @ParameterizedTest(name = "node {0}, which is serving: {1}")
  @CsvSource({"0, true", "1, true", "0, false", "1, false"})
  void onlyAProcessThatWasServingAnswersForItsOldKey(int node, boolean isServing) {
    Host host = peer.host(node);
    if (!isServing) {
      host.crash();
    }
    force(0, 1, peer.withNewKey(node), false, null, false);
    peer.changeKey(host);
    assertThat(takesAWrite()).isEqualTo(isServing);
  }

  @ParameterizedTest(name = "node {0}, which restarts on an old disk: {1}")
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void aRestartJustAfterANewKeyNeedsNoSignature(int node, boolean isOld) {
    Host host = peer.host(node);
    Image old = host.copy.disk();
    assertThat(takesAWrite()).isTrue();
    force(0, 1, peer.withNewKey(node), false, null, false);
    peer.changeKey(host);
    host.crashOnto(isOld ? old : host.copy.disk());
    assertThat(takesAWrite()).isTrue();
  }

  @Test
  void aMachineThatComesBackWithANewKeyAnswersForItsOldOne() {
    force(0, 1, peer.withNewKey(1), false, null, true);
    peer.changeKey(b);
    assertThat(takesAWrite()).isTrue();
  }

  @ParameterizedTest(name = "with a new key: {0}, after a removal: {1}")
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void aLeftOverFolderIsNotServedBesideAnEmptiedPartner(boolean hasNewKey, boolean isReturn) {
    signOff(a, c, null);
    assertThat(takesAWrite()).isTrue();
    Image real = a.copy.disk();
    a.crashOnto(Image.EMPTY);
    force(0, 1, hasNewKey ? peer.withNewKey(1) : peer.last().keys(), true, null, isReturn);
    peer.changeKey(b);
    peer.switchOthersOff();
    c.isDestroyed = true;
    assertWaits("--go-on-from 1-");

    a.crashOnto(real);
    signOff(a, b, peer.seen.place());
    assertThat(takesAWrite()).isTrue();
  }

  @Test
  void twoEmptiedDisksDoNotVouchForTheirPlacement() {
    place(c, d);
    c.crashOnto(a.copy.disk());
    assertThat(takesAWrite()).isTrue();
    List.of(c, d).forEach(host -> host.crashOnto(Image.EMPTY));
    List.of(c, d).forEach(host -> host.copy.reached = Reached.NOTHING);
    place(a, b);
    assertWaits("no store is left of the placement");
  }

  @Test
  void aStampThatTheHistoryLacksNeedsTheOwnersWord() {
    place(a, c);
    assertThat(takesAWrite()).isTrue();
    a.crashOnto(Image.EMPTY);
    peer.authority.loseHistory();
    place(a, b);
    assertWaits("the directory does not say who has held the peer");
  }

  @ParameterizedTest(name = "the survivor restarts: {0}")
  @ValueSource(booleans = {false, true})
  void aPlacementThatARestoredAuthorityHasLostIsNotSkipped(boolean restarts) {
    signOff(a, b, null);
    settle();
    place(a, c);
    assertThat(takesAWrite()).isTrue();
    c.isCutOff = true;
    if (restarts) {
      a.crash();
    }
    peer.authority.loseLastDirectory();
    place(a, b);
    assertThat(takesAWrite()).isFalse();
    assertThat(reason(a)).contains("the directory does not say who has held the peer");
  }

  @ParameterizedTest(name = "the emptied copy is the primary: {0}")
  @ValueSource(booleans = {false, true})
  void anEmptiedCopysRecordShowsAPlacementThatARestoredAuthorityHasLost(boolean isPrimary) {
    place(a, c);
    assertThat(takesAWrite()).isTrue();
    a.crashOnto(Image.EMPTY);
    peer.authority.loseLastDirectory();
    place(isPrimary ? a : b, isPrimary ? b : a);
    assertWaits("the directory does not say who has held the peer");
  }

  @Test
  void aFormerCopyThatOnlyTheOwnerRemembersIsAskedToo() {
    place(a, c);
    assertThat(takesAWrite()).isTrue();
    a.crashOnto(Image.EMPTY);
    a.copy.record = null;
    peer.authority.loseLastDirectory();
    place(a, b);
    assertWaits("a copy had reached version 2");
  }

  @Test
  void aServingCopyThatHasMissedTheWholeHistoryWaitsUntilTheOthersAreSignedOff() {
    for (int count = 0; count < Roster.MOST; count++) {
      place(a, b);
    }
    assertThat(takesAWrite()).isFalse();
    signOff(a, b, null);
    assertThat(takesAWrite()).isTrue();
  }

  @Test
  void aPeerThatComesBackOnItsOwnNodesWaitsForNoEarlierCopy() {
    place(a, c);
    assertThat(takesAWrite()).isTrue();
    b.isCutOff = true;
    for (int count = 0; count < 2; count++) {
      force(0, 2, peer.last().keys(), false, null, true);
      assertThat(takesAWrite()).isTrue();
    }
  }

  @Test
  void twoEmptyDisksDoNotPassForANewPeerWhenItComesBack() {
    Image real = a.copy.disk();
    List.of(a, b).forEach(host -> host.crashOnto(Image.EMPTY));
    force(0, 1, peer.last().keys(), false, null, true);
    assertWaits("this peer is not new");
    a.crashOnto(real);
    assertThat(takesAWrite()).isTrue();
  }

  @ParameterizedTest(name = "it has lost its record: {0}")
  @ValueSource(booleans = {false, true})
  void aPrimaryOnAnOldDiskTakesWhatAnotherPrimaryWrote(boolean hasLostItsRecord) {
    Image old = a.copy.disk();
    place(b, a);
    assertThat(takesAWrite()).isTrue();
    place(a, b);
    a.crashOnto(old);
    if (hasLostItsRecord) {
      a.copy.record = null;
    }
    assertThat(takesAWrite()).isTrue();
    assertThat(peer.acknowledged).hasSize(3);
  }

  /** Or the authority would let the other copy go, and with it whatever was read meanwhile. */
  @Test
  void aCopyIsNotCompleteUnderAPlacementUntilItsPartnerHasThatToo() {
    long before = b.copy.status().filledUnderMillis();
    place(a, c);
    place(a, b);
    peer.adopt(b, peer.last());
    peer.deliverAll();
    assertThat(b.copy.status().serving()).isTrue();
    assertThat(b.copy.status().filledUnderMillis()).isEqualTo(before);
    settle();
    assertThat(b.copy.status().filledUnderMillis()).isEqualTo(peer.last().moves().placedAtMillis());
  }

  /** The primary has it, and the replica leaves the epoch without it. */
  private void strandAWrite() {
    b.isCutOff = true;
    peer.write(a);
    peer.deliverAll();
    b.copy.losePartner();
    b.isCutOff = false;
  }

  private Host replace(Host old, Image disk) {
    force(
        peer.last().primary(),
        peer.last().replica(),
        peer.withNewKey(old.node),
        false,
        null,
        false);
    Host fresh = peer.addHost(old.node);
    fresh.crashOnto(disk);
    return fresh;
  }

  private void place(Host primary, Host replica) {
    force(primary.node, replica.node, peer.last().keys(), false, null, false);
  }

  private void signOff(Host primary, Host replica, @Nullable LogPlace place) {
    List<Host> lost = peer.hosts.stream().filter(host -> host.isDestroyed).toList();
    force(primary.node, replica.node, peer.last().keys(), true, place, false);
    peer.switchOthersOff();
    lost.forEach(host -> host.isDestroyed = true);
  }

  private void force(
      int primary,
      int replica,
      List<String> keys,
      boolean isOff,
      @Nullable LogPlace place,
      boolean isReturn) {
    peer.authority.force(
        primary, replica, keys, new OwnerChoices(false, isOff, false, true, List.of(), place));
    peer.publish(primary, replica, keys, isReturn);
  }

  /** Every machine that is not cut off hears of the latest directory, and time passes. */
  private void settle() {
    for (int round = 0; round < 60; round++) {
      for (Host host : peer.hosts) {
        if (!host.isCutOff) {
          peer.adopt(host, peer.last());
          peer.run(host);
        }
      }
      peer.deliverAll();
    }
  }

  private boolean takesAWrite() {
    settle();
    int before = peer.acknowledged.size();
    peer.write(peer.holders().getFirst());
    peer.deliverAll();
    return peer.acknowledged.size() > before;
  }

  private void assertWaits(String words) {
    settle();
    assertThat(peer.holders()).noneMatch(host -> host.copy.status().serving() && !host.isCutOff);
    assertThat(reason(peer.holders().getFirst())).contains(words);
  }

  private static String reason(Host host) {
    return host.copy.status().reason();
  }
}
