package org.peerlog.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.engine.kept.KeptStore;

class KeptFolderTest {
  private static final int LENGTH = 32 << 20;

  @Test
  void onlyBytesThatTheSystemHoldsAreInMemory(@TempDir Path scratch) throws IOException {
    var settings = new KeptStore.Settings(1 << 20, 1 << 20, 1, Map.of());
    var nobody = new Directory(1, List.of(), List.of());
    try (var folder = new KeptFolder(scratch, settings, 0, () -> nobody)) {
      assertThat(folder.write("a", 0, new byte[100], 100)).isTrue();
      try (var file = new RandomAccessFile(scratch.resolve("a").toFile(), "rw")) {
        file.setLength(LENGTH); // Nothing has read or written the hole.
      }

      assertThat(folder.isInMemory("a", 0, 100)).isTrue();
      assertThat(folder.isInMemory("a", LENGTH / 2, 4096)).isFalse();
      assertThat(folder.isInMemory("a", LENGTH / 2, 4096)).as("a look loads nothing").isFalse();
      assertThat(folder.isInMemory("a", LENGTH, 4096)).isFalse();
      assertThat(folder.isInMemory("missing", 0, 1)).isFalse();
      assertThat(folder.size("a")).isEqualTo(LENGTH);
    }
  }
}
