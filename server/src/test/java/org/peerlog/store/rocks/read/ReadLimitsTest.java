package org.peerlog.store.rocks.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.store.StoreFailedException;
import org.peerlog.store.rocks.database.Database;
import org.peerlog.store.rocks.database.NativeLibrary;
import org.peerlog.store.rocks.database.StoreHealth;
import org.peerlog.store.rocks.database.Tuning;
import org.peerlog.store.rocks.facts.Scan;
import org.peerlog.store.rocks.facts.StoredIndex;
import org.peerlog.value.Type;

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
  void aBuildWhoseStoreClosesLeavesNoFile(@TempDir Path folder, @TempDir Path hashed) {
    NativeLibrary.load();
    var index = new StoredIndex(1, "r", List.of(0), List.of(Type.TEXT));
    try (var tuning = new Tuning(1 << 20, 4 << 20)) {
      var database = new Database(folder, tuning, new StoreHealth(folder));
      database.close();
      assertThatThrownBy(() -> HashIndexWriter.write(database, List.of(index), 1, 0, hashed, 1024))
          .isInstanceOf(StoreFailedException.class);
    }
    assertThat(hashed).isEmptyDirectory();
  }
}
