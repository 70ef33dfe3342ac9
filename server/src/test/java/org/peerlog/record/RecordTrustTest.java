package org.peerlog.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.config.NodeFolder;
import org.peerlog.config.TextFiles;
import org.peerlog.membership.AuthorityFolder;
import org.peerlog.membership.ClusterInit;
import org.peerlog.trust.Authority;
import org.peerlog.trust.AuthorityChain;
import org.peerlog.trust.Claims;
import org.peerlog.trust.Credentials;
import org.peerlog.trust.Endpoint;
import org.peerlog.trust.JoinRequest;
import org.peerlog.trust.Keys;
import org.peerlog.trust.Pem;

class RecordTrustTest {
  private static final Instant LONG_AGO = Instant.parse("2001-01-01T00:00:00Z");
  private static final RecordHead HEAD =
      new RecordHead(
          "acme",
          "?- p().",
          null,
          Map.of(),
          "",
          LocalDate.EPOCH,
          "complete",
          List.of(),
          Map.of(),
          Map.of(),
          List.of());

  private final Instant now = Instant.now();
  private final Authority authority = Authority.create(LONG_AGO);
  private final RecordTrust trust = new RecordTrust(Pem.of(authority.certificate()));

  @Test
  void aRecordOutlivesItsSignersAndItsAuthoritysCertificates() {
    assertThat(trust.check(signedBy(node(authority, "acme")), LONG_AGO)).isEmpty();
  }

  @Test
  void halfOfASurrogatePairDoesNotPassForAQuestionMark() {
    assertThat(RecordHead.line(Stream.of("ok" + Character.MIN_HIGH_SURROGATE)))
        .isNotEqualTo(RecordHead.line(Stream.of("ok?")));
  }

  @Test
  void anExpiredCertificateSignsNothingNew() {
    assertThatThrownBy(() -> trust.check(signedBy(node(authority, "acme")), now))
        .hasMessageContaining("not valid at its date");
  }

  @Test
  void anotherMembersNodeCannotSignForThePeer() {
    assertThatThrownBy(() -> signedBy(node(authority, "smelt")))
        .hasMessageContaining("does not speak for acme");
  }

  @Test
  void aStrangerCannotJoinTheAuthoritysChainAtEitherEnd() {
    Authority stranger = Authority.create(LONG_AGO);
    Credentials forger = node(stranger, "acme").credentials();
    var before =
        AuthorityChain.of(stranger.certificate())
            .rotatedTo(authority.certificate(), stranger.keys().getPrivate());
    var after =
        AuthorityChain.of(authority.certificate())
            .rotatedTo(stranger.certificate(), stranger.keys().getPrivate());
    assertThatThrownBy(
            () -> trust.check(signedBy(new RecordSignature.Signer(forger, before)), LONG_AGO))
        .hasMessageContaining("not a node of this consortium's");
    assertThatThrownBy(
            () -> trust.check(signedBy(new RecordSignature.Signer(forger, after)), LONG_AGO))
        .hasMessageContaining("not endorsed");
  }

  @Test
  void anOldTrustFileVouchesForARecordUnderALaterKey() {
    Authority next = Authority.create(LONG_AGO);
    var chain =
        AuthorityChain.of(authority.certificate())
            .rotatedTo(next.certificate(), authority.keys().getPrivate());
    var signer = new RecordSignature.Signer(node(next, "acme").credentials(), chain);
    assertThat(trust.check(signedBy(signer), LONG_AGO)).isEmpty();
  }

  @Test
  void aNewTrustFileVouchesForAnEarlierRecordUnderARetiredKey(@TempDir Path folder) {
    new ClusterInit(folder, List.of("acme"), ClusterInit.loopback(2), 7400).run();
    NodeFolder node = NodeFolder.open(folder.resolve("nodes/n0"));
    RecordSignature signature =
        signedBy(
            new RecordSignature.Signer(node.credentials(), node.signedDirectory().authorities()));
    AuthorityFolder consortium = AuthorityFolder.open(folder.resolve("authority"));
    consortium.rotateKey();
    assertThat(
            TextFiles.parse(consortium.certificateFile(), RecordTrust::new).check(signature, now))
        .isEmpty();
    consortium.retireFormerKey();
    RecordTrust latest = TextFiles.parse(consortium.certificateFile(), RecordTrust::new);
    assertThat(latest.check(signature, now))
        .singleElement()
        .asString()
        .contains("has been retired");
    assertThatThrownBy(() -> latest.check(signature, now.plus(Duration.ofDays(3))))
        .hasMessageContaining("retired before its date");
  }

  @Test
  void aRevokedKeyCountsOnlyForRecordsFromBeforeTheTrustFile() {
    RecordSignature signature = signedBy(node(authority, "acme"));
    String line =
        "revoked-key %s * %d\n"
            .formatted(
                Keys.fingerprint(signature.certificate().getPublicKey()),
                LONG_AGO.getEpochSecond());
    var revoking = new RecordTrust(Pem.of(authority.certificate()) + line);
    assertThat(revoking.check(signature, LONG_AGO))
        .singleElement()
        .asString()
        .contains("has been revoked");
    assertThatThrownBy(() -> revoking.check(signature, LONG_AGO.plus(Duration.ofDays(3))))
        .hasMessageContaining("revoked before its date");
  }

  private static RecordSignature.Signer node(Authority issuer, String peer) {
    KeyPair keys = Keys.generate();
    var request =
        new JoinRequest(
            Claims.of("n0", List.of(peer)), new Endpoint("localhost", 1, 2), keys.getPublic());
    var certificate = issuer.issue(request, LONG_AGO, Duration.ofDays(730));
    return new RecordSignature.Signer(
        new Credentials(keys.getPrivate(), certificate, List.of(issuer.certificate())),
        AuthorityChain.of(issuer.certificate()));
  }

  private static RecordSignature signedBy(RecordSignature.Signer signer) {
    return RecordSignature.check(signer.sign(HEAD, new RowHashes(), "dana"), HEAD, List.of());
  }
}
