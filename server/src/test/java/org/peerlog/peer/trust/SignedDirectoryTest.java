package org.peerlog.peer.trust;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a node makes of numbers that the authority's key has signed, but its tools never give. */
class SignedDirectoryTest {
  private final Authority authority = Authority.create(Instant.now());

  @ParameterizedTest
  @CsvSource({
    "2, 2147483646, 3 1", "2, -1, 3 1", "2, 1048576, 3 1", "2, 99999999999, 3 1",
    "65536, 0, 3 1", "-1, 0, 3 1", "2, 0, 2147483647 1", "2, 0, 3 2147483647"
  })
  void aNumberOutOfRangeIsRefused(String node, String peer, String next) {
    String text = signed(node, peer, next);
    assertThatThrownBy(() -> SignedDirectory.verify(text, authority.certificate()))
        .isInstanceOf(TrustException.class);
  }

  @Test
  void theHighestNumbersAreTakenAndTheAuthorityGivesOutNoMore() {
    String text = signed("65535", "1048575", "65536 1048576");
    SignedDirectory read = SignedDirectory.verify(text, authority.certificate());
    assertThat(read.directory().peer(1048575)).isNotNull();
    assertThatThrownBy(() -> read.register().withNode("c", new Endpoint("c", 1, 2), "kc"))
        .hasMessageContaining("from 0 to 65535");
  }

  @Test
  void membersThatHaveLeftStillCountAsAdmitted() {
    var members =
        SignedDirectory.verify(signed("2", "0", "3 5"), authority.certificate()).directory();
    assertThat(members.admitted()).isEqualTo(5);
    assertThat(members.without(_ -> true).admitted()).isEqualTo(5);
    assertThat(members.withAdmitted(3).admitted()).isEqualTo(3);
  }

  private String signed(String node, String peer, String next) {
    String body =
        """
        peerlog-directory 3
        serial 1
        next %s
        node 0 a a 2 https://a:1 ka
        node %s b b 2 https://b:1 kb
        peer %s acme 0 %s owner 1 none signature
        """
                .formatted(next, node, peer, node)
            + AuthorityChain.of(authority.certificate()).text();
    byte[] signature = Keys.sign(authority.keys().getPrivate(), body.getBytes(UTF_8));
    return body + "signature " + Base64.getEncoder().encodeToString(signature) + "\n";
  }
}
