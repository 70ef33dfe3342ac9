package org.peerlog.store.rocks;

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
import org.peerlog.language.Index;
import org.peerlog.store.Snapshot;
import org.peerlog.store.Store;
import org.peerlog.store.StoreSettings;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * Loads bills of materials into one node's stores, and looks them up at random, checking each
 * count. Run it with {@code tools/test-java -Dcopies=64 -Dfacts=50000
 * org.peerlog.store.rocks.StoreBenchmark}; {@code -Dserial=true} numbers the parts in order rather
 * than scrambling their names.
 */
public final class StoreBenchmark {
  private static final int COPIES = Integer.getInteger("copies", 1);
  private static final int FACTS = Integer.getInteger("facts", 5_000_000);
  private static final boolean SERIAL = Boolean.getBoolean("serial");
  private static final int ENTRY_ROWS = 30_000;

  /** Assembly n has n mod 6 components. */
  private static final int ASSEMBLIES = FACTS / 5 * 2;

  private static final int LOOKUPS = Math.min(COPIES * ASSEMBLIES, 1_000_000);
  private static final String DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";

  interface Subject {
    void load(int copy, List<Value[]> rows);

    void loaded();

    int lookUp(int copy, Value[] key);

    void close();
  }

  private StoreBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("store-benchmark");
    try {
      Subject subject = open(folder, false);
      load(subject, folder);
      subject.loaded();
      lookUp("no cache, warming up", subject, 1, LOOKUPS, ASSEMBLIES);
      lookUp("no cache", subject, 2, LOOKUPS, ASSEMBLIES);
      subject.close();
      long start = System.nanoTime();
      subject = open(folder, true);
      System.out.printf("opened in %.2f s%n", (System.nanoTime() - start) / 1e9);
      subject.loaded();
      lookUp("cold cache", subject, 3, LOOKUPS, ASSEMBLIES);
      lookUp("other keys", subject, 4, LOOKUPS, ASSEMBLIES);
      lookUp("other keys again", subject, 5, LOOKUPS, ASSEMBLIES);
      lookUp("the same keys", subject, 5, LOOKUPS, ASSEMBLIES);
      lookUp("10,000 hot keys, warming up", subject, 6, LOOKUPS, 10_000 / COPIES);
      lookUp("10,000 hot keys", subject, 6, LOOKUPS, 10_000 / COPIES);
      subject.close();
    } finally {
      StoreFolder.delete(folder);
    }
  }

  private static void load(Subject subject, Path folder) throws IOException, InterruptedException {
    long cpu = cpuNanos();
    long start = System.nanoTime();
    var random = new SplittableRandom(0);
    List<Text> suppliers = IntStream.range(0, 20).mapToObj(n -> Value.of("m1" + n)).toList();
    long facts = 0;
    for (int copy = 0; copy < COPIES; copy++) {
      List<Value[]> rows = new ArrayList<>();
      for (int assembly = 0; assembly < ASSEMBLIES; assembly++) {
        Text name = name(0, assembly);
        int part = random.nextInt(ASSEMBLIES);
        for (int i = 0; i < assembly % 6; i++) {
          int maker = random.nextBoolean() ? 0 : random.nextInt(suppliers.size());
          rows.add(new Value[] {name, name(maker, part + i * 7919), suppliers.get(maker)});
        }
        if (rows.size() >= ENTRY_ROWS || assembly == ASSEMBLIES - 1) {
          subject.load(copy, rows);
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

  private static void lookUp(String what, Subject subject, long seed, int count, int range) {
    var random = new SplittableRandom(seed);
    var key = new Value[1];
    long start = cpuNanos();
    for (int i = 0; i < count; i++) {
      int assembly = random.nextInt(range);
      key[0] = name(0, assembly);
      if (subject.lookUp(random.nextInt(COPIES), key) != assembly % 6) {
        throw new AssertionError("wrong rows for " + key[0]);
      }
    }
    System.out.printf("%s: %.2f us of CPU%n", what, (cpuNanos() - start) / 1e3 / count);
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

  private static Subject open(Path folder, boolean cache) {
    StoreSettings usual = StoreSettings.defaults();
    var stores =
        new RocksStores(
            new StoreSettings(usual.memoryBytes(), cache, usual.retention(), usual.logBytes()));
    List<Store> copies =
        IntStream.range(0, COPIES).mapToObj(n -> stores.open(folder.resolve("p" + n))).toList();
    return new Subject() {
      final Snapshot[] snapshots = new Snapshot[COPIES];
      final Index[] indexes = new Index[COPIES];

      @Override
      public void load(int copy, List<Value[]> rows) {
        if (copies.get(copy).lastVersion() == 0) {
          Fixtures.install(
              copies.get(copy),
              ".decl bom(assembly: text, part: text, supplier: text). .index bom(part).");
        }
        Fixtures.write(copies.get(copy), Fixtures.add("bom", rows));
      }

      @Override
      public void loaded() {
        for (int copy = 0; copy < COPIES; copy++) {
          snapshots[copy] = Fixtures.latest(copies.get(copy));
          indexes[copy] = Fixtures.indexes(snapshots[copy], "bom").getFirst();
        }
      }

      @Override
      public int lookUp(int copy, Value[] key) {
        return snapshots[copy].read(indexes[copy], key).rows();
      }

      @Override
      public void close() {
        stores.close();
      }
    };
  }
}
