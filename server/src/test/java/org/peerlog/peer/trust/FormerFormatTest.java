package org.peerlog.peer.trust;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

/** The files were signed at 534a749, after acme's primary had moved from node 0 to node 2. */
class FormerFormatTest {
  @Test
  void aDirectoryAndAPlacementFromBeforeHistoriesAreStillRead() throws IOException {
    var signed = SignedDirectory.verify(read("directory.txt"), Pem.certificate(read("ca.pem")));
    Placement listed = signed.register().placement("acme");
    listed.checkSignature();
    assertThat(listed).isEqualTo(Placement.read(read("placement.txt")));
    assertThat(listed.text()).as("nodes remember its digest").isEqualTo(read("placement.txt"));
    assertThat(listed.history().formerPrimaries()).containsExactly(signed.directory().keyOf(0));
  }

  private static String read(String name) throws IOException {
    try (InputStream in = FormerFormatTest.class.getResourceAsStream("former-format/" + name)) {
      return new String(requireNonNull(in).readAllBytes(), UTF_8);
    }
  }
}
