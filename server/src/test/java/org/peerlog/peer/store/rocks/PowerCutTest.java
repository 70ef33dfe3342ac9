package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.install;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.row;
import static org.peerlog.peer.store.rocks.Fixtures.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.peer.store.rocks.database.StoreFolder;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * No power cut is taken for damage, or loses a synced write. Each cut zeroes any of the logs' pages
 * that were not synced, and the store goes on from what is left. Set {@code powerCutSeeds} for
 * more.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PowerCutTest {
  private static final int PAGE = 4096;
  private static final int LIVES = 8;
  private static final byte[] SCRATCH_KEY = {0, 0, 0, 0, 'z'};

  private final Path root;
  private final Map<Path, Long> syncedBytes = new HashMap<>();

  PowerCutTest(@TempDir Path root) {
    this.root = root;
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("powerCutSeeds", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aStoreOpensWithEverySyncedWrite(int seed) throws IOException, RocksDBException {
    var random = new Random(seed);
    long synced = 0;
    for (int life = 0; life < LIVES; life++) {
      Path folder = root.resolve("life" + life);
      try (var stores = new RocksStores(Fixtures.SMALL)) {
        var store = (RocksStore) stores.open(folder);
        assertThat(store.lastVersion()).isBetween(synced, synced + 1);
        if (life == 0) {
          install(store, ".decl e(x: text).");
          noteSync(folder);
        }
        assertThat(read(latest(store), "e")).hasSize((int) store.lastVersion() - 1);
        for (int step = random.nextInt(8); step > 0; step--) {
          switch (random.nextInt(6)) {
            case 0 -> store.checkpoint().close();
            case 1 -> store.database().emptyLog();
            default -> work(store, folder, random);
          }
        }
        // This waits for a flush that has begun, and leaves each later one with its log.
        RocksDB db = store.database().call(open -> open);
        db.pauseBackgroundWork();
        try {
          for (int step = random.nextInt(4); step > 0; step--) {
            work(store, folder, random);
          }
          synced = store.lastVersion();
          if (random.nextBoolean()) {
            grow(store, random); // The power goes during its sync.
          }
          cutPower(folder, root.resolve("life" + (life + 1)), random);
        } finally {
          db.continueBackgroundWork();
        }
      }
      StoreFolder.delete(folder);
    }
  }

  private void work(RocksStore store, Path folder, Random random) throws IOException {
    switch (random.nextInt(4)) {
      case 0 -> {
        grow(store, random);
        noteSync(folder);
      }
      case 1 -> {
        byte[] value = new byte[random.nextInt(1 << random.nextInt(17))];
        random.nextBytes(value);
        store.database().writeUnsynced(batch -> batch.put(SCRATCH_KEY, value));
      }
      case 2 -> store.database().writeUnsynced(_ -> {});
      default -> {
        if (logs(folder).size() == 1) { // Or the next write would wait for a paused flush.
          store.database().startFlush();
        }
      }
    }
  }

  private static void grow(RocksStore store, Random random) {
    write(store, add("e", row(store.lastVersion() + " is long".repeat(random.nextInt(1000)))));
  }

  private void noteSync(Path folder) throws IOException {
    syncedBytes.putAll(logs(folder));
  }

  private static Map<Path, Long> logs(Path folder) throws IOException {
    Map<Path, Long> bytes = new HashMap<>();
    for (Path file : CheckpointFiles.list(folder.resolve("db"))) {
      if (file.toString().endsWith(".log")) {
        bytes.put(file, file.toFile().length());
      }
    }
    return bytes;
  }

  private void cutPower(Path folder, Path after, Random random) throws IOException {
    Path database = Files.createDirectories(after.resolve("db"));
    for (Path file : CheckpointFiles.list(folder.resolve("db"))) {
      byte[] bytes = Files.readAllBytes(file);
      if (file.toString().endsWith(".log")) {
        int synced = Math.toIntExact(syncedBytes.getOrDefault(file, 0L));
        for (int from = synced, to; from < bytes.length; from = to) {
          to = Math.min(bytes.length, (from / PAGE + 1) * PAGE);
          if (random.nextInt(3) == 0) {
            Arrays.fill(bytes, from, to, (byte) 0);
          }
        }
        if (random.nextInt(4) == 0) {
          bytes = Arrays.copyOf(bytes, random.nextInt(synced, bytes.length + 1));
        }
      }
      Files.write(database.resolve(file.getFileName()), bytes);
    }
  }
}
