package org.peerlog.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.store.rocks.Fixtures.fact;
import static org.peerlog.store.rocks.Fixtures.row;

import java.io.IOException;
import java.nio.file.Files;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.store.Snapshot;
import org.peerlog.store.Store;
import org.peerlog.store.StoreSettings;
import org.peerlog.store.Write;
import org.peerlog.store.rocks.cached.HashIndex;
import org.peerlog.value.Value;

/**
 * Reads that are known to meet packs. A writer goes round the keys, a few at each version, and
 * leaves {@code r(k, v)} and {@code s(k, v)}; so a reader knows the right answer at any version.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PackedReadsTest {
  private static final String RULES = ".decl r(key: text, v: int). .decl s(key: text, v: int).";
  private static final int KEYS = 4000;
  private static final int KEYS_PER_WRITE = 20;
  private static final int WRITES_PER_LAP = KEYS / KEYS_PER_WRITE;
  private static final long LOADED = 2;
  private static final long NO_HEAP = 16 << 10;

  @ParameterizedTest(name = "{0} bytes of memory")
  @ValueSource(longs = {NO_HEAP, 32 << 20})
  void packsAreExactWhileWritesWearThemOutAndTheyAreRebuilt(long memory, @TempDir Path folder)
      throws InterruptedException, ExecutionException {
    var done = new AtomicBoolean();
    try (RocksStores stores = stores(memory);
        var threads = Executors.newCachedThreadPool()) {
      Store store = loaded(stores.open(folder));
      List<Future<?>> readers = new ArrayList<>();
      try {
        for (int i = 0; i < 2; i++) {
          readers.add(threads.submit(() -> keepChecking(store, done)));
        }
        HashIndex last = null;
        for (int packs = 0; packs < 8 && readers.stream().noneMatch(Future::isDone); ) {
          writeNext(store);
          if (packOf(store) instanceof HashIndex pack && !pack.equals(last)) {
            last = pack;
            packs++;
          }
        }
      } finally {
        done.set(true);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  @Test
  void aSnapshotOutlivesThePackThatItReads(@TempDir Path folder) {
    try (RocksStores stores = stores(32 << 20)) {
      Store store = loaded(stores.open(folder));
      awaitPack(store);
      writeNext(store);
      Snapshot early = Fixtures.latest(store);
      change(store, List.of(), rows(IntStream.range(KEYS, 10 * KEYS), LOADED));
      assertThat(packOf(store)).isNull();
      writeNext(store);
      IntStream.range(0, KEYS).forEach(key -> check(early, key));
    }
  }

  @Test
  void aDamagedPackIsDroppedAndTheDatabaseIsReadInstead(@TempDir Path folder) throws IOException {
    try (RocksStores stores = stores(NO_HEAP)) {
      Store store = loaded(stores.open(folder));
      awaitPack(store);
      HashIndex damaged = packOf(store);
      try (Stream<Path> files = Files.list(folder.resolve("scratch"))) {
        for (Path file : files.toList()) {
          Files.write(file, new byte[(int) Files.size(file)]);
        }
      }
      IntStream.range(0, KEYS).forEach(key -> check(Fixtures.latest(store), key));
      assertThat(packOf(store)).isNotSameAs(damaged);
    }
    assertThat(folder.resolve("scratch")).isEmptyDirectory();
  }

  @Test
  void anIntegerDoesNotFindTheTextWithItsBytes(@TempDir Path folder) {
    try (RocksStores stores = stores(32 << 20)) {
      Store store = loaded(stores.open(folder));
      Fixtures.write(store, Fixtures.add("r", row("\0\0\0\0\0\0\0\7", 1)));
      awaitPack(store);
      assertThat(Fixtures.read(Fixtures.latest(store), "r", "\0\0\0\0\0\0\0\7")).hasSize(1);
      assertThat(Fixtures.read(Fixtures.latest(store), "r", 7)).isEmpty();
    }
  }

  private static RocksStores stores(long memory) {
    return new RocksStores(new StoreSettings(memory, true, Fixtures.RETENTION, 1 << 20));
  }

  private static Store loaded(Store store) {
    Fixtures.install(store, RULES);
    change(store, List.of(), rows(IntStream.range(0, KEYS), LOADED));
    return store;
  }

  private static void writeNext(Store store) {
    long version = store.lastVersion() + 1;
    int first = (int) (version % WRITES_PER_LAP) * KEYS_PER_WRITE;
    change(
        store,
        rows(IntStream.range(first, first + KEYS_PER_WRITE), version - 1),
        rows(IntStream.range(first, first + KEYS_PER_WRITE), version));
  }

  private static void change(Store store, List<Value[]> removed, List<Value[]> added) {
    Fixtures.write(
        store,
        new Write.Facts(
            Map.of("r", removed, "s", removed),
            Map.of("r", added, "s", added),
            OptionalLong.empty()));
  }

  private static List<Value[]> rows(IntStream keys, long version) {
    return keys.mapToObj(key -> row(name(key), lastWrite(key, version))).toList();
  }

  private static long lastWrite(int key, long version) {
    return Math.max(
        LOADED, version - Math.floorMod(version - key / KEYS_PER_WRITE, WRITES_PER_LAP));
  }

  /** Two to a bucket. */
  private static String name(int key) {
    return key / 2 + "-" + key % 2;
  }

  private static void keepChecking(Store store, AtomicBoolean done) {
    var random = ThreadLocalRandom.current();
    while (!done.get()) {
      long version =
          Math.max(
              LOADED, store.lastVersion() - (random.nextInt(3) == 0 ? random.nextInt(400) : 0));
      Snapshot snapshot = Fixtures.at(store, version);
      check(snapshot, random.nextInt(KEYS));
      // Those that this version wrote, and that the next is writing.
      check(
          snapshot, (int) ((version * KEYS_PER_WRITE + random.nextInt(2 * KEYS_PER_WRITE)) % KEYS));
    }
  }

  private static void check(Snapshot snapshot, int key) {
    var expected = List.of(fact(name(key), lastWrite(key, snapshot.version())));
    assertThat(Fixtures.read(snapshot, "r", name(key))).isEqualTo(expected);
    assertThat(Fixtures.read(snapshot, "s", name(key))).isEqualTo(expected);
  }

  /** Absent keys are asked for, and no others, so that the facts are in no other cache. */
  private static void awaitPack(Store store) {
    for (int i = 0; packOf(store) == null; i++) {
      Fixtures.read(Fixtures.latest(store), "r", i + " is absent");
    }
  }

  private static @Nullable HashIndex packOf(Store store) {
    var snapshot = (RocksSnapshot) Fixtures.latest(store);
    return snapshot.packOf(Fixtures.indexes(snapshot, "r").getFirst());
  }
}
