package org.peerlog.peer.store.rocks.read;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.NativeLibrary;
import org.peerlog.peer.store.rocks.database.StoreHealth;
import org.peerlog.peer.store.rocks.database.Tuning;
import org.peerlog.peer.store.rocks.facts.FactWriter;
import org.peerlog.peer.store.rocks.facts.Scan;
import org.peerlog.peer.store.rocks.facts.StoredIndex;
import org.rocksdb.FlushOptions;

/** What only saves time must not use up the heap or the disk. */
class ReadLimitsTest {
  @Test
  void aFullScanCacheStaysWithinItsBudget() {
    int budget = 1 << 20;
    var cache = ScanCache.newSharedCache(budget);
    var scan = new Scan(0, 1, Collections.nCopies(10, new byte[1000]), null, false);
    for (int copy = 0; copy < 10_000; copy++) {
      cache.put(new ScanCache.Key(copy, 0, new byte[0], false), scan);
    }
    assertThat(cache.asMap()).hasSizeBetween(budget / 20_000, budget / 10_000);
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "only /proc shows a file that has no name")
  void aBuildWhoseStoreClosesLeavesNoFile(@TempDir Path folder, @TempDir Path hashed) {
    NativeLibrary.load();
    var index = new StoredIndex(1, "r", List.of(0, 1), List.of(Type.TEXT, Type.TEXT));
    try (var tuning = new Tuning(1 << 20, 4 << 20)) {
      var database = new Database(folder, tuning, new StoreHealth(folder));
      fill(database, index, 12_000, 1000);
      var closingBeforeTheSecond =
          new AbstractList<StoredIndex>() {
            @Override
            public StoredIndex get(int place) {
              if (place == 1) {
                assertThat(openFilesIn(hashed)).as("spilled").anyMatch(file -> file.length() > 0);
                database.close();
              }
              return index;
            }

            @Override
            public int size() {
              return 2;
            }
          };
      assertThatThrownBy(
              () ->
                  HashIndexWriter.write(
                      database, closingBeforeTheSecond, 1, 16 << 20, hashed, 1024, () -> {}))
          .isInstanceOf(StoreFailedException.class);
    }
    assertThat(hashed).isEmptyDirectory();
    assertThat(openFilesIn(hashed)).isEmpty();
  }

  @Test
  void indexAndFilterBlocksTakeNoMemoryBeyondTheBlockCache(@TempDir Path folder) {
    NativeLibrary.load();
    var index = new StoredIndex(1, "r", List.of(0, 1), List.of(Type.TEXT, Type.TEXT));
    try (var tuning = new Tuning(1 << 20, 64 << 20);
        var database = new Database(folder, tuning, new StoreHealth(folder));
        var flush = new FlushOptions().setWaitForFlush(true)) {
      fill(database, index, 30_000, 1000);
      long bytes =
          database.call(
              db -> {
                db.flush(flush);
                long tables = db.getLiveFilesMetaData().size();
                return db.getLongProperty("rocksdb.estimate-table-readers-mem") / tables;
              });
      assertThat(bytes).as("held for each table").isLessThan(8 << 10);
    }
  }

  private static void fill(Database database, StoredIndex index, int facts, int textBytes) {
    var cells = new ByteWriter(8);
    for (int key = 0; key < facts; key++) {
      cells.putValue(Value.of(key + " of many")).putValue(Value.of("x".repeat(textBytes)));
    }
    var writer = new FactWriter(database, 0, 1);
    writer.add(index, FactRows.of("r", true, facts, cells), 1);
    database.writeUnsynced(writer::writeTo);
  }

  private static List<File> openFilesIn(Path folder) {
    List<File> open = new ArrayList<>();
    for (File descriptor : requireNonNull(new File("/proc/self/fd").listFiles())) {
      try {
        if (Files.readSymbolicLink(descriptor.toPath()).startsWith(folder.toRealPath())) {
          open.add(descriptor);
        }
      } catch (IOException _) {
        // It was closed meanwhile.
      }
    }
    return open;
  }
}
