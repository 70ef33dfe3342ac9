package org.peerlog.peer.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DocumentedSettingsTest {
  @Test
  void everySettingIsDocumentedWithItsDefault() throws IOException {
    List<String> documented =
        Pattern.compile("(?m)^\\| `([^`]+)` \\| `([^`]+)` \\|")
            .matcher(Files.readString(Path.of("../docs/configuration.md")))
            .results()
            .map(row -> row.group(1) + " = " + row.group(2))
            .toList();
    assertThat(documented)
        .containsExactlyInAnyOrderElementsOf(
            Settings.all().stream().map(s -> s.key() + " = " + s.fallback()).toList());
  }
}
