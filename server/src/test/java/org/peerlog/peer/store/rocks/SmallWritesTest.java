package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.store.rocks.Fixtures.fact;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;

/**
 * What has been cached must follow small writes, forwards and backwards in time. The relation has
 * several pages, and keys that straddle them.
 */
class SmallWritesTest {
  private final List<Set<List<Value>>> versions = new ArrayList<>(List.of(Set.of(), Set.of()));

  @ParameterizedTest(name = "{0} facts")
  @ValueSource(ints = {10, 1000, 3000})
  void everyVersionReadsAsItWasWritten(int size, @TempDir Path folder) {
    var random = new Random(size);
    try (var stores =
        new RocksStores(new StoreSettings(32 << 20, true, Fixtures.RETENTION, 1 << 20))) {
      Store store = stores.open(folder);
      Fixtures.install(store, ".decl r(key: int, n: int).");
      store.append(List.of(change(store, random, size, 0, size)));
      for (int step = 0; step < 150; step++) {
        store.append(
            Stream.generate(() -> change(store, random, size, 1, random.nextInt(4)))
                .limit(1 + random.nextInt(2))
                .toList());
        compare(store, store.lastVersion() - random.nextInt(2), random);
        compare(store, Math.max(1, store.lastVersion() - (1L << random.nextInt(8))), random);
      }
    }
  }

  /** One fact to a version, so that the feed's last events reach further back than a scan does. */
  @Test
  void oldVersionsReadAsTheyWereWrittenInAnyOrder(@TempDir Path folder) {
    var random = new Random(1);
    try (var stores = new RocksStores(Fixtures.SMALL)) {
      Store store = stores.open(folder);
      Fixtures.install(store, ".decl r(key: int, n: int).");
      for (int step = 0; step < 700; step++) {
        int removals = step % 3 / 2;
        store.append(List.of(change(store, random, 1000, removals, 1 - removals)));
      }
      for (int read = 0; read < 300; read++) {
        compare(store, random.nextLong(1, store.lastVersion() + 1), random);
      }
    }
  }

  private Entry change(Store store, Random random, int size, int removals, int additions) {
    List<List<Value>> before = List.copyOf(versions.getLast());
    Set<List<Value>> after = new HashSet<>(before);
    List<Value[]> removed = new ArrayList<>();
    List<Value[]> added = new ArrayList<>();
    for (int i = 0; i < Math.min(removals, before.size()); i++) {
      List<Value> fact = before.get(random.nextInt(before.size()));
      after.remove(fact);
      removed.add(fact.toArray(Value.NONE));
    }
    for (int i = 0; i < additions; i++) {
      int key = random.nextInt(3) == 0 ? 50 : random.nextInt(100);
      List<Value> fact = fact(key, random.nextInt(10 * size));
      after.add(fact);
      added.add(fact.toArray(Value.NONE));
    }
    versions.add(after);
    return store.prepare(
        new Write.Facts(Map.of("r", removed), Map.of("r", added), OptionalLong.empty()), 1);
  }

  private void compare(Store store, long version, Random random) {
    Snapshot snapshot = Fixtures.at(store, version);
    Set<List<Value>> expected = versions.get((int) version);
    assertSame(Fixtures.read(snapshot, "r"), expected.stream(), version);
    for (int key : List.of(50, random.nextInt(100), random.nextInt(100))) {
      assertSame(
          Fixtures.read(snapshot, "r", key),
          expected.stream().filter(fact -> fact.getFirst().equals(Value.of(key))),
          version);
    }
  }

  private static void assertSame(List<List<Value>> found, Stream<List<Value>> facts, long version) {
    List<List<Value>> expected = facts.toList();
    assertThat(found.size() == expected.size() && new HashSet<>(found).containsAll(expected))
        .as("version %d has %d facts, and %d were found", version, expected.size(), found.size())
        .isTrue();
  }
}
