package org.peerlog.peer.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenFileTest {
  /** A process that was killed may have made the folder and not synced it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savedTokensSurviveAPowerCut(boolean folderExists, @TempDir Path scratch) throws IOException {
    Path data = Files.createDirectory(scratch.resolve("data"));
    if (folderExists) {
      Files.createDirectory(data.resolve("tokens"));
    }
    Path syncs = scratch.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      TokenFile.of(data, "acme").write(List.of());
      recording.stop();
      recording.dump(syncs);
    }
    assertThat(RecordingFile.readAllEvents(syncs))
        .extracting(event -> Path.of(event.getString("path")).normalize())
        .contains(data.resolve("tokens"), data);
  }
}
