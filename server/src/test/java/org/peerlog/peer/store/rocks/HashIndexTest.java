package org.peerlog.peer.store.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static org.peerlog.peer.store.rocks.Fixtures.fact;
import static org.peerlog.peer.store.rocks.Fixtures.row;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.read.HashIndex;

/**
 * Reads that are known to meet hash indexes. A writer goes round the keys, a few at each version,
 * and leaves {@code r(k, v)} and {@code s(k, v)}; so a reader knows the right answer at any
 * version.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class HashIndexTest {
  private static final String RULES = ".decl r(key: text, v: int). .decl s(key: text, v: int).";
  private static final int KEYS = 4000;
  private static final int KEYS_PER_WRITE = 20;
  private static final int WRITES_PER_LAP = KEYS / KEYS_PER_WRITE;
  private static final long LOADED = 2;
  private static final long LITTLE_MEMORY = 16 << 10;

  @ParameterizedTest(name = "{0} bytes of memory")
  @ValueSource(longs = {LITTLE_MEMORY, 32 << 20})
  void filesAreExactWhileWritesWearThemOutAndTheyAreRebuilt(long memory, @TempDir Path folder)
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
        for (int files = 0; files < 8 && readers.stream().noneMatch(Future::isDone); ) {
          writeNext(store);
          if (fileOf(store) instanceof HashIndex file && !file.equals(last)) {
            last = file;
            files++;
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
  void aSnapshotOutlivesTheFileThatItReads(@TempDir Path folder) {
    try (RocksStores stores = stores(32 << 20)) {
      Store store = loaded(stores.open(folder));
      HashIndex first = awaitFile(store);
      writeNext(store);
      Snapshot early = Fixtures.latest(store);
      check(early, 0);
      change(store, List.of(), rows(IntStream.range(KEYS, 10 * KEYS), LOADED));
      for (int i = 0; first.equals(fileOf(store)); i++) {
        Fixtures.read(Fixtures.latest(store), "r", i + " is absent too");
      }
      writeNext(store);
      IntStream.range(0, KEYS).forEach(key -> check(early, key));
    }
  }

  /** The large key is always scanned, and the small one is read from the file once there is one. */
  @Test
  void aSkipScanGivesOneFactForEachNextValue(@TempDir Path folder) {
    List<Value> makers =
        Stream.of("", "a", "ab", "b", "x".repeat(254)).<Value>map(Value::of).toList();
    List<Value[]> facts = new ArrayList<>();
    for (Value maker : makers) {
      IntStream.range(0, maker.toString().equals("ab") ? 1 : 3000)
          .forEach(n -> facts.add(new Value[] {Value.of("large"), maker, Value.of(n)}));
      IntStream.range(0, 3)
          .forEach(n -> facts.add(new Value[] {Value.of("small"), maker, Value.of(n)}));
    }
    IntStream.range(0, KEYS).forEach(n -> facts.add(Fixtures.row("other " + n, "a", n)));
    try (RocksStores stores = stores(32 << 20)) {
      Store store = stores.open(folder);
      Fixtures.install(store, ".decl r(key: text, maker: text, n: int).");
      Fixtures.write(store, Fixtures.add("r", facts));
      for (int round = 0; round < 2; round++) {
        Snapshot snapshot = Fixtures.latest(store);
        Index index = Fixtures.indexes(snapshot, "r").getFirst();
        for (String key : List.of("large", "small")) {
          assertThat(Fixtures.rowsOf(snapshot.readDistinct(index, Fixtures.row(key)), index))
              .map(fact -> fact.get(1))
              .containsExactlyInAnyOrderElementsOf(makers);
        }
        awaitFile(store);
      }
    }
  }

  static Stream<Arguments> damage() {
    var random = new Random(1);
    Map<String, UnaryOperator<byte[]>> kinds = new LinkedHashMap<>();
    kinds.put("all zeros", bytes -> new byte[bytes.length]);
    kinds.put("empty", _ -> new byte[0]);
    kinds.put("cut in half", bytes -> Arrays.copyOf(bytes, bytes.length / 2));
    kinds.put("a flipped bit in the directory", bytes -> flip(bytes, 87));
    kinds.put("a flipped sign in the directory", bytes -> flip(bytes, 80));
    kinds.put("a flipped bit anywhere", bytes -> flip(bytes, random.nextInt(bytes.length)));
    kinds.put(
        "a directory that leads to the next bin",
        bytes -> {
          System.arraycopy(bytes, Long.BYTES, bytes, 0, 20 * Long.BYTES);
          return bytes;
        });
    List<Arguments> cases = new ArrayList<>();
    for (long memory : List.of(LITTLE_MEMORY, 32L << 20)) {
      for (boolean whileOpen : List.of(true, false)) {
        kinds.forEach((name, kind) -> cases.add(arguments(named(name, kind), memory, whileOpen)));
      }
    }
    return cases.stream();
  }

  /** The start of a file is held in memory, and not read again until the store is next opened. */
  private static byte[] beyond(long memory, byte[] file) {
    return Arrays.copyOfRange(file, (int) Math.min(memory, file.length), file.length);
  }

  private static byte[] flip(byte[] bytes, int at) {
    bytes[at] ^= (byte) 0x80;
    return bytes;
  }

  @ParameterizedTest(name = "{0}, {1} bytes of memory, while open: {2}")
  @MethodSource("damage")
  void aDamagedFileIsDroppedAndTheDatabaseIsReadInstead(
      UnaryOperator<byte[]> damage, long memory, boolean whileOpen, @TempDir Path folder)
      throws IOException {
    try (RocksStores stores = stores(memory)) {
      Store store = loaded(stores.open(folder));
      Path damaged = awaitListedFile(store, folder);
      if (!whileOpen) {
        store.close();
      }
      byte[] sound = Files.readAllBytes(damaged);
      assertThat((long) sound.length).isGreaterThan(LITTLE_MEMORY);
      byte[] unsound = damage.apply(sound.clone());
      Files.write(damaged, unsound);

      if (whileOpen) {
        checkAll(store);
        if (!Arrays.equals(beyond(memory, sound), beyond(memory, unsound))) {
          assertThat(damaged).doesNotExist();
        }
        store.close();
      }
      checkAll(stores.open(folder));

      assertThat(damaged).doesNotExist();
    }
    assertThat(folder.resolve("scratch")).doesNotExist();
  }

  @Test
  void aFileThatVanishesUnderBusyReadersCostsThemNothing(@TempDir Path folder)
      throws IOException, InterruptedException, ExecutionException {
    try (RocksStores stores = stores(LITTLE_MEMORY);
        var threads = Executors.newCachedThreadPool()) {
      Store store = loaded(stores.open(folder));
      Path file = awaitListedFile(store, folder);
      IntStream.range(0, 100).forEach(_ -> checkAll(store));
      Runnable reading = () -> IntStream.range(0, 20).forEach(_ -> checkAll(store));
      List<Future<?>> readers = List.of(threads.submit(reading), threads.submit(reading));

      Files.write(file, new byte[0]);

      for (Future<?> reader : readers) {
        reader.get();
      }
      reading.run();
      assertThat(file).doesNotExist();
    }
  }

  @Test
  void aFileServesAgainAfterARestartAndKnowsOfTheWritesSince(@TempDir Path folder)
      throws IOException {
    try (RocksStores stores = stores(32 << 20)) {
      Store store = loaded(stores.open(folder));
      awaitListedFile(store, folder);
      writeNext(store);
      Fixtures.install(store, RULES + " .decl t(key: text).");
      Fixtures.write(store, Fixtures.add("r", row("new", 1)));
    }
    try (RocksStores stores = stores(32 << 20)) {
      Store store = stores.open(folder);

      assertThat(requireNonNull(fileOf(store)).version()).isEqualTo(LOADED);
      assertThat(Fixtures.read(Fixtures.latest(store), "r", "new")).hasSize(1);
      IntStream.range(0, KEYS).forEach(key -> check(Fixtures.at(store, LOADED + 1), key));
    }
  }

  /** A date that does not exist stands for rules that an earlier release accepted. */
  @ParameterizedTest(name = "they came after the file: {0}")
  @ValueSource(booleans = {false, true})
  void rulesThatAreNowRefusedAndWereReplacedCostAtMostTheFile(
      boolean cameLater, @TempDir Path folder) throws IOException {
    try (RocksStores stores = stores(32 << 20)) {
      var store = (RocksStore) loaded(stores.open(folder));
      if (cameLater) {
        awaitListedFile(store, folder);
      }
      byte[] key = MetadataKeys.SCHEMA.at(Fixtures.install(store, RULES + " due(2027-12-31)."));
      awaitListedFile(store, folder);
      Fixtures.write(store, Fixtures.add("r", row("new", 1)));
      Fixtures.install(store, RULES);
      String stored = new String(requireNonNull(store.database().get(key)), ISO_8859_1);
      byte[] refused = stored.replace("2027-12-31", "2027-12-32").getBytes(ISO_8859_1);
      store.database().write(batch -> batch.put(key, refused));
      store.close();

      Store reopened = stores.open(folder);

      assertThat(Fixtures.read(Fixtures.latest(reopened), "r")).hasSize(KEYS + 1);
      assertThat(Fixtures.read(Fixtures.latest(reopened), "r", "new")).hasSize(1);
      assertThat(awaitFile(reopened).version()).isEqualTo(reopened.lastVersion());
    }
  }

  @Test
  void aFileIsDeletedIfTheLogNoLongerHasTheWritesSince(@TempDir Path folder) throws IOException {
    try (RocksStores stores = stores(32 << 20)) {
      Store store = loaded(stores.open(folder));
      Path file = awaitListedFile(store, folder);
      writeNext(store);
      long written = store.lastVersion();
      while (store.firstLoggedVersion() <= written) {
        Fixtures.write(store, Fixtures.add("r", row("x".repeat(8000), store.lastVersion())));
      }
      store.close();

      Snapshot reopened = Fixtures.at(stores.open(folder), written);

      IntStream.range(0, KEYS).forEach(key -> check(reopened, key));
      assertThat(file).doesNotExist();
    }
  }

  /** Both stores are at the same version, and their files have the same length. */
  @ParameterizedTest(name = "under the name of its own file: {0}")
  @ValueSource(booleans = {false, true})
  void aFileFromAnotherHistoryIsNeverBelieved(boolean renamed, @TempDir Path root)
      throws IOException {
    try (RocksStores stores = stores(32 << 20)) {
      Store other = stores.open(root.resolve("other"));
      Fixtures.install(other, RULES);
      change(other, List.of(), IntStream.range(0, KEYS).mapToObj(k -> row(name(k), 9)).toList());
      Path foreign = awaitListedFile(other, root.resolve("other"));
      Store store = loaded(stores.open(root.resolve("own")));
      Path own = awaitListedFile(store, root.resolve("own"));
      store.close();
      Files.delete(own);
      Path planted = Files.copy(foreign, renamed ? own : own.resolveSibling(foreign.getFileName()));

      checkAll(stores.open(root.resolve("own")));

      assertThat(planted).doesNotExist();
    }
  }

  @Test
  void aFileDoesNotOutliveTheStateThatItWasBuiltFrom(@TempDir Path folder, @TempDir Path empty)
      throws IOException {
    try (RocksStores stores = stores(32 << 20)) {
      Store store = loaded(stores.open(folder));
      Path file = awaitListedFile(store, folder);

      Fixtures.replace(store, stores.open(empty));
      Fixtures.install(store, RULES);
      Fixtures.write(store, Fixtures.add("r", row("only", 1)));

      assertThat(Fixtures.read(Fixtures.latest(store), "r", name(0))).isEmpty();
      assertThat(file).doesNotExist();
    }
  }

  @Test
  void aLoadAndARebuildAreEachFollowedByAFileBeforeAnyLookup(@TempDir Path root) {
    try (RocksStores stores = stores(32 << 20)) {
      Store store = loaded(stores.open(root.resolve("loaded")));
      awaitFileBuiltAhead(store);
      Fixtures.install(store, RULES + " .index s(v).");
      change(store, List.of(), rows(IntStream.range(KEYS, 10 * KEYS), LOADED));
      awaitFileBuiltAhead(store);
      Store rebuilt = stores.open(root.resolve("rebuilt"));
      Fixtures.replace(rebuilt, store, 1 << 20);
      awaitFileBuiltAhead(rebuilt);
      var snapshot = (RocksSnapshot) Fixtures.latest(rebuilt);
      assertThat(Fixtures.indexes(snapshot, "s"))
          .map(snapshot::hashIndexOf)
          .containsExactly(fileOf(rebuilt), fileOf(rebuilt));
      assertThat(Fixtures.read(Fixtures.latest(rebuilt), "s", name(KEYS))).hasSize(1);
    }
  }

  private static void awaitFileBuiltAhead(Store store) {
    while (!(fileOf(store) instanceof HashIndex file) || file.version() != store.lastVersion()) {
      ((RocksStore) store).buildHashIndexesAhead(System.nanoTime() + 60_000_000_000L, 0);
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Test
  void aWriteThatIsSavedInSlicesLeavesTheFileInUseAlsoAfterARestart(@TempDir Path folder)
      throws IOException {
    var settings = new StoreSettings(32 << 20, true, Fixtures.RETENTION, 1 << 20);
    try (var stores = new RocksStores(settings, new AppendBudget(1 << 20, 1 << 10))) {
      Store store = loaded(stores.open(folder));
      awaitListedFile(store, folder);
      writeNext(store);
      for (int start = 0; start < 2; start++) {
        Snapshot latest = Fixtures.latest(store);
        int untouched = Snapshot.keyHash(Fixtures.indexes(latest, "r").getFirst(), row(name(0)));
        assertThat(latest.isUnchanged(untouched, requireNonNull(fileOf(store)).version())).isTrue();
        checkAll(store);
        store.close();
        store = stores.open(folder);
      }
    }
  }

  /** Large enough to spill while it is built, and to have keys that share a 32-bit hash. */
  @Test
  void aLargeFileHasEveryKey(@TempDir Path folder) throws IOException {
    int keys = 300_000;
    try (RocksStores stores = stores(8 << 20)) {
      Store store = stores.open(folder);
      Fixtures.install(store, RULES);
      change(store, List.of(), rows(IntStream.range(0, keys), LOADED));
      awaitListedFile(store, folder);
      Snapshot snapshot = Fixtures.latest(store);

      IntStream.range(0, keys).forEach(key -> check(snapshot, key));

      assertThat(fileOf(store)).isNotNull();
    }
  }

  @Test
  void anIntegerDoesNotFindTheTextWithItsBytes(@TempDir Path folder) {
    try (RocksStores stores = stores(32 << 20)) {
      Store store = loaded(stores.open(folder));
      Fixtures.write(store, Fixtures.add("r", row("\0\0\0\0\0\0\0\7", 1)));
      awaitFile(store);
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

  private static void checkAll(Store store) {
    IntStream.range(0, KEYS).forEach(key -> check(Fixtures.latest(store), key));
  }

  /** Absent keys are asked for, and no others, so that the facts are in no other cache. */
  private static HashIndex awaitFile(Store store) {
    for (int i = 0; ; i++) {
      if (fileOf(store) instanceof HashIndex file) {
        return file;
      }
      Fixtures.read(Fixtures.latest(store), "r", i + " is absent");
    }
  }

  /** Returns the file of {@code r}, once the database lists it. */
  private static Path awaitListedFile(Store store, Path folder) throws IOException {
    awaitFile(store);
    while (((RocksStore) store).database().get(MetadataKeys.HASH_INDEXES.prefix()) == null) {
      LockSupport.parkNanos(1_000_000);
    }
    return CheckpointFiles.list(folder.resolve("hashed")).getFirst();
  }

  private static @Nullable HashIndex fileOf(Store store) {
    var snapshot = (RocksSnapshot) Fixtures.latest(store);
    return snapshot.hashIndexOf(Fixtures.indexes(snapshot, "r").getFirst());
  }
}
