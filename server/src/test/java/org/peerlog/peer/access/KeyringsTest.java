package org.peerlog.peer.access;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.access.TwoCopies.ACME;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.KnownBug;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.membership.OwnerChoices;
import org.peerlog.peer.membership.OwnerFolder;
import org.peerlog.peer.trust.History.CompleteCopy;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;

@Tag("long")
class KeyringsTest {
  private static final long NOW = 1_000_000;
  private static final OwnerChoices FORMER_IS_OFF = new OwnerChoices(false, true, List.of());

  private final Token.Minted dana = Token.mint("dana", Role.AUDITOR, Instant.ofEpochMilli(NOW + 1));
  private Path folder;
  private TwoCopies copies;

  @BeforeEach
  void start(@TempDir Path scratch) throws IOException {
    folder = scratch;
    copies = new TwoCopies(folder);
    var _ = copies.at(0).add(ACME, dana.token());
    TwoCopies.eventually(() -> keyring(1).tokens().contains(dana.token()));
  }

  @AfterEach
  void stop() {
    copies.close();
  }

  @Test
  void aTokenWorksAtBothCopiesUntilItExpires() {
    for (int node = 0; node < 2; node++) {
      Keyring keyring = keyring(node);
      assertThat(keyring.identify(dana.secret(), NOW)).isEqualTo(new Caller("dana", Role.AUDITOR));
      assertThatThrownBy(() -> keyring.identify(dana.secret(), NOW + 1))
          .hasMessageContaining("expired");
    }
  }

  @Test
  void aRevocationGetsPastAStalledConnection() {
    copies.stall();
    var _ = copies.at(0).revoke(ACME, dana.token());
    TwoCopies.eventually(() -> isRevokedAt(1));
    assertThat(isRevokedAt(0)).isTrue();
  }

  @Test
  void anOldDiskUndoesNoRevocationThoughTheReplicaIsNew() throws IOException {
    Path old = Files.createDirectories(folder.resolve("n0/old/tokens"));
    Files.copy(folder.resolve("n0/data/tokens/acme.json"), old.resolve("acme.json"));
    TwoCopies.eventually(() -> copies.at(0).revoke(ACME, dana.token()).join());
    copies.moveReplicaTo(2);
    copies.restart(0, "old");
    copies.restart(2, "data");
    TwoCopies.eventually(() -> copies.at(0).isCurrent(ACME) && copies.at(2).isCurrent(ACME));
    assertThat(isRevokedAt(0)).isTrue();
    assertThat(isRevokedAt(2)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAnOldMachine(boolean formerHasRestarted) throws IOException {
    copyTree(folder.resolve("n0"), folder.resolve("snapshot"));
    TwoCopies.eventually(() -> copies.at(0).revoke(ACME, dana.token()).join());
    copies.moveReplicaAndListTheFormer(2);
    if (formerHasRestarted) {
      copies.restart(1, "data");
    }
    turnThePrimarysMachineBack();
    copies.restart(2, "data");
    TwoCopies.eventually(() -> copies.at(0).isCurrent(ACME) && copies.at(2).isCurrent(ACME));
    assertThat(isRevokedAt(0)).isTrue();
    assertThat(isRevokedAt(2)).isTrue();
  }

  @Test
  void notEvenOneFromBeforeAnEarlierMove() throws IOException {
    copyTree(folder.resolve("n0"), folder.resolve("snapshot"));
    copies.moveReplicaAndListTheFormer(2);
    copies.restart(2, "data");
    TwoCopies.eventually(() -> copies.at(0).revoke(ACME, dana.token()).join());
    copies.stop(2);
    copies.moveReplicaAndListTheFormer(3);
    turnThePrimarysMachineBack();
    copies.restart(3, "data");
    assertThat(copies.at(0).awaitsFormerCopy(ACME)).isTrue();
    copies.restart(2, "data");
    TwoCopies.eventually(() -> copies.at(0).isCurrent(ACME));
    assertThat(isRevokedAt(0)).isTrue();
  }

  @Test
  void norOneWhoseFormerReplicaHasBeenDismissed() throws IOException {
    copyTree(folder.resolve("n0"), folder.resolve("snapshot"));
    TwoCopies.eventually(() -> copies.at(0).revoke(ACME, dana.token()).join());
    Placement before = copies.placementOf(ACME);
    TwoCopies.eventually(() -> copies.at(1).farewell(before.primary().key()) != null);
    byte[] farewell = requireNonNull(copies.at(1).farewell(before.primary().key()));
    assertThat(copies.at(1).farewell("another key")).isEmpty();
    copies.stop(1);
    Files.move(folder.resolve("n1"), folder.resolve("replaced"));
    copies.moveReplicaAndListTheFormer(1);
    turnThePrimarysMachineBack();
    copies.restart(1, "data");
    assertThat(copies.at(0).awaitsFormerCopy(ACME)).isTrue();

    copies.at(0).departed(before.replica().key(), farewell, () -> {});
    TwoCopies.eventually(() -> copies.at(0).isCurrent(ACME));
    assertThat(isRevokedAt(0)).isTrue();
  }

  @Test
  void aPrimaryThatRanThroughAMoveDoesNotWaitForTheFormerReplicaAfterARestart() throws IOException {
    copies.stop(1);
    copies.moveReplicaAndListTheFormer(2);
    copies.restart(0, "data");
    assertThat(copies.at(0).awaitsFormerCopy(ACME)).isFalse();
  }

  @Test
  void oneThatDidNotWaitsUntilTheOwnerSignsThatItIsOff() throws IOException {
    copies.stop(0);
    copies.stop(1);
    copies.moveReplicaAndListTheFormer(2);
    copies.restart(0, "data");
    copies.restart(2, "data");
    assertThat(copies.at(0).awaitsFormerCopy(ACME)).isTrue();
    copies.signOff();
    TwoCopies.eventually(() -> copies.at(0).isCurrent(ACME));
  }

  @Test
  void aFormerReplicasHostCanNeitherMakeNorRevokeAToken() throws IOException {
    copies.stop(0);
    copies.stop(1);
    Token forged = Token.mint("forged", Role.OWNER, null).token();
    List<Token> tokens = List.of(dana.token().revoke(), forged);
    byte[] signature = SignedTokens.sign("acme", tokens, copies.keysOf(1)).signature();
    TokenFile file = TokenFile.of(folder.resolve("n1/data"), "acme");
    file.write(tokens);
    file.writeSigned(
        new SignedTokens(tokens, copies.keysOf(0).getPublic().getEncoded(), signature));
    copies.moveReplicaAndListTheFormer(2);
    for (int node = 0; node < 3; node++) {
      copies.restart(node, "data");
    }
    TwoCopies.eventually(() -> copies.at(0).isCurrent(ACME));
    assertThat(keyring(0).tokens()).contains(dana.token()).doesNotContain(forged);
  }

  @ParameterizedTest(name = "the former replica is dismissed: {0}")
  @ValueSource(booleans = {false, true})
  void anOldMachineThatBecomesTheReplicaHandsOnNoOldList(boolean isDismissed) throws IOException {
    copyTree(folder.resolve("n0"), folder.resolve("snapshot"));
    Token eli = Token.mint("eli", Role.AUDITOR, null).token();
    assertThat(copies.at(0).add(ACME, eli).join()).isTrue();
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    String former = copies.placementOf(ACME).replica().key();
    byte[] farewell = copies.stopWithFarewell(1, 0);
    copies.movePrimaryAndListTheFormer(2, 0, isDismissed);
    turnThePrimarysMachineBack();
    copies.restart(2, "data");
    assertThat(copies.at(0).awaitsFormerCopy(new Peer(ACME.id(), ACME.name(), 2, 0))).isTrue();

    if (isDismissed) {
      copies.at(0).departed(former, farewell, () -> {});
    } else {
      copies.restart(1, "data");
    }
    awaitComplete(2);
    assertThat(keyring(2).tokens()).contains(dana.token().revoke(), eli);
  }

  @Test
  void aNewReplicaPassesNoFarewellOnBeforeItsPrimaryIsCurrent() throws IOException {
    String former = copies.placementOf(ACME).replica().key();
    copies.stop(0);
    copies.moveReplicaAndListTheFormer(2);
    copies.newcomer = Keys.fingerprint(copies.keysOf(2).getPublic());
    copies.restart(2, "data");
    assertThat(copies.at(2).mayPassOnFarewell(ACME, former)).isFalse();

    copies.restart(0, "data");
    assertThat(copies.at(0).mayPassOnFarewell(ACME, former)).isTrue();
    TwoCopies.eventually(() -> copies.at(2).mayPassOnFarewell(ACME, former));
  }

  /** It knows no address of its successor. The replica's data folder is old. */
  @Test
  void aDismissedPrimarysRevocationsReachItsSuccessorThroughTheReplica() throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copyTree(folder.resolve("n1/data"), folder.resolve("n1/old"));
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    String former = copies.placementOf(ACME).primary().key();
    byte[] farewell = copies.stopWithFarewell(0, 1);
    copies.movePrimaryAndListTheFormer(2, 1, true);
    var isTaken = new CompletableFuture<Boolean>();
    copies.at(1).departed(former, farewell, () -> isTaken.complete(true));
    assertThat(isTaken.join()).isTrue();

    copies.inStepAtMillis = copies.placementOf(ACME).signedAtMillis();
    restartTheReplicaWithOnlyItsOldList();
    copies.restart(2, "data");
    awaitComplete(2);
    assertThat(isRevokedAt(2)).isTrue();
  }

  @Test
  void itsSuccessorWaitsForThemUntilTheCopiesAreInStep() throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copies.stop(0);
    copies.movePrimaryAndListTheFormer(2, 1, true);
    copies.restart(2, "data");
    assertThat(copies.at(2).awaitsFormerCopy(new Peer(ACME.id(), ACME.name(), 2, 1))).isTrue();
    copies.inStepAtMillis = copies.placementOf(ACME).signedAtMillis();
    awaitComplete(2);
  }

  @ParameterizedTest(name = "the second successor is node {0}")
  @ValueSource(ints = {2, 3})
  void aFarewellFromAnEarlierTermDoesNotPassForThePresentOne(int successor) throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    assertThat(copies.at(0).revoke(ACME, Token.mint("carl", Role.AUDITOR, null).token()).join())
        .isTrue();
    KeyPair keys = copies.keysOf(0);
    String former = Keys.fingerprint(keys.getPublic());
    byte[] first = copies.stopWithFarewell(0, 1);
    copies.movePrimaryAndListTheFormer(2, 1, true);
    copies.restart(2, "data");
    copies.at(1).departed(former, first, () -> {});
    awaitComplete(2);

    copies.admitAgain(0, keys);
    copies.movePrimaryAndListTheFormer(0, 1, false);
    copies.restart(0, "data");
    awaitComplete(0);
    copies.stop(2);
    copyTree(folder.resolve("n1/data"), folder.resolve("n1/old"));
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();

    byte[] second = copies.stopWithFarewell(0, 1);
    copies.stop(1);
    copies.movePrimaryAndListTheFormer(successor, 1, true);
    copies.restart(successor, "data");
    var offers = new AtomicInteger();
    copies.onSend = to -> offers.addAndGet(to == successor ? 1 : 0);
    restartTheReplicaWithOnlyItsOldList();
    TwoCopies.eventually(() -> offers.get() >= 2);
    copies.at(1).departed(former, second, () -> {});
    awaitComplete(successor);
    assertThat(isRevokedAt(successor)).isTrue();
  }

  @Test
  void aDismissedPrimarysKeyMakesNoToken() throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    Token forged = Token.mint("forged", Role.OWNER, null).token();
    String former = copies.placementOf(ACME).primary().key();
    var farewell = new ByteWriter(256);
    for (String subject : List.of("acme", "acme farewell")) {
      var list = SignedTokens.sign(subject, List.of(forged), copies.keysOf(0));
      var _ = list.encode(farewell.putString("acme"));
    }
    copies.stop(0);
    copies.movePrimaryAndListTheFormer(2, 1, true);
    copies.restart(2, "data");
    copies.at(1).departed(former, farewell.toArray(), () -> {});
    copies.at(2).departed(former, farewell.toArray(), () -> {});
    awaitComplete(2);
    assertThat(keyring(2).tokens()).contains(dana.token()).doesNotContain(forged);
  }

  @Test
  void aTokenIsKeptIfDataGoesBackBeforeTheNewReplicaHasIt() throws IOException {
    copyTree(folder.resolve("n0/data"), folder.resolve("n0/old"));
    Token eli = Token.mint("eli", Role.AUDITOR, null).token();
    assertThat(copies.at(0).add(ACME, eli).join()).isTrue();
    copies.moveReplicaAndListTheFormer(2);
    copies.restart(0, "old");
    copies.restart(2, "data");
    TwoCopies.eventually(() -> copies.at(0).isCurrent(ACME));
    assertThat(keyring(0).tokens()).contains(eli);
  }

  @Test
  void onceItHasALostDiskWaitsForNoFormerReplica() throws IOException {
    copies.stop(1);
    copies.moveReplicaAndListTheFormer(2);
    copies.restart(2, "data");
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copies.restart(0, "empty");
    TwoCopies.eventually(() -> copies.at(0).isCurrent(ACME));
    assertThat(keyring(0).tokens()).contains(dana.token());
  }

  /** A new owner's folder lists no former copy, and its clock may be behind the last one's. */
  @ParameterizedTest(name = "the former replica is listed: {0}")
  @ValueSource(booleans = {false, true})
  void anOldMachineUndoesNoRevocationAfterANewOwnersMove(boolean isListed) throws IOException {
    copies.setOwnersClock(NOW);
    copies.moveReplicaAndListTheFormer(2);
    copies.restart(2, "data");
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copyTree(folder.resolve("n0"), folder.resolve("snapshot"));
    copies.setOwnersClock(1);
    if (isListed) {
      copies.moveReplicaTo(4);
      copies.restart(4, "data");
    }
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    if (isListed) {
      copies.moveReplicaAndListTheFormer(3);
    } else {
      var _ = copies.keysOf(3);
      copies.moveReplicaTo(3);
    }
    turnThePrimarysMachineBack();
    copies.restart(3, "data");
    TwoCopies.eventually(() -> copies.at(0).isCurrent(ACME));
    assertThat(isRevokedAt(0)).isTrue();
  }

  @Test
  void norIfThatOwnersMoveReplacesTheReplica() throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copyTree(folder.resolve("n0"), folder.resolve("snapshot"));
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    copies.recordedHolder = copies.placementOf(ACME).replica().key();
    byte[] farewell = copies.stopWithFarewell(1, 0);
    copies.dismiss(1);
    copies.moveReplicaTo(2);
    turnThePrimarysMachineBack();
    copies.restart(2, "data");
    assertThat(copies.at(0).awaitsFormerCopy(ACME)).isTrue();

    copies.at(0).departed(copies.recordedHolder, farewell, () -> {});
    TwoCopies.eventually(() -> copies.at(0).isCurrent(ACME));
    assertThat(isRevokedAt(0)).isTrue();
  }

  @ParameterizedTest(name = "to node {0}, on the owner''s word: {1}")
  @CsvSource({"1, true", "2, true", "2, false"})
  void aFormerPrimaryHandsOverTheTokensThatTheReplicasOldDiskLacks(
      int primary, boolean isOwnersWord) throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copyTree(folder.resolve("n1/data"), folder.resolve("n1/old"));
    Token eli = Token.mint("eli", Role.AUDITOR, null).token();
    assertThat(copies.at(0).add(ACME, eli).join()).isTrue();
    copies.stop(1);
    copies.isOwnersWord = isOwnersWord;
    copies.movePrimaryAndListTheFormer(primary, 3 - primary, false);
    restartTheReplicaWithOnlyItsOldList();
    copies.restart(2, "data");
    awaitComplete(primary);
    assertThat(keyring(primary).tokens().contains(eli)).isEqualTo(isOwnersWord);
  }

  /** The primary's machine is gone. */
  @ParameterizedTest(name = "the new primary is node {0}")
  @ValueSource(ints = {1, 2})
  void aReplicaWhoseDataGoesBackStillHasThePrimarysLastList(int primary) throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copyTree(folder.resolve("n1/data"), folder.resolve("n1/old"));
    Token eli = Token.mint("eli", Role.AUDITOR, null).token();
    assertThat(copies.at(0).add(ACME, eli).join()).isTrue();
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    loseThePrimaryAndRestartTheReplicaOn("old", primary);
    assertThat(keyring(primary).tokens()).contains(eli, dana.token().revoke());
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "damaged"})
  void aListInTheNodesFolderCountsOnlyIfItIsSoundAndLater(String state) throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    Path file = folder.resolve("n1/tokens/acme.json.signed");
    byte[] earlier = Files.readAllBytes(file);
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    List<Token> latest = keyring(0).tokens();
    Files.write(file, earlier);
    if (state.equals("damaged")) {
      SignedTokens sound = requireNonNull(keyring(1).primarysList());
      var more = new ArrayList<>(latest);
      more.add(Token.mint("eli", Role.OWNER, null).token());
      TokenFile.of(folder.resolve("n1"), "acme")
          .writeSigned(new SignedTokens(more, sound.signer(), sound.signature()));
    }
    loseThePrimaryAndRestartTheReplicaOn("data", 2);
    assertThat(keyring(2).tokens()).isEqualTo(latest);
  }

  @Test
  void itAlsoStandsInForADamagedOne() throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    Files.writeString(folder.resolve("n1/data/tokens/acme.json.signed"), "damaged");
    loseThePrimaryAndRestartTheReplicaOn("data", 2);
    assertThat(keyring(2).tokens()).contains(dana.token());
  }

  @ParameterizedTest(name = "to node {0}, with the former primary signed off: {1}")
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void aListThatOutlivedItsDataFolderIsTakenOnlyWithItsSignersRevocations(
      int primary, boolean isOff) throws IOException {
    Token eli = Token.mint("eli", Role.AUDITOR, null).token();
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    assertThat(copies.at(0).add(ACME, eli).join()).isTrue();
    Path file = folder.resolve("n1/tokens/acme.json.signed");
    byte[] earlier = Files.readAllBytes(file);
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    String former = copies.placementOf(ACME).primary().key();
    byte[] farewell = copies.stopWithFarewell(0, 1);
    copies.stop(1);
    Files.write(file, earlier);
    copies.movePrimaryAndListTheFormer(primary, 3 - primary, true);
    copies.newcomer = Keys.fingerprint(copies.keysOf(2).getPublic());
    if (isOff) {
      copies.signOff();
    }
    copies.restart(1, "empty");
    copies.restart(2, "data");
    if (!isOff) {
      copies.at(primary).departed(former, farewell, () -> {});
    }
    TwoCopies.eventually(() -> copies.at(primary).isCurrent(ACME));
    assertThat(keyring(primary).tokens()).doesNotContain(dana.token());
    assertThat(keyring(primary).tokens().contains(eli)).isEqualTo(!isOff);
  }

  @ParameterizedTest(name = "the last primary made a token: {0}")
  @ValueSource(booleans = {true, false})
  void aReplicaWhoseDataGoesBackToAnEarlierPrimaryStillHasTheLastList(boolean madeAToken)
      throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copyTree(folder.resolve("n1/data"), folder.resolve("n1/old"));
    copies.movePrimary(3, 1, false);
    copies.restart(3, "data");
    awaitComplete(3);
    Token last = madeAToken ? Token.mint("eli", Role.AUDITOR, null).token() : dana.token();
    assertThat(copies.at(3).add(ACME, last).join()).isTrue();
    copies.stop(3);
    loseThePrimaryAndRestartTheReplicaOn("old", 2);
    assertThat(keyring(2).tokens()).contains(dana.token(), last);
  }

  @ParameterizedTest(name = "the owner has seen that it had the tokens: {0}")
  @ValueSource(booleans = {true, false})
  void aFormerPrimaryHandsOverItsTokensThoughTheReplicaHasNoList(boolean isSeen)
      throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    var owner = new OwnerFolder(folder.resolve("owner"));
    Placement first = owner.place("acme", copies.requestOf(0), copies.requestOf(1), true);
    List<CompleteCopy> seen =
        List.of(
            new CompleteCopy(first.replica().key(), first.signedAtMillis()),
            new CompleteCopy(first.primary().key(), first.signedAtMillis()));
    var choices = new OwnerChoices(false, false, seen.subList(0, isSeen ? 2 : 1));
    copies.stop(1);
    copies.follow(owner.place("acme", copies.requestOf(2), copies.requestOf(1), choices), 2, 1);
    Files.delete(folder.resolve("n1/tokens/acme.json.signed"));
    copies.restart(1, "empty");
    copies.restart(2, "data");
    TwoCopies.eventually(() -> copies.at(2).isCurrent(ACME));
    assertThat(keyring(2).tokens().contains(dana.token())).isEqualTo(isSeen);
  }

  @Test
  void butNoneThatTheReplicaKnowsToBeRevoked() throws IOException {
    Token eli = Token.mint("eli", Role.AUDITOR, null).token();
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    assertThat(copies.at(0).add(ACME, eli).join()).isTrue();
    copyTree(folder.resolve("n0"), folder.resolve("snapshot"));
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    var owner = new OwnerFolder(folder.resolve("owner"));
    Placement first = owner.place("acme", copies.requestOf(0), copies.requestOf(1), true);
    List<CompleteCopy> seen =
        List.of(
            new CompleteCopy(first.replica().key(), first.signedAtMillis()),
            new CompleteCopy(first.primary().key(), first.signedAtMillis()));
    var choices = new OwnerChoices(false, false, seen);
    copies.stop(1);
    turnThePrimarysMachineBack();
    copies.follow(owner.place("acme", copies.requestOf(2), copies.requestOf(1), choices), 2, 1);
    copies.restart(0, "data");
    Files.delete(folder.resolve("n1/tokens/acme.json.signed"));
    copies.restart(1, "empty");
    copies.restart(2, "data");
    TwoCopies.eventually(() -> copies.at(2).isCurrent(ACME));
    assertThat(keyring(2).tokens()).contains(eli).doesNotContain(dana.token());
  }

  @Test
  void aListThatLacksARevocationDoesNotStandInForADamagedOne() throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    Path file = folder.resolve("n1/tokens/acme.json.signed");
    byte[] earlier = Files.readAllBytes(file);
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    copies.stop(0);
    copies.stop(1);
    Files.write(file, earlier);
    Files.writeString(folder.resolve("n1/data/tokens/acme.json.signed"), "damaged");
    copies.movePrimaryAndListTheFormer(2, 1, true);
    copies.signOff();
    copies.restart(1, "data");
    copies.restart(2, "data");
    TwoCopies.eventually(() -> copies.at(2).isCurrent(ACME));
    assertThat(keyring(2).tokens()).doesNotContain(dana.token());
  }

  @Test
  void aNewPrimaryTakesTheRevocationsThatTheReplicasOldListLacks() throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    byte[] earlier = Files.readAllBytes(folder.resolve("n1/tokens/acme.json.signed"));
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    Files.write(folder.resolve("n1/tokens/acme.json.signed"), earlier);
    Files.write(folder.resolve("n1/data/tokens/acme.json.signed"), earlier);
    loseThePrimaryAndRestartTheReplicaOn("data", 2);
    assertThat(keyring(2).tokens()).contains(dana.token().revoke()).doesNotContain(dana.token());
  }

  private void loseThePrimaryAndRestartTheReplicaOn(String data, int primary) throws IOException {
    copies.stop(0);
    copies.stop(1);
    copies.movePrimaryAndListTheFormer(primary, 3 - primary, true);
    copies.signOff();
    copies.restart(1, data);
    copies.restart(2, "data");
    awaitComplete(primary);
  }

  private void restartTheReplicaWithOnlyItsOldList() throws IOException {
    Files.delete(folder.resolve("n1/tokens/acme.json.signed"));
    copies.restart(1, "old");
  }

  private void turnThePrimarysMachineBack() throws IOException {
    copies.stop(0);
    Files.move(folder.resolve("n0"), folder.resolve("lost"));
    Files.move(folder.resolve("snapshot"), folder.resolve("n0"));
    copies.restart(0, "data");
  }

  /** Drafts are left out, since they come and go while the node runs. */
  private static void copyTree(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    try (var files = Files.list(from)) {
      for (Path file : files.toList()) {
        String name = String.valueOf(file.getFileName());
        if (Files.isDirectory(file)) {
          copyTree(file, to.resolve(name));
        } else if (!name.startsWith("draft")) {
          Files.copy(file, to.resolve(name));
        }
      }
    }
  }

  @Test
  void twoOwnersWhoRevokeEachOtherAtOnceLeaveOne() {
    var _ = copies.at(0).add(ACME, Token.mint("second", Role.OWNER, null).token()).join();
    List<Token> owners = keyring(0).tokens().stream().filter(t -> t.role() == Role.OWNER).toList();
    var outcomes =
        owners.stream().map(owner -> copies.at(0).revokeUnlessLastOwner(ACME, owner, NOW)).toList();
    assertThat(outcomes.getFirst().join()).isNotEqualTo(Revocation.REFUSED);
    assertThat(outcomes.getLast().join()).isEqualTo(Revocation.REFUSED);
  }

  @Test
  void tokensStayWithTheirPeerWhateverItsNumber() throws IOException {
    var acme = new Peer(TwoCopies.SMELT.id(), ACME.name(), 0, 1);
    copies.list(acme);
    Keyring keyring = requireNonNull(copies.at(0).of(acme));
    assertThatThrownBy(() -> keyring.identify(copies.ownerOfSmelt, NOW))
        .isInstanceOf(UnauthenticatedException.class);
    assertThat(keyring.identify(dana.secret(), NOW).name()).isEqualTo("dana");
  }

  @Test
  void neitherAForgeryNorTheStoredHashIsAToken() {
    for (String forged :
        List.of("", dana.secret() + "x", dana.token().sha256(), copies.ownerOfSmelt)) {
      assertThatThrownBy(() -> keyring(0).identify(forged, NOW))
          .isInstanceOf(UnauthenticatedException.class);
    }
  }

  @Test
  void aRevocationMadeWhileApartHoldsAtOnceAndReachesThePartnerLater() {
    copies.cut(true);
    var atBoth = copies.at(0).revoke(ACME, dana.token());
    TwoCopies.eventually(() -> isRevokedAt(0));
    assertThat(atBoth.getNow(false)).isFalse();
    assertThat(isRevokedAt(1)).isFalse();

    copies.cut(false);
    TwoCopies.eventually(() -> isRevokedAt(1));
    assertThatThrownBy(() -> keyring(1).identify(dana.secret(), NOW))
        .hasMessageContaining("revoked");
  }

  @Test
  void anOldDiskIsNotTrustedUntilItHasLearnedOfRevocations() throws IOException {
    TokenFile.of(folder.resolve("n1/old"), "acme").add(dana.token());
    var _ = copies.at(0).revoke(ACME, dana.token());
    TwoCopies.eventually(() -> isRevokedAt(1));

    copies.cut(true);
    copies.restart(1, "old");
    assertThat(copies.at(1).isCurrent(ACME)).isFalse();
    copies.cut(false);
    copies.awaitCurrent(1);
    assertThat(isRevokedAt(1)).isTrue();
    assertThat(isRevokedAt(0)).isTrue();
  }

  @Test
  void aCopyThatMovesAwayAndBackLearnsOfRevocationsBeforeItIsTrusted() throws IOException {
    copies.moveReplicaTo(2);
    copies.restart(2, "data");
    var _ = copies.at(0).revoke(ACME, dana.token());
    TwoCopies.eventually(() -> isRevokedAt(2));

    copies.cut(true);
    copies.moveReplicaTo(1);
    assertThat(copies.at(1).isCurrent(ACME)).isFalse();
    copies.cut(false);
    copies.awaitCurrent(1);
    assertThat(isRevokedAt(1)).isTrue();
  }

  @Test
  void onlyThePartnerMayOfferTokens() throws IOException {
    Token intruder = Token.mint("intruder", Role.OWNER, null).token();
    copies.cut(true);
    copies.at(1).received(7, offer(SignedTokens.sign("acme", List.of(intruder), copies.keysOf(7))));
    copies.at(1).received(0, new byte[] {2, 0, 0, 9});
    copies.restart(1, "data");
    assertThat(keyring(1).tokens()).contains(dana.token()).doesNotContain(intruder);
  }

  @Test
  void thePrimaryTakesNotEvenItsOwnListFromAThirdNode() throws IOException {
    Token intruder = Token.mint("intruder", Role.OWNER, null).token();
    copies.cut(true);
    copies.restart(0, "data");
    Keyrings primary = copies.at(0);
    primary.received(7, offer(SignedTokens.sign("acme", List.of(intruder), copies.keysOf(0))));
    primary.received(1, new byte[] {1, 0, 0, 9});
    copies.restart(0, "data");
    assertThat(primary.isCurrent(ACME)).isFalse();
    assertThat(keyring(0).tokens()).contains(dana.token()).doesNotContain(intruder);
  }

  @Test
  void theReplicasHostCanNeitherMakeNorRevokeATokenAtThePrimary() throws IOException {
    Token intruder = Token.mint("intruder", Role.OWNER, null).token();
    List<Token> forged = List.of(intruder, dana.token().revoke());
    SignedTokens genuine = SignedTokens.sign("acme", List.of(dana.token()), copies.keysOf(0));
    copies.cut(true);
    for (SignedTokens list :
        List.of(
            SignedTokens.sign("acme", forged, copies.keysOf(1)),
            SignedTokens.sign("smelt", forged, copies.keysOf(0)),
            new SignedTokens(forged, genuine.signer(), genuine.signature()))) {
      for (int times = 0; times < 2; times++) { // To a primary that has just started, and later.
        copies.at(0).received(1, offer(list));
      }
      copies.restart(0, "data");
      assertThat(keyring(0).tokens()).contains(dana.token()).doesNotContain(intruder);
    }
  }

  @Test
  void aTokenPlantedOnTheReplicasDiskGoesNoFurther() throws IOException {
    Token intruder = Token.mint("intruder", Role.OWNER, null).token();
    TokenFile.of(folder.resolve("n1"), "acme").add(intruder);
    copies.restart(1, "data");
    copies.restart(0, "empty");
    copies.awaitCurrent(0);
    copies.awaitCurrent(1);
    assertThat(keyring(0).tokens()).contains(dana.token()).doesNotContain(intruder);
    assertThat(keyring(1).tokens()).doesNotContain(intruder);
  }

  @Test
  void aRevocationAtTheReplicaHoldsThereAlone() {
    assertThat(copies.at(1).revoke(ACME, dana.token()).join()).isFalse();
    assertThat(copies.at(0).add(ACME, Token.mint("eli", Role.AUDITOR, null).token()).join())
        .isTrue();
    assertThat(isRevokedAt(1)).isTrue();
    assertThat(isRevokedAt(0)).isFalse();
  }

  @Test
  void aPrimaryOnAnOldDiskLearnsOfItsOwnRevocations() throws IOException {
    TokenFile.of(folder.resolve("n0/old"), "acme").add(dana.token());
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    copies.restart(1, "data");
    copies.restart(0, "old");
    copies.awaitCurrent(0);
    assertThat(isRevokedAt(0)).isTrue();
  }

  @Test
  void aReplicasRealDiskBringsItsTokensToAPrimaryThatBeganAfresh() throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copies.cut(true);
    copies.restart(0, "empty");
    copies.restart(1, "empty");
    copies.cut(false);
    copies.awaitCurrent(0);
    copies.awaitCurrent(1);

    copies.cut(true);
    copies.restart(1, "data");
    copies
        .at(1)
        .received(0, offer(SignedTokens.sign("acme", keyring(0).tokens(), copies.keysOf(0))));
    copies.cut(false);
    copies.awaitCurrent(1);
    assertThat(keyring(0).tokens()).contains(dana.token());
  }

  @ParameterizedTest(name = "the owner names the former primary: {0}")
  @ValueSource(booleans = {true, false})
  void aNewPrimaryTakesOverTokensOnlyIfTheOwnerSaysSo(boolean named) throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copies.place(2, 1, named ? Keys.fingerprint(copies.keysOf(0).getPublic()) : Placement.NOBODY);
    copies.restart(2, "data");
    TwoCopies.eventually(() -> copies.at(2).isCurrent(ACME));
    assertThat(keyring(2).tokens().contains(dana.token())).isEqualTo(named);
    TwoCopies.eventually(() -> keyring(1).tokens().equals(keyring(2).tokens()));
  }

  @Test
  void aPrimaryThatBecomesTheReplicaHandsItsTokensToANewNode() throws IOException {
    copies.movePrimary(2, 0, false);
    copies.restart(2, "data");
    awaitComplete(2);
    assertThat(keyring(2).tokens()).contains(dana.token());
    assertThat(keyring(0).tokens()).contains(dana.token());
  }

  @Test
  void aPrimaryThatComesBackLearnsOfRevocationsMadeWhileItWasAway() throws IOException {
    copies.movePrimary(2, 1, false);
    copies.restart(2, "data");
    awaitComplete(2);
    assertThat(copies.at(2).revoke(ACME, dana.token()).join()).isTrue();

    copies.movePrimary(0, 2, false);
    awaitComplete(0);
    assertThat(isRevokedAt(0)).isTrue();
  }

  @ParameterizedTest(name = "the owner runs 534a749: {0}")
  @ValueSource(booleans = {false, true})
  void itDoesSoThoughTheAuthorityRecordsNoMove(boolean isFirstFormat) throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copies.omitsMoves = true;
    Token eli = Token.mint("eli", Role.AUDITOR, null).token();
    for (int primary : List.of(2, 0)) {
      if (isFirstFormat) {
        copies.movePrimaryInTheFirstFormat(primary, 1);
      } else {
        copies.movePrimary(primary, 1, false);
      }
      copies.restart(primary, "data");
      awaitComplete(primary);
      if (primary == 2) {
        assertThat(copies.at(2).revoke(ACME, dana.token()).join()).isTrue();
        assertThat(copies.at(2).add(ACME, eli).join()).isTrue();
      }
    }
    assertThat(keyring(0).tokens()).contains(dana.token().revoke(), eli);

    copies.placeAgainAfterSigningFor(1);
    assertPlantsNoToken(0, "empty", 1);
  }

  /** A new owner's placements may be dated before the former owner's. */
  @Test
  void andThoughItsEarlierTermWasSignedByAClockThatWasAhead() throws IOException {
    copies.setOwnersClock(NOW);
    moveAndAwaitPrimary(2);
    copies.setOwnersClock(1);
    moveAndAwaitPrimary(0);
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    moveAndAwaitPrimary(2);
    assertThat(isRevokedAt(2)).isTrue();
  }

  @Test
  void anAdministratorWhoMakesUpAMoveBeginsNoTerm() throws IOException {
    moveAndAwaitPrimary(2);
    copies.cut(true);
    copies.list(new Peer(ACME.id(), ACME.name(), 0, 1));
    copies.list(new Peer(ACME.id(), ACME.name(), 2, 1));
    assertPlantsNoToken(2, "data", 0);
  }

  /** Node 0 still has the token as a live one. Only the hash is left at the others. */
  @ParameterizedTest
  @ValueSource(strings = {"asked", "signed off", "the replica", "succeeded"})
  void aRevocationThatOutlivedBothDisksReachesAnEarlierPrimary(String formerPrimaryIs)
      throws IOException {
    moveAndAwaitPrimary(2);
    assertThat(copies.at(2).revoke(ACME, dana.token()).join()).isTrue();
    copies.stop(1);
    copies.restart(2, "empty");
    copies.restart(1, "empty");
    awaitComplete(2);
    Token eli = Token.mint("eli", Role.OWNER, null).token();
    assertThat(copies.at(2).add(ACME, eli).join()).isTrue();
    assertThat(keyring(2).tokens()).containsExactly(eli);

    switch (formerPrimaryIs) {
      case "signed off" -> copies.stop(2);
      case "succeeded" -> moveAndAwaitPrimary(3);
      default -> {}
    }
    copies.movePrimary(0, formerPrimaryIs.equals("the replica") ? 2 : 1, false);
    if (formerPrimaryIs.equals("signed off")) {
      copies.signOff();
    }
    awaitComplete(0);
    assertThat(keyring(0).tokens()).contains(dana.token().revoke(), eli);
  }

  private void moveAndAwaitPrimary(int node) throws IOException {
    TwoCopies.eventually(() -> keyring(1).primarysList() != null);
    copies.movePrimary(node, 1, false);
    copies.restart(node, "data");
    awaitComplete(node);
  }

  @Test
  void oneNodesQuestionsDoNotHoldUpAnotherPeersRevocation() throws IOException {
    int questions = 1000;
    copies.list(ACME, new Peer(TwoCopies.SMELT.id(), TwoCopies.SMELT.name(), 7, 1));
    var areAllQueued = new CompletableFuture<Boolean>();
    var answers = new AtomicInteger();
    var answersWhileLive = new AtomicInteger();
    copies.onSend =
        node -> {
          if (node == 7 && areAllQueued.join()) {
            answers.incrementAndGet();
            answersWhileLive.addAndGet(isRevokedAt(0) ? 0 : 1);
          }
        };
    for (int i = 0; i < questions; i++) {
      copies.at(0).received(7, new Revocations(TwoCopies.SMELT.name(), i, null).encode());
    }
    var outcome = copies.at(0).revokeUnlessLastOwner(ACME, dana.token(), NOW);
    areAllQueued.complete(true);

    assertThat(outcome.join()).isEqualTo(Revocation.AT_BOTH_COPIES);
    TwoCopies.eventually(() -> answers.get() >= questions);
    assertThat(answersWhileLive.get()).isLessThan(questions / 2);
  }

  @Test
  void aNewPrimaryThatFirstMeetsAnEmptyDiskTakesOverFromTheRealOne() throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copies.cut(true);
    copies.restart(1, "empty");
    copies.movePrimary(2, 1, false);
    copies.restart(2, "data");
    copies.cut(false);
    TwoCopies.eventually(() -> copies.at(1).isCurrent(ACME));

    copies.restart(1, "data");
    TwoCopies.eventually(() -> copies.at(1).isCurrent(ACME));
    assertThat(keyring(2).tokens()).contains(dana.token());
    awaitComplete(2);
  }

  @Test
  void aNewPrimaryThatFoundNoTokensBelievesNoFormerOneOnceItHasMadeItsOwn() throws IOException {
    copies.cut(true);
    copies.restart(1, "empty");
    copies.movePrimary(2, 1, false);
    copies.restart(2, "data");
    copies.cut(false);
    TwoCopies.eventually(() -> copies.at(1).isCurrent(ACME));
    var _ = copies.at(2).add(ACME, dana.token());
    awaitComplete(2);
    assertPlantsNoToken(2, "data", 0);
  }

  @Test
  void droppedTokensAreRefusedAtANodeThatWasAwayWhenTheyWereDropped() throws IOException {
    copies.movePrimary(2, 1, true);
    copies.restart(2, "data");
    awaitComplete(2);
    copies.movePrimary(0, 2, false);
    awaitComplete(0);
    assertThat(keyring(0).tokens()).isEmpty();
    assertThat(keyring(2).tokens()).isEmpty();
  }

  /** The replica was the primary long ago. Its successor took over, and has now been lost. */
  @Test
  void aReplicaThatWasOnceThePrimaryMakesNoTokenWhenALaterPrimaryIsLost() throws IOException {
    var owner = new OwnerFolder(folder.resolve("owner"));
    var _ = owner.place("acme", copies.requestOf(1), copies.requestOf(0), true);
    var _ = owner.place("acme", copies.requestOf(0), copies.requestOf(1), true);
    copies.cut(true);
    copies.follow(
        owner.place("acme", copies.requestOf(2), copies.requestOf(1), FORMER_IS_OFF), 2, 1);
    assertPlantsNoToken(2, "data", 1);
  }

  @Test
  void aPrimaryThatWasSignedForButNeverInForceChoosesNoTokens() throws IOException {
    var owner = new OwnerFolder(folder.resolve("owner"));
    var _ = owner.place("acme", copies.requestOf(0), copies.requestOf(1), true);
    var _ = owner.place("acme", copies.requestOf(1), copies.requestOf(2), true);
    copies.cut(true);
    copies.predecessor = Keys.fingerprint(copies.keysOf(0).getPublic());
    copies.follow(
        owner.place("acme", copies.requestOf(2), copies.requestOf(1), FORMER_IS_OFF), 2, 1);
    assertPlantsNoToken(2, "data", 1);

    copies.cut(false);
    awaitComplete(2);
    assertThat(keyring(2).tokens()).contains(dana.token());
  }

  @Test
  void tokensThatTheLastPrimaryNeverTookOverWaitForTheOwnersWord() throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    var owner = new OwnerFolder(folder.resolve("owner"));
    var _ = owner.place("acme", copies.requestOf(0), copies.requestOf(1), true);
    assertThat(copies.at(1).awaitsTakeover(ACME)).isFalse();
    copies.follow(owner.place("acme", copies.requestOf(3), copies.requestOf(1), true), 3, 1);
    assertThat(copies.at(1).awaitsTakeover(ACME)).isTrue();
    List<String> replica = List.of(Keys.fingerprint(copies.keysOf(1).getPublic()));
    assertThatThrownBy(() -> owner.checkTokensCanFollow(copies.requestOf(2), replica))
        .hasMessageContaining("--trust-earlier-primaries");
    owner.checkTokensCanFollow(copies.requestOf(0), replica); // It believes its own list.

    copies.follow(owner.place("acme", copies.requestOf(2), copies.requestOf(1), true), 2, 1);
    copies.restart(2, "data");
    TwoCopies.eventually(() -> copies.at(2).isCurrent(ACME));
    copies.restart(2, "data");
    copies.restart(1, "data");
    assertThat(keyring(2).tokens()).isEmpty();
    assertThat(keyring(1).tokens()).contains(dana.token());

    var vouching = new OwnerChoices(false, true, false, true, List.of());
    copies.follow(owner.place("acme", copies.requestOf(2), copies.requestOf(1), vouching), 2, 1);
    awaitComplete(2);
    assertThat(keyring(2).tokens()).contains(dana.token());
  }

  /** The primary is lost, its replica takes its place, and the machine before it is put to use. */
  @Test
  void aReplicaThatHasTheLastPrimarysListDoesNotWaitOverAnEarlierOne() throws IOException {
    var owner = new OwnerFolder(folder.resolve("owner"));
    var _ = owner.place("acme", copies.requestOf(0), copies.requestOf(1), true);
    copies.follow(owner.place("acme", copies.requestOf(2), copies.requestOf(1), true), 2, 1);
    copies.restart(2, "data");
    awaitComplete(2);
    assertThat(copies.at(2).revoke(ACME, dana.token()).join()).isTrue();

    copies.cut(true);
    copies.follow(owner.place("acme", copies.requestOf(1), copies.requestOf(0), true), 1, 0);
    copies.restart(1, "data");
    copies.cut(false);
    awaitComplete(1);
    assertThat(isRevokedAt(0)).isTrue();
  }

  @Test
  void aFirstPrimaryThatLosesItsDiskBelievesNoneThatWasOnlySignedFor() throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copies.placeAgainAfterSigningFor(1);
    assertPlantsNoToken(0, "empty", 1);
  }

  /** The former primary is still running, and has the revocation. */
  @Test
  void aReplicaCannotHideARevocationFromANewPrimary() throws IOException {
    SignedTokens older = SignedTokens.sign("acme", keyring(0).tokens(), copies.keysOf(0));
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    copies.cut(true);
    copies.movePrimary(2, 1, false);
    copies.restart(2, "data");
    copies.at(2).received(1, offer(older));
    copies.restart(2, "data"); // It finishes with that list first.
    assertThat(keyring(2).tokens()).doesNotContain(dana.token());
  }

  /** An honest replica that had missed the revocation would send the same. */
  @Test
  @KnownBug(id = "B220", cause = "the replica is the only source once the primary is signed off")
  void norOnceTheFormerOneIsLost() throws IOException {
    SignedTokens older = SignedTokens.sign("acme", keyring(0).tokens(), copies.keysOf(0));
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    copies.stop(0);
    copies.cut(true);
    copies.movePrimary(2, 1, false);
    copies.signOff();
    copies.restart(2, "data");
    copies.at(2).received(1, offer(older));
    copies.restart(2, "data"); // It finishes with that list first.
    assertThat(keyring(2).tokens()).doesNotContain(dana.token());
  }

  /** The replica's host passes on what that key had signed when it was dismissed once before. */
  @Test
  @KnownBug(id = "B220", cause = "a dismissed primary is heard only through the replica")
  void norByAnEarlierFarewellOfADismissedOne() throws IOException {
    SignedTokens older = SignedTokens.sign("acme", keyring(0).tokens(), copies.keysOf(0));
    SignedTokens farewell = SignedTokens.sign("acme farewell", List.of(), copies.keysOf(0));
    assertThat(copies.at(0).revoke(ACME, dana.token()).join()).isTrue();
    copies.cut(true);
    copies.movePrimaryAndListTheFormer(2, 1, true);
    copies.restart(2, "data");
    copies.at(2).received(1, new Revocations(ACME.name(), 0, List.of(), farewell).encode());
    copies.at(2).received(1, offer(older));
    copies.restart(2, "data");
    assertThat(keyring(2).tokens()).doesNotContain(dana.token());
  }

  @ParameterizedTest(name = "the former primary has restarted: {0}")
  @ValueSource(booleans = {false, true})
  void aNewPrimaryLearnsFromTheFormerOneWhatTheReplicasListLacks(boolean hasRestarted)
      throws IOException {
    copies.cut(true);
    var _ = copies.at(0).revoke(ACME, dana.token());
    TwoCopies.eventually(() -> isRevokedAt(0));
    copies.movePrimary(2, 1, false);
    if (hasRestarted) {
      copies.restart(0, "data");
    }
    copies.restart(2, "data");
    copies.cut(false);

    awaitComplete(2);
    assertThat(isRevokedAt(2)).isTrue();
    assertThat(isRevokedAt(1)).isTrue();
    assertThat(keyring(2).identify(copies.owner, NOW).role()).isEqualTo(Role.OWNER);
  }

  @Test
  void aNewPrimaryWaitsForAFormerOneThatIsDownUntilTheOwnerSignsThatItIsOff() throws IOException {
    assertThat(copies.at(0).add(ACME, dana.token()).join()).isTrue();
    copies.stop(0);
    copies.movePrimary(2, 1, false);
    copies.restart(2, "data");
    assertThat(copies.at(2).awaitsFormerCopy(new Peer(ACME.id(), ACME.name(), 2, 1))).isTrue();
    assertThat(copies.at(2).isCurrent(ACME)).isFalse();

    copies.signOff();
    awaitComplete(2);
    assertThat(keyring(2).tokens()).contains(dana.token());
  }

  @Test
  void aSwapKeepsARevocationThatTheReplicaHadMissed() throws IOException {
    copies.cut(true);
    var _ = copies.at(0).revoke(ACME, dana.token());
    TwoCopies.eventually(() -> isRevokedAt(0));
    copies.movePrimary(1, 0, false);
    copies.cut(false);
    awaitComplete(1);
    assertThat(isRevokedAt(1)).isTrue();
  }

  @Test
  void aPrimaryHearsNothingFromAPartnerThatStillTakesItselfForThePrimary() throws IOException {
    copies.cut(true);
    copies.restart(0, "data");
    Keyrings primary = copies.at(0);
    var list = SignedTokens.sign("acme", List.of(dana.token().revoke()), copies.keysOf(1));
    primary.received(1, new KeyringMessage(ACME.name(), false, true, 0, list).encode());
    copies.restart(0, "data");
    assertThat(primary.isCurrent(ACME)).isFalse();
  }

  @ParameterizedTest(name = "the primary restarts on the folder {0}")
  @ValueSource(strings = {"data", "empty"})
  void aFormerPrimarysKeyMakesNoTokenOnceTheNewOneHasTakenOver(String data) throws IOException {
    copies.movePrimary(2, 1, false);
    copies.restart(2, "data");
    awaitComplete(2);
    assertPlantsNoToken(2, data, 0);
  }

  @Test
  void aPlacementThatWasNeverInForceLetsNoReplicaMakeAToken() throws IOException {
    copies.placeAgainAfterSigningFor(1);
    assertPlantsNoToken(0, "data", 1);
  }

  private void assertPlantsNoToken(int primary, String data, int signer) throws IOException {
    Token intruder = Token.mint("intruder", Role.OWNER, null).token();
    copies.cut(true);
    copies.restart(primary, data);
    var forged = SignedTokens.sign("acme", List.of(intruder), copies.keysOf(signer));
    copies.at(primary).received(1, offer(forged));
    TwoCopies.eventually(() -> copies.at(primary).isCurrent(ACME));
    assertThat(keyring(primary).tokens()).doesNotContain(intruder);
  }

  @Test
  void droppedTokensAreRefusedAtBothCopiesAndNoOldListBringsThemBack() throws IOException {
    Keyring ofARequestUnderWay = keyring(1);
    SignedTokens old = SignedTokens.sign("acme", List.of(dana.token()), copies.keysOf(1));
    copies.movePrimary(1, 0, true);
    awaitComplete(1);
    copies.restart(0, "data");
    copies.restart(1, "empty");
    copies.at(1).received(0, offer(old));
    copies.at(0).received(1, new KeyringMessage(ACME.name(), true, true, 0, old).encode());
    Token eli = Token.mint("eli", Role.AUDITOR, null).token();
    assertThat(copies.at(1).add(ACME, eli).join()).isTrue();

    assertThat(keyring(0).tokens()).containsExactly(eli);
    assertThat(keyring(1).tokens()).containsExactly(eli);
    assertThatThrownBy(() -> ofARequestUnderWay.identify(dana.secret(), NOW))
        .isInstanceOf(UnauthenticatedException.class);
  }

  private void awaitComplete(int node) {
    TwoCopies.eventually(() -> copies.at(node).isComplete(ACME));
  }

  @Test
  void aReplicaThatBecomesThePrimarySignsTheListAnew() throws IOException {
    copies.place(1, 0, Placement.NOBODY);
    TwoCopies.eventually(() -> Files.exists(folder.resolve("n0/data/tokens/acme.json.signed")));
    copies.restart(1, "empty");
    copies.awaitCurrent(1);
    assertThat(keyring(1).tokens()).contains(dana.token());
  }

  @Test
  void anOwnersProofHoldsForOneKeyOnePrimaryAndAFewMinutes() {
    Instant now = Instant.ofEpochMilli(NOW);
    String proof = copies.ownersProof(now);
    assertThat(copies.at(0).identifyOwner(ACME, proof, NOW).role()).isEqualTo(Role.OWNER);

    String forged = OwnerProof.sign(copies.keysOf(1).getPrivate(), copies.placementOf(ACME), now);
    Peer moved = new Peer(ACME.id(), ACME.name(), 1, 0);
    for (ThrowingCallable attempt :
        List.<ThrowingCallable>of(
            () -> copies.at(0).identifyOwner(ACME, forged, NOW),
            () -> copies.at(0).identifyOwner(ACME, "plo_1000_A", NOW),
            () -> copies.at(0).identifyOwner(ACME, proof, NOW + 301_000),
            () -> copies.at(1).identifyOwner(moved, proof, NOW))) {
      assertThatThrownBy(attempt).isInstanceOf(UnauthenticatedException.class);
    }
  }

  private static byte[] offer(SignedTokens list) {
    return new KeyringMessage(ACME.name(), false, 0, list).encode();
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {0, 1})
  void aDamagedFileIsMadeGoodByThePartner(int node) throws IOException {
    Path file = folder.resolve("n" + node + "/data/tokens/acme.json");
    // A token is in effect a moment before it is saved.
    TwoCopies.eventually(() -> copies.at(0).add(ACME, dana.token()).join());
    List<Token> before = keyring(node).tokens();
    String sound = Files.readString(file);
    for (String damaged :
        List.of(sound.replace("1000001", "9000001"), sound.substring(0, sound.length() / 2), "")) {
      Files.writeString(file, damaged);
      copies.restart(node, "data");
      copies.awaitCurrent(node);
      assertThat(keyring(node).tokens()).isEqualTo(before);
      assertThat(file).hasContent(sound);
    }
  }

  @Test
  void filesHoldNoSecretAndOnlyTheirOwnerCanReadThem() throws IOException {
    Path file = folder.resolve("n0/data/tokens/acme.json");
    assertThat(Files.readString(file)).contains("dana").doesNotContain(dana.secret(), copies.owner);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(dana.toString()).doesNotContain(dana.secret());
  }

  private Keyring keyring(int node) {
    return requireNonNull(copies.at(node).of(ACME));
  }

  private boolean isRevokedAt(int node) {
    return keyring(node).tokens().contains(dana.token().revoke());
  }
}
