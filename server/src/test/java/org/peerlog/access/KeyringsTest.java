package org.peerlog.access;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.access.TwoCopies.ACME;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyringsTest {
  private static final long NOW = 1_000_000;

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
    var atBoth = copies.at(1).revoke(ACME, dana.token());
    TwoCopies.eventually(() -> isRevokedAt(1));
    assertThat(atBoth.getNow(false)).isFalse();
    assertThat(isRevokedAt(0)).isFalse();

    copies.cut(false);
    TwoCopies.eventually(() -> isRevokedAt(0));
    assertThatThrownBy(() -> keyring(0).identify(dana.secret(), NOW))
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
    copies.at(0).received(7, new KeyringMessage(ACME.id(), false, 0, List.of(intruder)).encode());
    copies.at(0).received(1, new byte[] {1, 0, 0, 9});
    copies.restart(0, "data");
    assertThat(keyring(0).tokens()).contains(dana.token()).doesNotContain(intruder);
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
