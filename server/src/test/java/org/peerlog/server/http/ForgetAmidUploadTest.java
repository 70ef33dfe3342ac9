package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForgetAmidUploadTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUploadOutlastsTheVersionThatItIsComparedWith(boolean isDryRun, @TempDir Path folder)
      throws Exception {
    try (var peer = new StoredPeer(folder)) {
      peer.set(".decl f(k: text).", List.of("f,old"));
      peer.onStep =
          () -> {
            peer.onStep = () -> {};
            peer.forgetThePresent();
          };

      TestApi.Reply reply =
          peer.load(
              "?dry_run=" + isDryRun,
              List.of(StoredPeer.section("add", "f", List.of("f,old", "f,new"))));

      assertThat(reply.status()).as(reply.json().toString()).isEqualTo(200);
      assertThat(reply.json().path("added").asLong()).isEqualTo(1);
      assertThat(peer.facts().contains("f,new")).isNotEqualTo(isDryRun);
    }
  }
}
