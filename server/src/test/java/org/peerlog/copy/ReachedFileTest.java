package org.peerlog.copy;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.replication.Position;
import org.peerlog.replication.Reached;

class ReachedFileTest {
  @Test
  void aCopiedNoteIsNoOriginalUntilItNotesAnotherPlace(@TempDir Path folder) throws IOException {
    try (var first = new ReachedFile(folder, "first");
        var copy = new ReachedFile(folder, "copy")) {
      first.write(Reached.at(new Position(1, 7), 1), false);
      Files.copy(folder.resolve("first"), folder.resolve("copy"), COPY_ATTRIBUTES);
      copy.write(Reached.at(new Position(1, 7), 2), false);
      assertThat(first.isOriginal()).isTrue();
      assertThat(copy.isOriginal()).isFalse();

      copy.write(Reached.at(new Position(2, 7), 2), false);
      assertThat(copy.isOriginal()).isTrue();
    }
  }
}
