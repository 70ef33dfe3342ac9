package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Installation;
import org.peerlog.datalog.store.Reception;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.store.entry.Change;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/** Entries that another node has logged, which may have a larger heap or be hostile. */
@Tag("long")
class LargeEntriesTest {
  private static final String RULES =
      ".decl f(a: text, b: text, c: text, d: text). .index f(b). .index f(c). .index f(d).";

  private final Path folder;

  LargeEntriesTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void aSmallHeapAppliesAWriteThatIsLargerThanItself() throws Exception {
    runInSmallHeap(/* copies= */ 1, /* rows= */ 30_000);
  }

  @Test
  void manyCopiesThatCatchUpAtOnceTakeTurns() throws Exception {
    runInSmallHeap(/* copies= */ 12, /* rows= */ 3_000);
  }

  @Test
  void aWriteThatGathersOutsideTheHeapIsWholeInEveryIndex() throws IOException {
    try (var stores = new RocksStores(Fixtures.SMALL);
        Store store = stores.open(folder.resolve("live"))) {
      Fixtures.install(store, RULES);
      store.append(List.of(entry(10_000)));
      Fixtures.write(store, Fixtures.remove("f", row(7)));
      assertThat(Fixtures.read(Fixtures.at(store, 2), "f")).hasSize(10_000);
      try (Store other = stores.open(folder.resolve("other"))) {
        Fixtures.replace(other, store);
        for (var index : Fixtures.indexes(Fixtures.latest(other), "f")) {
          assertThat(Fixtures.read(Fixtures.latest(other), index, Value.NONE)).hasSize(9_999);
        }
      }
    }
  }

  @Test
  void theHeaviestWriteIsTheSameWhateverTheHeapAndAHeavierEntryChangesNothing() {
    String rules =
        IntStream.range(0, 60)
                .mapToObj(n -> "c" + n + ": int")
                .collect(Collectors.joining(", ", ".decl g(", "). "))
            + IntStream.range(1, 60)
                .mapToObj(n -> ".index g(c" + n + ").")
                .collect(Collectors.joining(" "));
    Value[] row = IntStream.range(0, 60).mapToObj(_ -> Value.of(1)).toArray(Value[]::new);
    try (var stores = new RocksStores(Fixtures.SMALL, new AppendBudget(32 << 20, 8 << 20));
        Store store = stores.open(folder)) {
      Fixtures.install(store, rules);
      assertThatThrownBy(() -> store.prepare(Fixtures.add("g", Collections.nCopies(5_000, row)), 1))
          .isInstanceOf(InvalidException.class)
          .hasMessageContaining("one write may have " + (Write.MOST_BYTES_TO_SAVE >> 20));

      var cells = new ByteWriter(1024);
      IntStream.range(0, 60 * 50_000).forEach(_ -> cells.putValue(Value.of(1)));
      byte[] heavy = new Change.Facts(List.of(FactRows.of("g", true, 50_000, cells))).encode();
      Entry light = store.prepare(Fixtures.add("g", row), 1);
      assertThatThrownBy(() -> store.append(List.of(light, new Entry(3, 1, heavy))))
          .isInstanceOf(MalformedException.class)
          .hasMessageContaining("version 3 needs");
      assertThat(store.lastVersion()).isEqualTo(1);
    }
  }

  @Test
  void rulesThatNoOwnerCouldInstallAreRefusedFromTheOtherCopy() {
    Program huge = Program.parse("p(1,1,1,1,1,1,1,1).".repeat(50_000));
    assertThat(huge.bytes()).isGreaterThan(16 << 20);
    try (var stores = new RocksStores(Fixtures.SMALL);
        Store store = stores.open(folder)) {
      var entry = new Entry(1, 1, new Change.Rules(huge).encode());
      assertThatThrownBy(() -> store.append(List.of(entry)))
          .isInstanceOf(MalformedException.class)
          .hasMessageContaining("once read");
    }
  }

  @Test
  void anEpochForEachEntryFillsNoHeapAndEachIsRemembered() throws Exception {
    runInSmallHeap(ManyEpochs.class, 1_200_000);
    try (var stores = new RocksStores(Fixtures.SMALL);
        Store store = stores.open(folder.resolve("copy0"))) {
      for (long version : new long[] {0, 1, 2, 600_000, 1_198_976, 1_198_977, 1_200_000}) {
        assertThat(store.epochAt(version)).isEqualTo(3 * version);
      }
    }
  }

  @Test
  void aCheckpointsListOfContentsIsNotReadIfItIsTooLong() throws Exception {
    runInSmallHeap(LongContents.class, 100);
  }

  @Test
  void aCheckpointHasOnlySoManyFiles() {
    try (var stores = new RocksStores(Fixtures.SMALL);
        Store store = stores.open(folder);
        Installation installation = store.install()) {
      assertThatThrownBy(
              () ->
                  IntStream.rangeClosed(0, 1 << 17)
                      .forEach(n -> installation.write(n + ".sst", new byte[0], 0, 0)))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void aCheckpointWithOneHugeValueFillsNoHeap() throws Exception {
    runInSmallHeap(ForgedCheckpoint.class, 100);
  }

  @Test
  void aCheckpointWhoseFactsAreAllInOneBucketFillsNoHeapWhenItIsRead() throws Exception {
    runInSmallHeap(CrowdedBucket.class, 3_000_000);
  }

  private void runInSmallHeap(int copies, int rows) throws Exception {
    Files.write(folder.resolve("payload"), entry(rows).payload());
    runInSmallHeap(Replica.class, copies);
    try (var stores = new RocksStores(Fixtures.SMALL);
        Store store = stores.open(folder.resolve("copy0"))) {
      assertThat(Fixtures.read(Fixtures.latest(store), "f")).hasSize(rows);
    }
  }

  private void runInSmallHeap(Class<?> main, int count) throws Exception {
    Path log = folder.resolve("log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName(),
                folder.toString(),
                String.valueOf(count))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    assertThat(process.waitFor()).as(() -> read(log)).isZero();
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      return e.toString();
    }
  }

  private static Entry entry(int rows) {
    var cells = new ByteWriter(1024);
    IntStream.range(0, rows).forEach(n -> List.of(row(n)).forEach(cells::putValue));
    return new Entry(2, 1, new Change.Facts(List.of(FactRows.of("f", true, rows, cells))).encode());
  }

  /** The last text is so long that its index uses the column family for long keys. */
  private static Value[] row(int n) {
    return Fixtures.row(
        n + "a".repeat(40), n + "b".repeat(40), n + "c".repeat(40), n + "d".repeat(300));
  }

  static final class ManyEpochs {
    private static final int GROUP = 20_000;

    private ManyEpochs() {}

    public static void main(String[] arguments) {
      byte[] nothing = new Change.Facts(List.of()).encode();
      try (var stores = new RocksStores(Fixtures.SMALL);
          Store store = stores.open(Path.of(arguments[0], "copy0"))) {
        while (store.lastVersion() < Integer.parseInt(arguments[1])) {
          store.append(
              LongStream.rangeClosed(store.lastVersion() + 1, store.lastVersion() + GROUP)
                  .mapToObj(version -> new Entry(version, 3 * version, nothing))
                  .toList());
        }
      }
    }
  }

  /** Rules of so many MiB, in pieces of one. */
  static final class ForgedCheckpoint {
    private ForgedCheckpoint() {}

    public static void main(String[] arguments) {
      int mebibytes = Integer.parseInt(arguments[1]);
      ByteWriter start = new Forgery(1).key(MetadataKeys.SCHEMA.at(1)).out;
      try (var stores = new RocksStores(Fixtures.SMALL);
          Store store = stores.open(Path.of(arguments[0], "copy0"));
          Reception reception = store.receive()) {
        assertThatThrownBy(
                () -> {
                  reception.take(start.putVarint(mebibytes << 20).toArray());
                  IntStream.range(0, mebibytes).forEach(_ -> reception.take(new byte[1 << 20]));
                  reception.commit();
                })
            .isInstanceOf(MalformedException.class);
      }
    }
  }

  /** So many facts with one leading value, in pieces that are each small enough to be packed. */
  static final class CrowdedBucket {
    private CrowdedBucket() {}

    public static void main(String[] arguments) {
      var forgery = new Forgery(1).rules(1, ".decl e(a: int, b: text).");
      try (var stores = new RocksStores(Fixtures.SMALL);
          Store store = stores.open(Path.of(arguments[0], "copy0"));
          Reception reception = store.receive()) {
        for (int n = 0; n < Integer.parseInt(arguments[1]); n++) {
          forgery.event(1, 1, Fixtures.row(7, String.valueOf(10_000_000 + n)));
          if (n % 100 == 99) {
            reception.take(forgery.piece());
          }
        }
        reception.commit();
        assertThat(Fixtures.read(Fixtures.latest(store), "e", 7, "10000007")).hasSize(1);
      }
    }
  }

  static final class LongContents {
    private LongContents() {}

    public static void main(String[] arguments) {
      var mebibyte = new byte[1 << 20];
      try (var stores = new RocksStores(Fixtures.SMALL);
          Store store = stores.open(Path.of(arguments[0], "copy0"));
          Installation installation = store.install()) {
        for (int left = Integer.parseInt(arguments[1]); left > 0; left--) {
          installation.write("CONTENTS", mebibyte, 0, mebibyte.length);
        }
        assertThatThrownBy(installation::commit).isInstanceOf(MalformedException.class);
      }
    }
  }

  /** Applies one entry to several stores at once. */
  static final class Replica {
    private Replica() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      Path folder = Path.of(arguments[0]);
      var entry = new Entry(2, 1, Files.readAllBytes(folder.resolve("payload")));
      try (var stores = new RocksStores(Fixtures.SMALL)) {
        List<Store> copies =
            IntStream.range(0, Integer.parseInt(arguments[1]))
                .mapToObj(n -> stores.open(folder.resolve("copy" + n)))
                .toList();
        copies.forEach(copy -> Fixtures.install(copy, RULES));
        List<Thread> threads =
            copies.stream()
                .map(copy -> Thread.ofPlatform().start(() -> copy.append(List.of(entry))))
                .toList();
        for (Thread thread : threads) {
          thread.join();
        }
      }
    }
  }
}
