package org.peerlog.peer.trust;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class PemTest {
  @Test
  void aRequestAndACertificateThatAreMixedUpAreNamed() {
    String certificate = Pem.of(Authority.create(Instant.now()).certificate());
    assertThatThrownBy(() -> JoinRequest.read(certificate))
        .hasMessageContaining("this is a certificate");
    assertThatThrownBy(() -> Pem.certificate(Pem.encode("CERTIFICATE REQUEST", new byte[8])))
        .hasMessageContaining("this is a node's request");
  }
}
