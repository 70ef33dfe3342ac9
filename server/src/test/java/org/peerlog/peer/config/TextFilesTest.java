package org.peerlog.peer.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TextFilesTest {
  @TempDir Path folder;

  @Test
  void aLinksTargetIsReplaced() throws IOException {
    Path published = folder.resolve("published.pem");
    Path link = Files.createSymbolicLink(folder.resolve("ca.pem"), published.getFileName());
    TextFiles.replace(link, "first");
    assertThat(published).hasContent("first");
    TextFiles.replaceForOwnerOf(folder, link, "second");
    assertThat(published).hasContent("second");

    TextFiles.replaceEvenALink(link, "own");
    assertThat(link).hasContent("own");
    assertThat(published).hasContent("second");
  }

  @Test
  void aWriteThatFailsLeavesOnlyWhatWasThere() {
    Path file = folder.resolve("node.key");
    TextFiles.createSecret(file, "first");
    assertThatThrownBy(() -> TextFiles.createSecret(file, "second"))
        .hasMessageContaining("exists already");
    assertThatThrownBy(
            () ->
                TextFiles.replace(
                    file,
                    out -> {
                      out.write("half");
                      throw new IOException("No space left on device");
                    }))
        .hasMessageContaining("No space left");
    assertThat(file).hasContent("first");
    assertThat(folder.toFile().list()).containsExactly("node.key");
  }
}
