package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;

/**
 * Sweeps against a model that keeps a set of facts for every version. Unlike {@link ModelTest}, it
 * has keys whose facts are near the size at which a slot spills, and it reads every fact of every
 * index. Even seeds sweep rarely, since frequent sweeps tidy the buckets and so hide faults.
 */
class SweepModelTest {
  private static final String RULES =
      ".decl e(key: text, item: text). .decl f(key: text, item: text).";
  private static final List<String> RELATIONS = List.of("e", "f");
  private static final long RETENTION = Fixtures.RETENTION.toMillis();

  private final List<Map<String, Set<List<Value>>>> versions = new ArrayList<>();

  /** {@code -Dseed=N} replays one seed, and {@code -Dseeds=N} runs so many. */
  static LongStream seeds() {
    Long seed = Long.getLong("seed");
    return seed == null ? LongStream.range(0, Long.getLong("seeds", 4)) : LongStream.of(seed);
  }

  static LongStream moreSeeds() {
    return LongStream.range(4, 16);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aSweepChangesNoVersionThatItKeeps(long seed, @TempDir Path root) throws IOException {
    var random = new Random(seed);
    int stepsPerSweep = seed % 2 == 0 ? 40 : 4;
    var settings = new StoreSettings(32 << 20, seed % 4 >= 2, Fixtures.RETENTION, 64 << 10);
    try (var stores = new RocksStores(settings)) {
      Path folder = root.resolve("copy");
      Store store = stores.open(folder);
      versions.add(Map.of());
      Fixtures.install(store, RULES);
      versions.add(Map.of("e", Set.of(), "f", Set.of()));
      long now = 0;
      for (int step = 1; step <= 80; step++) {
        int choice = random.nextInt(100);
        if (choice < 5) {
          Fixtures.install(store, RULES + (random.nextBoolean() ? " .index e(item)." : ""));
          versions.add(versions.getLast());
        } else if (choice < 9) {
          store.close();
          store = stores.open(folder);
        } else if (choice < 11) {
          folder = root.resolve("copy" + step);
          Store receiver = stores.open(folder);
          Fixtures.replace(receiver, store);
          store.close();
          store = receiver;
        } else {
          changeFacts(store, random);
        }
        if (step % stepsPerSweep == 0) {
          long marked = store.lastVersion();
          Fixtures.sweep(store, now);
          for (int later = random.nextInt(3); later > 0; later--) {
            changeFacts(store, random);
          }
          now += 2 * RETENTION;
          Fixtures.sweep(store, now);
          assertThat(store.oldestVersion()).isEqualTo(marked);
          for (long version = marked; version <= store.lastVersion(); version++) {
            compare(store, version);
          }
        }
      }
    }
  }

  @Tag("long")
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("moreSeeds")
  void norDoesItForMoreSeeds(long seed, @TempDir Path root) throws IOException {
    aSweepChangesNoVersionThatItKeeps(seed, root);
  }

  /** Each of a few keys gains some facts, or loses most of those that it has. */
  private void changeFacts(Store store, Random random) {
    String relation = RELATIONS.get(random.nextInt(4) / 3);
    Set<List<Value>> facts =
        new LinkedHashSet<>(versions.getLast().getOrDefault(relation, Set.of()));
    List<List<Value>> removed = new ArrayList<>();
    List<List<Value>> added = new ArrayList<>();
    for (int keys = 1 + random.nextInt(16); keys > 0; keys--) {
      int number = random.nextInt(120);
      // Keys that differ only in their last digit share a bucket. The others have one each.
      String key = "key " + number + (number < 10 ? "" : "x".repeat(number % 20 == 0 ? 300 : 1));
      if (random.nextInt(3) == 0) {
        Value leading = Value.of(key);
        facts.stream()
            .filter(fact -> fact.getFirst().equals(leading) && random.nextInt(20) > 0)
            .forEach(removed::add);
      } else {
        for (int count = 20 + random.nextInt(50); count > 0; count--) {
          added.add(Fixtures.fact(key, random.nextInt(400) + " is an item of this key"));
        }
      }
    }
    Fixtures.write(
        store,
        new Write.Facts(
            Map.of(relation, arrays(removed)),
            Map.of(relation, arrays(added)),
            OptionalLong.empty()));
    removed.forEach(facts::remove);
    facts.addAll(added);
    String other = RELATIONS.get(1 - RELATIONS.indexOf(relation));
    versions.add(Map.of(relation, facts, other, versions.getLast().getOrDefault(other, Set.of())));
  }

  private void compare(Store store, long version) {
    Snapshot snapshot = Fixtures.at(store, version);
    for (Index index : snapshot.program().indexes()) {
      Set<List<Value>> expected =
          versions.get((int) version).getOrDefault(index.relation(), Set.of());
      List<List<Value>> found = Fixtures.read(snapshot, index, Value.NONE);
      assertThat(found.size()).as("%s at version %d", index, version).isEqualTo(expected.size());
      assertThat(expected.equals(new HashSet<>(found))).as("%s at %d", index, version).isTrue();
    }
  }

  private static List<Value[]> arrays(List<List<Value>> facts) {
    return facts.stream().map(fact -> fact.toArray(Value[]::new)).toList();
  }
}
