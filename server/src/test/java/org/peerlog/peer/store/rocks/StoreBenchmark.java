package org.peerlog.peer.store.rocks;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.StoreFolder;

/**
 * Loads bills of materials into one node's stores, and looks them up at random, checking each
 * count. Run it with {@code tools/test-java -Dcopies=64 -Dfacts=50000
 * org.peerlog.peer.store.rocks.StoreBenchmark}; {@code -Dserial=true} numbers the parts in order
 * rather than scrambling their names.
 */
public final class StoreBenchmark {
  private static final int COPIES = Integer.getInteger("copies", 1);
  private static final int FACTS = Integer.getInteger("facts", 5_000_000);
  private static final boolean SERIAL = Boolean.getBoolean("serial");
  private static final int ENTRY_ROWS = Integer.getInteger("entryRows", 30_000);
  private static final long MEMORY_BYTES = Long.getLong("memoryMiB", 768) << 20;

  /** Assembly n has n mod 6 components. */
  private static final int ASSEMBLIES = FACTS / 5 * 2;

  private static final int LOOKUPS = Math.min(COPIES * ASSEMBLIES, 1_000_000);
  private static final String DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";

  private static final int HUB_ROWS = 10_000;

  private final RocksStores stores;
  private final List<Store> copies;
  private final Snapshot[] snapshots = new Snapshot[COPIES];
  private final Index[] indexes = new Index[COPIES];

  private StoreBenchmark(Path folder, boolean cache) {
    long start = System.nanoTime();
    StoreSettings usual = StoreSettings.defaults();
    stores =
        new RocksStores(
            new StoreSettings(MEMORY_BYTES, cache, usual.retention(), usual.logBytes()));
    copies =
        IntStream.range(0, COPIES).mapToObj(n -> stores.open(folder.resolve("p" + n))).toList();
    System.out.printf("opened in %.2f s%n", (System.nanoTime() - start) / 1e9);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("store-benchmark");
    try {
      var uncached = new StoreBenchmark(folder, false);
      uncached.load(folder);
      uncached.lookUp("no cache, warming up", 1, ASSEMBLIES);
      uncached.lookUp("no cache", 2, ASSEMBLIES);
      uncached.scan("whole relation", 1);
      uncached.scan("a key with 10,000 rows", 200, "hub");
      uncached.stores.close();

      var cached = new StoreBenchmark(folder, true);
      cached.lookUp("cold cache", 3, ASSEMBLIES);
      cached.lookUp("other keys", 4, ASSEMBLIES);
      cached.lookUp("the same keys", 4, ASSEMBLIES);
      int hot = Math.min(ASSEMBLIES, 10_000 / COPIES);
      cached.lookUp("10,000 hot keys, warming up", 5, hot);
      cached.lookUp("10,000 hot keys", 5, hot);
      cached.stores.close();

      var restarted = new StoreBenchmark(folder, true);
      restarted.lookUp("after a restart", 6, ASSEMBLIES);
      restarted.lookUp("other keys", 7, ASSEMBLIES);
      restarted.scan("a key with 10,000 rows", 2000, "hub");
      restarted.stores.close();
    } finally {
      StoreFolder.delete(folder);
    }
  }

  private void load(Path folder) throws IOException, InterruptedException {
    long cpu = cpuNanos();
    long start = System.nanoTime();
    var random = new SplittableRandom(0);
    List<Text> suppliers = IntStream.range(0, 20).mapToObj(n -> Value.of("m1" + n)).toList();
    long facts = 0;
    for (Store copy : copies) {
      Fixtures.install(
          copy, ".decl bom(assembly: text, part: text, supplier: text). .index bom(part).");
      List<Value[]> rows = new ArrayList<>();
      for (int i = 0; facts == 0 && i < HUB_ROWS; i++) {
        rows.add(new Value[] {Value.of("hub"), name(0, i), suppliers.getFirst()});
      }
      for (int assembly = 0; assembly < ASSEMBLIES; assembly++) {
        Text name = name(0, assembly);
        int part = random.nextInt(ASSEMBLIES);
        for (int i = 0; i < assembly % 6; i++) {
          int maker = random.nextBoolean() ? 0 : random.nextInt(suppliers.size());
          rows.add(new Value[] {name, name(maker, part + i * 7919), suppliers.get(maker)});
        }
        if (rows.size() >= ENTRY_ROWS || assembly == ASSEMBLIES - 1) {
          Fixtures.write(copy, Fixtures.add("bom", rows));
          facts += rows.size();
          rows = new ArrayList<>();
        }
      }
    }
    double seconds = (System.nanoTime() - start) / 1e9;
    long bytesAtEnd = bytes(folder);
    for (long idle = 0, before = cpuNanos(); idle < 4; before = cpuNanos()) {
      Thread.sleep(1000);
      idle = cpuNanos() - before < 50_000_000 ? idle + 1 : 0;
    }
    System.out.printf(
        "load: %.0f facts/s; with compaction, %.2f us of CPU and %.1f bytes a fact (%.1f before)%n",
        facts / seconds,
        (cpuNanos() - cpu) / 1e3 / facts,
        (double) bytes(folder) / facts,
        (double) bytesAtEnd / facts);
  }

  private void scan(String what, int times, Object... key) {
    long rows = 0;
    long start = cpuNanos();
    for (int i = 0; i < times; i++) {
      for (Page page = snapshots[0].read(indexes[0], Fixtures.row(key));
          page != null;
          page = page.rest() == null ? null : page.rest().get()) {
        rows += page.rows();
      }
    }
    System.out.printf("%s: %.2f us of CPU a row%n", what, (cpuNanos() - start) / 1e3 / rows);
  }

  private void lookUp(String what, long seed, int range) {
    for (int copy = 0; copy < COPIES; copy++) {
      snapshots[copy] = Fixtures.latest(copies.get(copy));
      indexes[copy] = Fixtures.indexes(snapshots[copy], "bom").getFirst();
    }
    var random = new SplittableRandom(seed);
    var key = new Value[1];
    long start = cpuNanos();
    for (int i = 0; i < LOOKUPS; i++) {
      int assembly = random.nextInt(range);
      key[0] = name(0, assembly);
      int copy = random.nextInt(COPIES);
      if (snapshots[copy].read(indexes[copy], key).rows() != assembly % 6) {
        throw new AssertionError("wrong rows for " + key[0]);
      }
    }
    System.out.printf("%s: %.2f us of CPU%n", what, (cpuNanos() - start) / 1e3 / LOOKUPS);
  }

  private static Text name(int maker, long number) {
    long mask = (1L << 40) - 1;
    long serial = (number * 0x9e3779b97fL) & mask;
    serial = SERIAL ? number : ((serial ^ (serial >>> 20)) * 0xbf58476d1dL) & mask;
    byte[] name = {'0', '0', (byte) DIGITS.charAt(maker), '-', 0, 0, 0, 0, 0, 0, 0, 0};
    for (int i = name.length - 1; i >= 4; i--) {
      name[i] = (byte) DIGITS.charAt((int) (SERIAL ? serial % 10 : serial & 31));
      serial = SERIAL ? serial / 10 : serial >>> 5;
    }
    return new Text(name);
  }

  private static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  private static long bytes(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
