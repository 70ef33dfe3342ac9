package org.peerlog.server.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastRunTest {
  @TempDir Path folder;

  @Test
  void aCopyOnTheSameMachineStartsOnlyOnceTheOriginalHasDied() throws IOException {
    try (var _ = lock("copy")) {
      try (var _ = lock("original")) {
        var _ = run("one", "original").begin();
        assertThatThrownBy(run("one", "copy")::begin).hasMessageContaining("already running");
      }
      run("one", "copy").begin().close();
    }
  }

  @Test
  void aCopyOnAnotherMachineStartsOnlyIfTheOriginalHadStopped() throws IOException {
    try (var _ = run("one", "data").begin()) {
      assertThatThrownBy(run("two", "data")::begin).hasMessageContaining("may still be running");
    }
    run("two", "data").begin().close();
  }

  private DataFolderLock lock(String data) {
    return DataFolderLock.take(folder.resolve(data), folder.resolve("pid"));
  }

  private LastRun run(String machine, String data) {
    return new LastRun(folder.resolve("last-run.txt"), "key", machine, folder.resolve(data));
  }
}
