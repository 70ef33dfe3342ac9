package org.peerlog.peer.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.membership.AuthorityFolder;
import org.peerlog.peer.membership.ClusterInit;
import org.peerlog.peer.trust.Authority;
import org.peerlog.peer.trust.AuthorityChain;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Credentials;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.Placement;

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
            () ->
                trust.check(
                    signedBy(new RecordSignature.Signer(forger, before, Map.of())), LONG_AGO))
        .hasMessageContaining("not a node of this consortium's");
    assertThatThrownBy(
            () ->
                trust.check(
                    signedBy(new RecordSignature.Signer(forger, after, Map.of())), LONG_AGO))
        .hasMessageContaining("not endorsed");
  }

  @Test
  void anOldTrustFileVouchesForARecordUnderALaterKey() {
    Authority next = Authority.create(LONG_AGO);
    var chain =
        AuthorityChain.of(authority.certificate())
            .rotatedTo(next.certificate(), authority.keys().getPrivate());
    var signer = new RecordSignature.Signer(node(next, "acme").credentials(), chain, Map.of());
    assertThat(trust.check(signedBy(signer), LONG_AGO)).isEmpty();
  }

  @Test
  void aNewTrustFileVouchesForAnEarlierRecordUnderARetiredKey(@TempDir Path folder) {
    new ClusterInit(folder, List.of("acme"), ClusterInit.loopback(2), 7400).run();
    NodeFolder node = NodeFolder.open(folder.resolve("nodes/n0"));
    RecordSignature signature =
        signedBy(
            new RecordSignature.Signer(
                node.credentials(), node.signedDirectory().authorities(), Map.of()));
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

  @Test
  void aNodeThatAskedToStandByForAPeerSignsForItOnlyOnItsOwnersWord(@TempDir Path folder) {
    AuthorityFolder consortium = AuthorityFolder.create(folder);
    KeyPair owner = Keys.generate();
    KeyPair keys = Keys.generate();
    List<JoinRequest> own = List.of(request(0, Keys.generate()), request(1, Keys.generate()));
    Placement first = place(owner, own.getFirst(), own.getLast());
    consortium.admit(own, List.of(first), Set.of(), Duration.ofDays(9));
    JoinRequest rival = request(2, keys);
    consortium.admit(List.of(rival), List.of(), Set.of(), Duration.ofDays(9));
    consortium.rotateKey();

    for (Placement shown : List.of(first, place(Keys.generate(), own.getFirst(), rival))) {
      assertThatThrownBy(() -> verified(consortium, keys, Map.of("acme", shown)))
          .hasMessageContaining("does not speak for acme");
    }
    assertThatThrownBy(() -> verified(consortium, keys, Map.of()))
        .hasMessageContaining("does not speak for acme");
    var placed = Map.of("acme", place(owner, own.getFirst(), rival));
    assertThat(verified(consortium, keys, placed).node()).isEqualTo("n2");
  }

  @Test
  void aNodeThatNamedAPeerBeforeItJoinedElsewhereDoesNotSignForIt(@TempDir Path folder) {
    AuthorityFolder consortium = AuthorityFolder.create(folder);
    KeyPair keys = Keys.generate();
    consortium.admit(List.of(request(2, keys)), List.of(), Set.of(), Duration.ofDays(9));
    List<JoinRequest> own = List.of(request(0, Keys.generate()), request(1, Keys.generate()));
    Placement first = place(Keys.generate(), own.getFirst(), own.getLast());
    consortium.admit(own, List.of(first), Set.of(), Duration.ofDays(9));
    consortium.admit(own, List.of(), Set.of(), Duration.ofDays(9));

    RecordTrust latest = TextFiles.parse(consortium.certificateFile(), RecordTrust::new);
    assertThatThrownBy(() -> latest.check(signedBy(signer(consortium, keys, Map.of())), now))
        .hasMessageContaining("never held acme");
    assertThat(TextFiles.read(consortium.certificateFile())).containsOnlyOnce("unplaced-key");
  }

  @Test
  void aNodeThatNamedARemovedPeerDoesNotSignForIt(@TempDir Path folder) {
    AuthorityFolder consortium = AuthorityFolder.create(folder);
    List<JoinRequest> own = List.of(request(0, Keys.generate()), request(1, Keys.generate()));
    Placement first = place(Keys.generate(), own.getFirst(), own.getLast());
    consortium.admit(own, List.of(first), Set.of(), Duration.ofDays(9));
    consortium.removePeer("acme");
    KeyPair keys = Keys.generate();
    consortium.admit(List.of(request(2, keys)), List.of(), Set.of(), Duration.ofDays(9));

    assertThatThrownBy(() -> verified(consortium, keys, Map.of()))
        .hasMessageContaining("does not speak for acme");
  }

  private RecordSignature verified(
      AuthorityFolder consortium, KeyPair keys, Map<String, Placement> placements) {
    RecordSignature signature = signedBy(signer(consortium, keys, placements));
    assertThat(
            TextFiles.parse(consortium.certificateFile(), RecordTrust::new).check(signature, now))
        .isEmpty();
    return signature;
  }

  private static JoinRequest request(int node, KeyPair keys) {
    var endpoint = new Endpoint("localhost", 7400 + 4 * node, 7401 + 4 * node);
    return new JoinRequest(Claims.of("n" + node, List.of("acme")), endpoint, keys.getPublic());
  }

  private Placement place(KeyPair owner, JoinRequest primary, JoinRequest replica) {
    return Placement.sign(
        owner,
        "acme",
        now,
        Placement.Host.of(primary),
        Placement.Host.of(replica),
        Placement.NOBODY);
  }

  private static RecordSignature.Signer signer(
      AuthorityFolder consortium, KeyPair keys, Map<String, Placement> placements) {
    return new RecordSignature.Signer(
        new Credentials(
            keys.getPrivate(), consortium.issued("n2"), List.of(consortium.certificate())),
        consortium.directory().authorities(),
        placements);
  }

  private static RecordSignature.Signer node(Authority issuer, String peer) {
    KeyPair keys = Keys.generate();
    var request =
        new JoinRequest(
            Claims.of("n0", List.of(peer)), new Endpoint("localhost", 1, 2), keys.getPublic());
    var certificate = issuer.issue(request, LONG_AGO, Duration.ofDays(730));
    return new RecordSignature.Signer(
        new Credentials(keys.getPrivate(), certificate, List.of(issuer.certificate())),
        AuthorityChain.of(issuer.certificate()),
        Map.of());
  }

  private static RecordSignature signedBy(RecordSignature.Signer signer) {
    return RecordSignature.check(
        signer.sign(HEAD, new RowHashes(), Map.of(), null, Map.of(), "dana"), HEAD, List.of());
  }
}
