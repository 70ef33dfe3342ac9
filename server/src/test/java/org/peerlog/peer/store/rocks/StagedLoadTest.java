package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.store.rocks.Fixtures.fact;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.row;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.StaleException;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.LoadLimits;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.Section.Mode;
import org.peerlog.peer.store.load.Staging;

/** Loads into a real store, with limits so low that a few hundred rows need runs and parts. */
@Tag("long")
class StagedLoadTest {
  private static final LoadLimits TINY = new LoadLimits(4 << 10, 3, 40 << 10, 10 << 10);
  private static final String RULES =
      ".decl e(a: text, b: int, c: text). .index e(c). .decl n(x: decimal). .decl flag().";
  private static final List<String> RELATIONS = List.of("e", "n", "flag");

  private final RocksStores stores = new RocksStores(Fixtures.SMALL);
  @TempDir Path folder;
  private Store store;

  @BeforeEach
  void open() {
    store = stores.open(folder.resolve("store"));
    Fixtures.install(store, RULES);
  }

  @AfterEach
  void close() {
    stores.close();
  }

  /** Some loads are cut off between parts, by each of the things that can follow. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void everyVersionHoldsWhatItsLoadsAddUpTo(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    Map<Long, Map<String, Set<List<Value>>>> history = new HashMap<>();
    Map<String, Set<List<Value>>> facts = Map.of("e", Set.of(), "n", Set.of(), "flag", Set.of());
    int inParts = 0;
    int cutOff = 0;
    for (int round = 0; round < 40; round++) {
      try (Staging staging = stage(TINY)) {
        Map<String, Set<List<Value>>> next = stageRandomly(staging, facts, random);
        Comparison staged = staging.compareWith(latest(store), _ -> {});
        for (String name : RELATIONS) {
          assertRows(rows(staged.after(name)), of(next, name));
          assertRows(rows(staged.added(name)), less(of(next, name), of(facts, name)));
          assertRows(rows(staged.removed(name)), less(of(facts, name), of(next, name)));
        }
        assertHolds(staged.snapshotBefore(), facts);
        assertHolds(staged.snapshotAfter(staged.before().program()), next);
        Write.Difference write = staged.toWrite(OptionalLong.empty(), _ -> {});
        boolean hasParts = write.parts().hasNext();
        if (hasParts && random.nextInt(3) == 0) {
          var _ = appendParts(write, 1 + random.nextInt(20));
          assertHolds(latest(store), facts);
          interrupt(random.nextInt(5));
          cutOff++;
        } else {
          store.append(List.of(appendParts(write, Integer.MAX_VALUE)));
          facts = next;
          inParts += hasParts ? 1 : 0;
        }
      }
      history.put(store.lastVersion(), facts);
      assertHolds(latest(store), facts);
    }
    history.forEach((version, then) -> assertHolds(Fixtures.at(store, version), then));
    assertThat(inParts).isGreaterThan(3);
    assertThat(cutOff).isPositive();
  }

  /** Then an empty write takes the version that the parts were for. */
  private void interrupt(int how) throws IOException {
    store.abandonPrepared();
    Store earlier = store;
    Path elsewhere = folder.resolve("store" + store.lastVersion());
    switch (how) {
      case 0 -> store.dropParts();
      case 1 -> {
        Path home = store.scratchFolder().resolve("..").normalize();
        store.close();
        store = stores.open(home);
      }
      case 2 -> {
        store = stores.open(elsewhere);
        Fixtures.restore(store, earlier);
      }
      case 3 -> {
        store = stores.open(elsewhere);
        Fixtures.replace(store, earlier);
      }
      default -> {}
    }
    Fixtures.write(store, Fixtures.add("n"));
  }

  @Test
  void rowsThatDoNotChangeAreNeitherWrittenNorForgottenByCaches() {
    replace("e", lines(0, 5000));
    Snapshot before = latest(store);
    replace("e", lines(1, 5001));
    assertThat(store.readLog(store.lastVersion(), 1).getFirst().payload()).hasSizeLessThan(50);
    Index index = Fixtures.indexes(before, "e").getFirst();
    assertThat(latest(store).isUnchanged(Snapshot.keyHash(index, row("a77")), before.version()))
        .isTrue();
    assertThat(read(latest(store), "e", "a0")).isEmpty();
  }

  @Test
  void aLoadInPartsTellsCachesWhichKeysItWrote() {
    replace("e", lines(0, 5000));
    long before = store.lastVersion();
    replace("e", lines(500, 5500));
    assertThat(store.firstLoggedVersion()).as("it had parts").isGreaterThan(store.lastVersion());
    Snapshot after = latest(store);
    List<Index> indexes = Fixtures.indexes(after, "e");
    IntPredicate isUnchanged =
        key -> after.isUnchanged(Snapshot.keyHash(indexes.getFirst(), row("a" + key)), before);
    assertThat(IntStream.range(0, 500).filter(isUnchanged)).isEmpty();
    assertThat(IntStream.range(5000, 5500).filter(isUnchanged)).isEmpty();
    // A few may share a hash with a written key.
    assertThat(IntStream.range(500, 5000).filter(isUnchanged.negate())).hasSizeLessThan(10);
    assertThat(after.isUnchanged(Snapshot.keyHash(indexes.getLast(), row("c3")), before)).isFalse();
    assertThat(after.isUnchanged(Snapshot.keyHash(indexes.getFirst(), Value.NONE), before))
        .isFalse();
  }

  @Test
  void aLoadOfMoreKeysThanTheChangeFeedHoldsLeavesNoneSeemingUnchanged() {
    long before = store.lastVersion();
    replace("e", lines(0, 70_000));
    Snapshot after = latest(store);
    Index index = Fixtures.indexes(after, "e").getFirst();
    assertThat(IntStream.range(0, 70_000))
        .noneMatch(key -> after.isUnchanged(Snapshot.keyHash(index, row("a" + key)), before));
  }

  /** Column 1 has no index, and the long names are alike in all that a run keeps in memory. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aLargeDifferenceCanBeLookedUpByAnyColumnInAnyOrder(int padding) {
    var random = new SplittableRandom(padding);
    List<Value[]> all =
        IntStream.range(0, 40_000)
            .mapToObj(i -> row("pad".repeat(padding) + i / 3, i / 2, "c" + i % 7))
            .toList();
    Fixtures.write(store, Fixtures.add("e", all.subList(0, 20_000)));
    List<Value[]> next = all.stream().filter(_ -> random.nextBoolean()).toList();
    try (Staging staging = stage(LoadLimits.DEFAULTS)) {
      staging.begin(new Section("e", Mode.REPLACE));
      next.forEach(row -> staging.add(row, 1));
      Snapshot before = latest(store);
      var after = staging.compareWith(before, _ -> {}).snapshotAfter(before.program());
      for (int lookup = 0; lookup < 150; lookup++) {
        int column = random.nextInt(3);
        Value value = all.get(random.nextInt(all.size()))[column];
        List<List<Value>> found = new ArrayList<>();
        assertThat(after.find("e", column, value, each -> !found.add(List.of(each.row()))))
            .isNull();
        assertRows(
            found,
            Set.copyOf(
                next.stream().filter(row -> row[column].equals(value)).map(List::of).toList()));
      }
    }
  }

  @Test
  void aDifferenceIsRefusedIfItsRelationWasWrittenSinceButNotIfAnotherWas() {
    try (Staging staging = stage(TINY)) {
      staging.begin(new Section("e", Mode.REPLACE));
      staging.add(row("a", 1, "c"), 1);
      Comparison first = staging.compareWith(latest(store), _ -> {});
      Entry unsynced = store.prepare(Fixtures.add("e", row("b", 2, "c")), 1);
      assertThatThrownBy(() -> store.prepare(first.toWrite(OptionalLong.empty(), _ -> {}), 1))
          .isInstanceOfSatisfying(
              StaleException.class, e -> assertThat(e.relations()).containsExactly("e"));
      store.append(List.of(unsynced));
      Comparison second = staging.compareWith(latest(store), _ -> {});
      Fixtures.write(store, Fixtures.add("n", row(1)));
      Fixtures.write(store, second.toWrite(OptionalLong.empty(), _ -> {}));
    }
    assertThat(read(latest(store), "e")).containsExactly(fact("a", 1, "c"));
  }

  @Test
  void aDifferenceIsRefusedIfAnotherPrimaryMayHaveWrittenSince() {
    try (Staging staging = stage(TINY)) {
      staging.begin(new Section("e", Mode.REPLACE));
      Comparison staged = staging.compareWith(latest(store), _ -> {});
      Fixtures.write(store, Fixtures.add("e", row("b", 2, "c")));
      store.abandonPrepared();
      assertThatThrownBy(() -> store.prepare(staged.toWrite(OptionalLong.empty(), _ -> {}), 1))
          .isInstanceOf(StaleException.class);
    }
  }

  @Test
  void anEntryWithoutItsPartsAndAPartAfterAGapAreRefused() {
    try (Staging staging = stage(TINY)) {
      staging.begin(new Section("e", Mode.ADD));
      lines(0, 1000).forEach(row -> staging.add(row, 1));
      Write.Difference write =
          staging.compareWith(latest(store), _ -> {}).toWrite(OptionalLong.empty(), _ -> {});
      Entry entry = appendParts(write, 2);
      byte[] payload = write.parts().next();
      for (Part wrong :
          List.of(
              new Part(2, 1, 3, payload), new Part(2, 9, 2, payload), new Part(3, 1, 0, payload))) {
        assertThatThrownBy(() -> store.appendPart(wrong)).isInstanceOf(MalformedException.class);
      }
      store.dropParts();
      assertThatThrownBy(() -> store.append(List.of(entry))).isInstanceOf(MalformedException.class);
      assertThat(store.lastVersion()).isEqualTo(1);
    }
  }

  @Test
  void theMemoryOfALoadDoesNotGrowWithItsRows() {
    MemoryAccount memory = newAccount();
    long[] most = {0};
    Runnable watch = () -> most[0] = Math.max(most[0], memory.reservedBytes());
    var limits = new LoadLimits(256 << 10, 8, 1 << 20, 1 << 20);
    try (var staging =
        new Staging(latest(store).program(), store.scratchFolder(), memory, limits, watch)) {
      staging.begin(new Section("e", Mode.REPLACE));
      lines(0, 200_000).forEach(row -> staging.add(row, 1));
      assertThat(staging.compareWith(latest(store), _ -> {}).counts("e").added())
          .isEqualTo(200_000);
    }
    assertThat(most[0]).isBetween(256L << 10, 1L << 20);
  }

  private Staging stage(LoadLimits limits) {
    return new Staging(
        latest(store).program(), store.scratchFolder(), newAccount(), limits, () -> {});
  }

  private static MemoryAccount newAccount() {
    return new MemoryBudget(16 << 20).open(new Asker(0, "loader"));
  }

  private void replace(String relation, List<Value[]> rows) {
    try (Staging staging = stage(TINY)) {
      staging.begin(new Section(relation, Mode.REPLACE));
      rows.forEach(row -> staging.add(row, 1));
      Comparison staged = staging.compareWith(latest(store), _ -> {});
      store.append(
          List.of(appendParts(staged.toWrite(OptionalLong.empty(), _ -> {}), Integer.MAX_VALUE)));
    }
  }

  private Entry appendParts(Write.Difference write, int most) {
    Entry entry = store.prepare(write, 1);
    for (int index = 0; index < most && write.parts().hasNext(); index++) {
      store.appendPart(new Part(entry.version(), entry.epoch(), index, write.parts().next()));
    }
    return entry;
  }

  private static List<Value[]> lines(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> row("a" + i, i, "c" + i % 7)).toList();
  }

  /** Returns what the load should leave. */
  private static Map<String, Set<List<Value>>> stageRandomly(
      Staging staging, Map<String, Set<List<Value>>> facts, SplittableRandom random) {
    Map<String, Set<List<Value>>> kept = new HashMap<>();
    Map<String, Set<List<Value>>> given = new HashMap<>();
    facts.forEach((name, rows) -> kept.put(name, new HashSet<>(rows)));
    facts.forEach((name, _) -> given.put(name, new HashSet<>()));
    for (int sections = random.nextInt(5); sections > 0; sections--) {
      String name = RELATIONS.get(Math.max(0, random.nextInt(-2, 3)));
      Mode mode = List.of(Mode.values()).get(random.nextInt(3));
      boolean isKeyed = mode == Mode.REPLACE && name.equals("e") && random.nextBoolean();
      Value key = Value.of("c" + random.nextInt(3));
      staging.begin(new Section(name, mode, isKeyed ? Map.of("c", key) : Map.of(), "", Map.of()));
      if (mode == Mode.REPLACE) {
        of(kept, name).removeIf(row -> !isKeyed || row.get(2).equals(key));
      }
      for (int left = new int[] {0, 3, 40, 900}[random.nextInt(4)]; left > 0; left--) {
        Value[] row = randomRow(name, random);
        if (isKeyed) {
          row[2] = key;
        }
        staging.add(row, left);
        if (mode == Mode.REMOVE) {
          of(kept, name).remove(List.of(row));
        } else {
          of(given, name).add(List.of(row));
        }
      }
    }
    kept.forEach((name, rows) -> rows.addAll(of(given, name)));
    return kept;
  }

  /** One leading value has so many facts that they spill, and some keys are long. */
  private static Value[] randomRow(String relation, SplittableRandom random) {
    String lead = random.nextInt(30) == 0 ? "long".repeat(80) : "a" + random.nextInt(40);
    return switch (relation) {
      case "e" ->
          random.nextBoolean()
              ? row("", random.nextInt(600), "c" + random.nextInt(3))
              : row(lead, random.nextInt(-3, 3), "c" + random.nextInt(3));
      case "n" -> new Value[] {Numeric.parse(String.valueOf(random.nextInt(-400, 400) / 4.0))};
      default -> Value.NONE;
    };
  }

  private static void assertHolds(Snapshot snapshot, Map<String, Set<List<Value>>> facts) {
    for (String name : RELATIONS) {
      for (Index index : Fixtures.indexes(snapshot, name)) {
        assertRows(read(snapshot, index, Value.NONE), of(facts, name));
      }
    }
    // These are cached, and must not be after a load has written their keys.
    for (int number = 0; number < 40; number++) {
      Value key = Value.of("a" + number);
      assertThat(read(snapshot, "e", key.toString()))
          .containsExactlyInAnyOrderElementsOf(
              of(facts, "e").stream().filter(row -> row.getFirst().equals(key)).toList());
    }
  }

  private static Set<List<Value>> of(Map<String, Set<List<Value>>> facts, String relation) {
    return Objects.requireNonNull(facts.get(relation));
  }

  private static void assertRows(List<List<Value>> rows, Set<List<Value>> expected) {
    assertThat(rows).hasSameSizeAs(expected);
    assertThat(Set.copyOf(rows)).isEqualTo(expected);
  }

  private static Set<List<Value>> less(Set<List<Value>> all, Set<List<Value>> some) {
    var rest = new HashSet<>(all);
    rest.removeAll(some);
    return rest;
  }

  private static List<List<Value>> rows(RowCursor cursor) {
    List<List<Value>> rows = new ArrayList<>();
    while (cursor.next()) {
      rows.add(List.of(cursor.row()));
    }
    return rows;
  }
}
