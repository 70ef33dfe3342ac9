package org.peerlog.peer.mesh;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerlog.peer.mesh.socket.Frame;
import org.peerlog.peer.trust.Authority;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;

class RenewalsTest {
  @Test
  void onlyTheAuthoritysCertificateForTheProvenKeyRenewsALink() {
    var authority = Authority.create(Instant.now());
    var next = Authority.create(Instant.now());
    PublicKey key = Keys.generate().getPublic();
    X509Certificate first = issue(authority, key);
    X509Certificate renewed = issue(next, key);
    var renewals = new Renewals(first, first);
    for (String offer :
        List.of(
            "",
            "-----BEGIN CERTIFICATE-----\n!\n-----END CERTIFICATE-----",
            "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----",
            Pem.of(issue(authority, Keys.generate().getPublic())),
            Pem.of(renewed))) {
      renewals.received(new Frame(Frame.Kind.CERTIFICATE, offer.getBytes(US_ASCII)));
      assertThat(renewals.theirs(List.of(authority.certificate()))).isEqualTo(first);
    }
    assertThat(renewals.theirs(List.of(next.certificate()))).isEqualTo(renewed);
  }

  private static X509Certificate issue(Authority authority, PublicKey key) {
    var request = new JoinRequest(Claims.of("n1", List.of()), new Endpoint("n1", 1, 2), key);
    return authority.issue(request, Instant.now(), Duration.ofDays(1));
  }
}
