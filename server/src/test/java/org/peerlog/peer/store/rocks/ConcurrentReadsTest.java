package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.store.rocks.Fixtures.fact;
import static org.peerlog.peer.store.rocks.Fixtures.row;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.facts.Events;

/**
 * Readers fill the cache while a writer changes the same keys. Version v leaves {@code now(k, v)}
 * for every k and adds {@code seen(v)}, so a reader knows the one right answer at any version.
 */
class ConcurrentReadsTest {
  private static final int KEYS = 24;
  private static final int WRITES = 400;

  @ParameterizedTest(name = "{0} bytes of memory")
  @ValueSource(longs = {64 << 10, 32 << 20})
  void theCacheIsExactAtEveryVersion(long memoryBytes, @TempDir Path folder)
      throws InterruptedException, ExecutionException {
    var settings = new StoreSettings(memoryBytes, true, Fixtures.RETENTION, 1 << 20);
    var done = new AtomicBoolean();
    try (var stores = new RocksStores(settings);
        var threads = Executors.newCachedThreadPool()) {
      Store store = stores.open(folder);
      Fixtures.install(store, ".decl now(key: int, version: int). .decl seen(version: int).");
      List<Future<?>> readers = new ArrayList<>();
      try {
        for (int i = 0; i < 3; i++) {
          readers.add(threads.submit(() -> keepChecking(store, done)));
        }
        for (long version = 2; version <= WRITES; version++) {
          Fixtures.write(
              store,
              new Write.Facts(
                  Map.of("now", rows(version - 1)),
                  Map.of("now", rows(version), "seen", List.<Value[]>of(row(spread(version)))),
                  OptionalLong.empty()));
        }
      } finally {
        done.set(true);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  private static void keepChecking(Store store, AtomicBoolean done) {
    var random = ThreadLocalRandom.current();
    do {
      long version = Math.max(1, store.lastVersion() - random.nextInt(8) / 6);
      Snapshot snapshot = Fixtures.at(store, version);
      long key = spread(random.nextInt(KEYS));
      assertThat(Fixtures.read(snapshot, "now", key))
          .isEqualTo(version == 1 ? List.of() : List.of(fact(key, version)));
      long near = version - 1 + random.nextInt(3);
      assertThat(Fixtures.read(snapshot, "seen", spread(near)))
          .hasSize(near >= 2 && near <= version ? 1 : 0);
      assertThat(Fixtures.read(snapshot, "now"))
          .hasSize(version == 1 ? 0 : KEYS)
          .allMatch(fact -> fact.getLast().equals(Value.of(version)));
      assertThat(Fixtures.read(snapshot, "seen")).hasSize((int) version - 1);
    } while (!done.get());
  }

  private static List<Value[]> rows(long version) {
    return IntStream.range(0, KEYS).mapToObj(key -> row(spread(key), version)).toList();
  }

  /** Two to a bucket. */
  private static long spread(long number) {
    return number * Events.SLOTS / 2;
  }
}
