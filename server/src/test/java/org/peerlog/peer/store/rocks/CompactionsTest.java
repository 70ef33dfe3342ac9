package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.fact;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.row;
import static org.peerlog.peer.store.rocks.Fixtures.write;

import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionsTest {
  @Test
  void theTailOfALoadBecomesOneRunWhichATrickleLeavesAlone(@TempDir Path folder) {
    try (var stores = new RocksStores(Fixtures.SMALL)) {
      var store = (RocksStore) stores.open(folder);
      Fixtures.install(store, ".decl r(key: int, run: int).");
      flushAndMerge(store, 0, 10_000);
      assertThat(runs(store)).isEqualTo(1);
      flushAndMerge(store, 4, 100);
      assertThat(runs(store)).isEqualTo(2);

      store.database().compactions().mergeAll();
      assertThat(runs(store)).isEqualTo(1);
      assertThat(read(latest(store), "r", 0))
          .isEqualTo(IntStream.range(0, 8).mapToObj(run -> fact(0, run)).toList());
    }
  }

  private static void flushAndMerge(RocksStore store, int firstRun, int keys) {
    for (int run : IntStream.range(firstRun, firstRun + 4).toArray()) {
      write(store, add("r", IntStream.range(0, keys).mapToObj(n -> row(100 * n, run)).toList()));
      store.database().startFlush();
      store.checkpoint().close(); // Waits for the flush.
    }
    store.mergeTail(System.nanoTime() + Duration.ofMinutes(1).toNanos());
  }

  private static long runs(RocksStore store) {
    return store.database().call(db -> db.getColumnFamilyMetaData().fileCount());
  }
}
