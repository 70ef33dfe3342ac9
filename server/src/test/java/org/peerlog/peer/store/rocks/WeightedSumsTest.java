package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.store.Contents;
import org.peerlog.datalog.store.FactHasher;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Reception;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.SumScan;
import org.peerlog.datalog.store.Transfer;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;

/** The model is the sum that the store had when each version was its last. */
class WeightedSumsTest {
  private static final FactHasher HASHER = new FactHasher(1, 2);

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
  void onePassGivesWhatEachVersionHad(long seed, @TempDir Path folder) {
    var random = new SplittableRandom(seed);
    Map<Long, Long> sums = new HashMap<>();
    try (var stores = new RocksStores(Fixtures.SMALL);
        Store store = stores.open(folder.resolve("original"));
        Store copy = stores.open(folder.resolve("copy"))) {
      int columns = 2;
      append(rules(columns, random), store);
      for (int step = 0; step < 60; step++) {
        long last = store.lastVersion();
        sums.put(last, store.sum(HASHER).orElseThrow());
        switch (random.nextInt(12)) {
          case 0 -> append(rules(columns, random), store);
          case 1 -> append(rules(++columns, random), store);
          case 2 ->
              store.skipTo(last + 5, 2 + 16L * step, 0, 16L * step + 16, last - random.nextInt(2));
          case 3 -> {
            store.forget(new Forgotten(Math.max(store.oldestVersion(), last - 25), 0));
            store.keepLogAfter(last);
            ((RocksStore) store).forgetOldVersions(step);
          }
          default ->
              append(
                  new Write.Facts(
                      rows(columns, random), rows(columns, random), OptionalLong.empty()),
                  store);
        }
      }
      long last = store.lastVersion();
      sums.put(last, store.sum(HASHER).orElseThrow());
      LongPredicate isReadable = store.readableVersions();
      for (long version = 0; version <= last; version++) {
        assertThat(isReadable.test(version))
            .isEqualTo(store.snapshot(version, last) instanceof Reading.Ready);
      }
      sums.keySet().removeIf(isReadable.negate()::test);

      assertGives(sums, store, random);
      try (Transfer transfer = store.transfer();
          Reception reception = copy.receive()) {
        while (transfer.next(4096) instanceof byte[] piece) {
          reception.take(piece);
        }
        reception.commit(arrived -> assertGives(sums, arrived, random));
      }
    }
  }

  private static void assertGives(Map<Long, Long> sums, Contents state, SplittableRandom random) {
    for (int oneIn : new int[] {1, 2, 10}) {
      NavigableMap<Long, Long> weights = new TreeMap<>();
      long expected = 0;
      for (Map.Entry<Long, Long> each : sums.entrySet()) {
        long weight = random.nextInt(oneIn) == 0 ? random.nextLong() : 0;
        weights.put(each.getKey(), weight);
        expected += weight * each.getValue();
      }
      try (SumScan scan =
          state.scanSums(
              HASHER,
              version -> weights.headMap(version).values().stream().reduce(0L, Long::sum))) {
        assertThat(scan.finish()).hasValue(expected);
      }
    }
  }

  private static Write rules(int columns, SplittableRandom random) {
    var text = new StringBuilder(".decl other(x: int). .decl r(k: text, c1: int");
    for (int column = 2; column < columns; column++) {
      text.append(", c%d: int = 0".formatted(column));
    }
    return new Write.Rules(text + (random.nextBoolean() ? ")." : "). .index r(c1)."));
  }

  /** One key is so busy that its events spill out of their bucket. */
  private static Map<String, List<Value[]>> rows(int columns, SplittableRandom random) {
    List<Value[]> rows =
        Stream.generate(
                () -> {
                  var row = new Value[columns];
                  Arrays.fill(row, Value.of(0));
                  row[0] = Value.of(random.nextBoolean() ? "hub" : "k" + random.nextInt(40));
                  row[1] = Value.of(random.nextInt(300));
                  return row;
                })
            .limit(random.nextInt(400))
            .toList();
    return Map.of("r", rows, "other", List.<Value[]>of(new Value[] {Value.of(random.nextInt(5))}));
  }

  private static void append(Write write, Store store) {
    store.append(List.of(store.prepare(write, 1)));
  }
}
