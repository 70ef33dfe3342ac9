package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.value.MalformedException;

class FileSpoolTest {
  @Test
  void aDamagedFrameIsNotSent(@TempDir Path folder) throws IOException {
    try (var spool = new FileSpool(folder);
        var files = Files.list(folder)) {
      spool.add(new byte[] {1, 2});
      spool.add(new byte[] {3, 4});
      Files.write(files.findAny().orElseThrow(), new byte[] {1, 2, 3, 5});

      assertThat(spool.first()).containsExactly(1, 2);
      spool.removeFirst();
      assertThatThrownBy(spool::first).isInstanceOf(MalformedException.class);
    }
  }
}
