package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/**
 * The indexer saves its list of files, and retention its marks, without taking the store's turn. So
 * one of them and an append can reach the database at once. If RocksDB applied both together, with
 * insert hints, an append that trims the log would kill the process, or seem to be corrupt.
 */
class ConcurrentWritersTest {
  @Test
  @Tag("long")
  void theLogIsTrimmedWhileTheBackgroundWrites(@TempDir Path root) throws InterruptedException {
    try (var stores = new RocksStores(new StoreSettings(64 << 20, true, Duration.ofDays(30), 64))) {
      var store = (RocksStore) stores.open(root);
      var done = new AtomicBoolean();
      List<Runnable> chores =
          List.of(
              () -> store.forgetOldVersions(System.currentTimeMillis()),
              // As WriteBuffers does, when another copy needs the room.
              () -> {
                LockSupport.parkNanos(30_000_000);
                store.database().startFlush();
              },
              // As HashIndexes.build does, with a list of no files.
              () ->
                  store
                      .database()
                      .write(
                          batch -> batch.put(MetadataKeys.HASH_INDEXES.prefix(), new byte[] {1})));
      List<Thread> background = new ArrayList<>();
      for (Runnable chore : chores) {
        background.add(
            Thread.ofPlatform()
                .start(
                    () -> {
                      while (!done.get()) {
                        chore.run();
                      }
                    }));
      }
      long end = System.nanoTime() + Duration.ofSeconds(20).toNanos();
      try {
        while (System.nanoTime() < end) {
          store.append(List.of(store.prepare(new Write.Rules(".decl f(x: text)."), 1)));
          assertThat(store.readLog(store.lastVersion(), 1)).hasSize(1);
        }
      } finally {
        done.set(true);
        for (Thread thread : background) {
          thread.join();
        }
      }
    }
  }
}
