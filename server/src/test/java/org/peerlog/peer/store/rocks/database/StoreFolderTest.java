package org.peerlog.peer.store.rocks.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreFolderTest {
  /** A backup clears its checkpoint while the rebuild of its store clears all scratch folders. */
  @Test
  void twoThreadsMayDeleteOneFolderAtOnce(@TempDir Path root) throws Exception {
    Path scratch = root.resolve("scratch");
    Callable<Path> delete =
        () -> {
          StoreFolder.delete(scratch);
          return scratch;
        };
    try (var threads = Executors.newFixedThreadPool(2)) {
      for (int round = 0; round < 20; round++) {
        for (int file = 0; file < 300; file++) {
          Files.createFile(
              Files.createDirectories(scratch.resolve("d" + file % 10)).resolve("f" + file));
        }
        for (Future<Path> deleted : threads.invokeAll(List.of(delete, delete))) {
          assertThat(deleted.get()).doesNotExist();
        }
      }
    }
  }
}
