package org.peerlog.peer.store.rocks;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.FactHasher;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Reception;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Transfer;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;

/**
 * Random writes, changes of rules, restarts, checkpoints and sweeps, against a model that keeps a
 * whole copy of every version. Values are drawn so that buckets are shared, slots spill, and keys
 * fall on both sides of the length that makes them long.
 */
class ModelTest {
  static LongStream seeds() {
    Long seed = Long.getLong("seed");
    return seed == null ? LongStream.range(0, 6) : LongStream.of(seed);
  }

  static LongStream moreSeeds() {
    return LongStream.range(6, 30);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Tag("long")
  void everyRetainedVersionReadsAsItWasWritten(long seed, @TempDir Path folder) throws IOException {
    // No cache, one that is always evicting, and one with room for everything.
    long memory = seed % 3 == 1 ? 256 << 10 : 32 << 20;
    try (var stores =
        new RocksStores(new StoreSettings(memory, seed % 3 != 0, Fixtures.RETENTION, 64 << 10))) {
      new Run(new Random(seed), stores, folder).play(100);
    }
  }

  /** Slices of a few rows, so that most writes reach a bucket several times. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Tag("long")
  void soItDoesWhenWritesAreAppliedInSlices(long seed, @TempDir Path folder) throws IOException {
    var settings = new StoreSettings(32 << 20, seed % 3 != 0, Fixtures.RETENTION, 64 << 10);
    try (var stores = new RocksStores(settings, new AppendBudget(1 << 20, 500L << seed % 6))) {
      new Run(new Random(seed), stores, folder).play(60);
    }
  }

  @Tag("long")
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("moreSeeds")
  void soItDoesForManyMoreSeeds(long seed, @TempDir Path folder) throws IOException {
    everyRetainedVersionReadsAsItWasWritten(seed, folder);
  }

  /**
   * @param types a letter for each column of each relation
   */
  private record Version(
      String rules, Map<String, String> types, Map<String, Set<List<Value>>> facts) {
    Set<List<Value>> of(String relation) {
      return facts.getOrDefault(relation, Set.of());
    }
  }

  private static final class Run {
    private static final List<String> SHAPES = List.of("", "t", "i", "ti", "it", "tt", "tit");
    private static final List<Value> TEXTS =
        List.of(
            Fixtures.row(
                "",
                "\0",
                "a",
                "b",
                "q",
                "a0",
                "a1",
                "é",
                "è",
                "x".repeat(127) + "1",
                "x".repeat(245),
                "x".repeat(300) + "1",
                "x".repeat(300) + "2"));
    private static final List<Value> INTS =
        List.of(Fixtures.row(0, 1, 15, 16, -1, -16, -17, Long.MAX_VALUE, Long.MIN_VALUE));

    private final Random random;
    private final RocksStores stores;
    private final List<Version> versions = new ArrayList<>();
    private final List<Entry> prepared = new ArrayList<>();
    private Path folder;
    private Store store;
    private long nowMillis;

    Run(Random random, RocksStores stores, Path root) {
      this.random = random;
      this.stores = stores;
      this.folder = root.resolve("copy");
      this.store = stores.open(folder);
      versions.add(new Version("", Map.of(), Map.of()));
    }

    void play(int steps) throws IOException {
      for (int step = 0; step < steps; step++) {
        int choice = random.nextInt(100);
        if (choice < 14 || versions.getLast().types().isEmpty()) {
          changeRules();
        } else if (choice < 85) {
          changeFacts();
        } else {
          sync();
          if (choice < 89) {
            store.close();
            store = stores.open(folder);
          } else if (choice < 91) {
            moveByCheckpoint(folder.resolveSibling("copy" + step));
          } else {
            Fixtures.sweep(store, nowMillis); // Time counts only from a store's first pass.
            nowMillis += Fixtures.RETENTION.toMillis() * 2 / 3;
            Fixtures.sweep(store, nowMillis);
          }
        }
        if (random.nextInt(3) > 0) {
          sync();
          compare(store.lastVersion());
          compare(random.nextLong(Math.max(0, store.oldestVersion() - 2), versions.size()));
        }
      }
    }

    private void sync() {
      while (!prepared.isEmpty() && versions.size() % 2 == 0) {
        appendWithSum();
      }
      store.append(List.copyOf(prepared));
      prepared.clear();
      assertThat(store.lastVersion()).isEqualTo(versions.size() - 1);
    }

    private void appendWithSum() {
      var hasher = new FactHasher(1, 2);
      long before = store.sum(hasher).orElseThrow();
      long[] changes = store.changesOfSum(prepared, hasher);

      List<Entry> summed = prepared.subList(0, changes.length);
      store.append(List.copyOf(summed));
      summed.clear();

      assertThat(store.sum(hasher)).hasValue(before + LongStream.of(changes).sum());
    }

    private void moveByCheckpoint(Path other) throws IOException {
      Store receiver = stores.open(other);
      if (versions.size() % 4 == 0) {
        Fixtures.restore(receiver, store);
      } else {
        var hasher = new FactHasher(1, 2);
        try (Transfer transfer = store.transfer();
            Reception reception = receiver.receive()) {
          Fixtures.send(transfer, reception, 1 << versions.size() % 16);
          reception.commit(arrived -> assertThat(arrived.sum(hasher)).isEqualTo(store.sum(hasher)));
        }
      }
      store.close();
      store = receiver;
      folder = other;
    }

    private void changeRules() {
      Version last = versions.getLast();
      Map<String, String> types = new TreeMap<>(last.types());
      String changed = pick(List.of("p", "q", "r"));
      switch (random.nextInt(5)) {
        case 0 -> types.remove(changed);
        case 1, 2 -> types.put(changed, pick(SHAPES));
        default -> types.putIfAbsent(changed, "tit");
      }
      var rules = new StringBuilder();
      types.forEach((name, shape) -> rules.append(declare(name, shape)));
      var write = new Write.Rules(rules.toString());
      if (!last.of(changed).isEmpty()
          && !requireNonNull(last.types().get(changed)).equals(types.get(changed))) {
        assertThatThrownBy(() -> store.prepare(write, 1)).isInstanceOf(InvalidException.class);
        if (random.nextBoolean()) {
          return;
        }
        write(changed, List.copyOf(last.of(changed)), List.of());
      }
      prepared.add(store.prepare(write, 1));
      versions.add(new Version(write.source(), types, versions.getLast().facts()));
    }

    private String declare(String name, String shape) {
      List<String> columns =
          IntStream.range(0, shape.length())
              .mapToObj(i -> "c" + i + (shape.charAt(i) == 't' ? ": text" : ": int"))
              .toList();
      var text = new StringBuilder(".decl %s(%s).\n".formatted(name, String.join(", ", columns)));
      for (int column = 0; column < shape.length(); column++) {
        if (random.nextBoolean()) {
          text.append(".index %s(c%d).\n".formatted(name, column));
        }
      }
      return text.toString();
    }

    private void changeFacts() {
      Version last = versions.getLast();
      String relation = pick(List.copyOf(last.types().keySet()));
      String shape = requireNonNull(last.types().get(relation));
      int size = pick(List.of(1, 3, 10, 100, 100, 1500));
      List<Value> hub = randomFact(shape);
      boolean skewed = !shape.isEmpty() && random.nextBoolean();
      List<List<Value>> removed = new ArrayList<>();
      List<List<Value>> added = new ArrayList<>();
      for (int i = 0; i < size; i++) {
        List<Value> fact = new ArrayList<>(randomFact(shape));
        if (skewed) {
          fact.set(0, hub.getFirst());
        }
        (random.nextInt(4) == 0 ? removed : added).add(fact);
      }
      int oneIn = pick(List.of(2, 20, 1000));
      last.of(relation).stream().filter(_ -> random.nextInt(oneIn) == 0).forEach(removed::add);
      write(relation, removed, added);
    }

    private void write(String relation, List<List<Value>> removed, List<List<Value>> added) {
      Version last = versions.getLast();
      var write =
          new Write.Facts(
              Map.of(relation, arrays(removed)),
              Map.of(relation, arrays(added)),
              OptionalLong.of(versions.size() - 1));
      prepared.add(store.prepare(write, 1));
      Set<List<Value>> after = new LinkedHashSet<>(last.of(relation));
      removed.forEach(after::remove);
      after.addAll(added);
      Map<String, Set<List<Value>>> facts = new HashMap<>(last.facts());
      facts.put(relation, after);
      versions.add(new Version(last.rules(), last.types(), facts));
    }

    private void compare(long version) {
      Reading reading = store.snapshot(version, store.lastVersion());
      if (version < store.oldestVersion()) {
        assertThat(reading).isInstanceOf(Reading.VersionGone.class);
        return;
      }
      Snapshot snapshot = ((Reading.Ready) reading).snapshot();
      Version expected = versions.get((int) version);
      assertThat(snapshot.program().source()).isEqualTo(expected.rules());
      assertThat(snapshot.currentProgram().source()).isEqualTo(versions.getLast().rules());
      for (Index index : snapshot.program().indexes()) {
        List<List<Value>> facts = List.copyOf(expected.of(index.relation()));
        String shape = requireNonNull(expected.types().get(index.relation()));
        for (int lookup = 0; lookup < 12; lookup++) {
          List<Value> like = facts.isEmpty() || lookup % 2 == 0 ? randomFact(shape) : pick(facts);
          int bound = lookup == 0 ? 0 : Math.min(shape.length(), pick(List.of(1, 1, 2, 3)));
          List<Integer> columns = index.columns().subList(0, bound);
          Value[] key = columns.stream().map(like::get).toArray(Value[]::new);
          List<List<Value>> matching =
              facts.stream()
                  .filter(fact -> columns.stream().allMatch(c -> fact.get(c).equals(like.get(c))))
                  .toList();
          List<List<Value>> found = Fixtures.read(snapshot, index, key);
          assertThat(found.size() == matching.size() && new HashSet<>(found).containsAll(matching))
              .as(
                  "%s%s at %d has %d facts, and %d were found",
                  index, List.of(key), version, matching.size(), found.size())
              .isTrue();
          if (bound > 0 && bound < shape.length()) {
            int next = index.columns().get(bound);
            List<List<Value>> some = Fixtures.rowsOf(snapshot.readDistinct(index, key), index);
            assertThat(new HashSet<>(matching).containsAll(some)).isTrue();
            assertThat(some.stream().map(fact -> fact.get(next)).distinct().count())
                .isEqualTo(matching.stream().map(fact -> fact.get(next)).distinct().count());
          }
        }
      }
    }

    private List<Value> randomFact(String shape) {
      return shape.chars().mapToObj(type -> randomValue(type == 't')).toList();
    }

    private Value randomValue(boolean text) {
      if (random.nextInt(3) == 0) {
        return pick(text ? TEXTS : INTS);
      }
      int number = random.nextInt(random.nextBoolean() ? 40 : 4000);
      return text ? Value.of("part-" + number) : Value.of(number);
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    private static List<Value[]> arrays(List<List<Value>> facts) {
      return facts.stream().map(fact -> fact.toArray(Value[]::new)).toList();
    }
  }
}
