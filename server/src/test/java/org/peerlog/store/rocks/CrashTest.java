package org.peerlog.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.store.rocks.Fixtures.add;
import static org.peerlog.store.rocks.Fixtures.fact;
import static org.peerlog.store.rocks.Fixtures.install;
import static org.peerlog.store.rocks.Fixtures.latest;
import static org.peerlog.store.rocks.Fixtures.read;
import static org.peerlog.store.rocks.Fixtures.row;
import static org.peerlog.store.rocks.Fixtures.write;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.store.Checkpoint;
import org.peerlog.store.Entry;
import org.peerlog.store.Installation;
import org.peerlog.store.Store;
import org.peerlog.store.StoreFailedException;
import org.peerlog.store.UnreadableException;
import org.peerlog.store.Write;
import org.peerlog.store.rocks.commit.CommitLog;
import org.peerlog.store.rocks.database.StoreFolder;

/**
 * Stores that share a commit log. A crash is a copy of their files while they are open, which lacks
 * all that a database has not synced. Each version adds its own fact, so a state shows if it has a
 * hole.
 */
class CrashTest {
  private static final int SEGMENT_BYTES = 2048;

  private final Path root;
  private final Path live;
  private final List<RocksStores> nodes = new ArrayList<>();
  private final RocksStores stores;
  private int crashes;

  CrashTest(@TempDir Path root) throws IOException {
    this.root = root;
    this.live = root.resolve("live");
    this.stores = start(live);
  }

  @AfterEach
  void close() {
    nodes.forEach(RocksStores::close);
  }

  @Test
  void macsSurviveInTheCommitLogAndInTheDatabase() throws IOException {
    Store store = create("a");
    store.append(List.of(store.prepare(next(store), 1).withMac(7)));
    store.append(List.of(store.prepare(next(store), 1).withMac(-42)));
    Path disk = crash(live);
    Store replayed = start(disk).open(disk.resolve("a"));
    assertThat(replayed.lastMac()).isEqualTo(-42);
    assertThat(replayed.readLog(2, 1 << 20)).extracting(Entry::mac).containsExactly(7L, -42L);

    Path again = crash(disk);
    StoreFolder.delete(again.resolve("commits"));
    assertThat(start(again).open(again.resolve("a")).lastMac()).isEqualTo(-42);
  }

  @Test
  void whatOnlyTheCommitLogHeldComesBack() throws IOException {
    Store a = create("a");
    Store b = create("b");
    for (int round = 0; round < 3; round++) {
      Entry forA = a.prepare(next(a), 1);
      Entry forB = b.prepare(next(b), 1);
      assertThat(a.stage(List.of(forA)) && b.stage(List.of(forB))).isTrue();
      assertThat(a.lastVersion()).isLessThan(forA.version());
      a.append(List.of(forA));
      b.append(List.of(forB));
    }
    Path withoutLog = crash(live);
    StoreFolder.delete(withoutLog.resolve("commits"));
    assertThat(versionOf(start(withoutLog).open(withoutLog.resolve("a")))).isEqualTo(1);

    Path disk = crash(live);
    RocksStores restarted = start(disk);
    assertThat(versionOf(restarted.open(disk.resolve("a")))).isEqualTo(4);
    restarted.trimCommitLog();
    Path again = crash(disk); // The other store was never opened.
    restarted = start(again);
    assertThat(versionOf(restarted.open(again.resolve("a")))).isEqualTo(4);
    assertThat(versionOf(restarted.open(again.resolve("b")))).isEqualTo(4);
  }

  @Test
  void fullSegmentsGoOnceEveryStoreHasSyncedAndACleanStopLeavesNone() throws IOException {
    Store idle = create("idle");
    Store busy = create("busy");
    grow(idle, 2);
    grow(busy, 200);
    stores.trimCommitLog();
    assertThat(files(live.resolve("commits"))).hasSize(1);
    Path disk = crash(live);
    RocksStores restarted = start(disk);
    assertThat(versionOf(restarted.open(disk.resolve("idle")))).isEqualTo(2);
    assertThat(versionOf(restarted.open(disk.resolve("busy")))).isEqualTo(200);

    grow(busy, 210);
    stop(stores);
    assertThat(live.resolve("commits")).isEmptyDirectory();
    assertThat(versionOf(start(live).open(live.resolve("busy")))).isEqualTo(210);
  }

  @Test
  void aStoreThatHasStoppedKeepsItsSegments() throws IOException {
    Store stopped = create("stopped");
    grow(stopped, 5);
    Files.createDirectory(live.resolve("stopped/metadata.new"));
    try {
      stopped.saveMetadata(new byte[1]);
    } catch (StoreFailedException _) {
      grow(create("busy"), 200);
    }
    stores.trimCommitLog();
    assertThat(files(live.resolve("commits"))).hasSize(2);
    Path disk = crash(live);
    assertThat(versionOf(start(disk).open(disk.resolve("stopped")))).isEqualTo(5);
  }

  @Test
  void theCommitsOfAReplacedStateAreNotReplayedIntoTheNew() throws IOException {
    Store store = create("a");
    try (Checkpoint early = store.checkpoint()) {
      grow(store, 5);
      try (Installation installation = store.install()) {
        Fixtures.send(early, installation);
        installation.commit();
      }
    }
    Path disk = crash(live);
    assertThat(versionOf(start(disk).open(disk.resolve("a")))).isEqualTo(1);
  }

  @Test
  void aCommitLogThatCannotBeMadeLeavesEachStoreToSyncItself() throws IOException {
    Files.writeString(live.resolveSibling("file"), "");
    Store store = create("a");
    Files.createSymbolicLink(live.resolve("commits"), live.resolveSibling("file"));
    grow(store, 5);
    Files.delete(live.resolve("commits"));
    Path disk = crash(live);
    assertThat(versionOf(start(disk).open(disk.resolve("a")))).isEqualTo(5);
  }

  /** Power loss may keep a later file and lose the end of an earlier one, at a record's edge. */
  @Test
  void aHoleInTheDatabasesOwnLogIsFilledFromTheCommitLog() throws IOException {
    var store = (RocksStore) create("a");
    Path older =
        files(live.resolve("a/db")).stream()
            .filter(file -> file.toString().endsWith(".log"))
            .findFirst()
            .orElseThrow();
    byte[] synced = Files.readAllBytes(older);
    grow(store, 5);
    Path disk =
        crashInMidFlush(
            store,
            live,
            () -> {
              grow(store, 10);
              store.database().sync();
            });
    assertThat(files(disk)).filteredOn(file -> file.toString().endsWith(".log")).hasSize(2);
    Files.write(disk.resolve(live.relativize(older)), synced);
    assertThat(versionOf(start(disk).open(disk.resolve("a")))).isEqualTo(10);
  }

  @Test
  void crashAfterCrashLosesNothingWhateverHadBeenSyncedOrFlushed() throws IOException {
    var random = new Random(1);
    var store = (RocksStore) create("a");
    Path disk = live;
    for (int life = 0; life < 30; life++) {
      RocksStore dying = store;
      Runnable work =
          () -> {
            grow(dying, dying.lastVersion() + random.nextInt(3));
            if (random.nextBoolean()) {
              dying.database().sync();
            }
            grow(dying, dying.lastVersion() + random.nextInt(3));
          };
      work.run();
      if (random.nextBoolean()) {
        store.checkpoint().close();
        work.run();
      }
      disk = crashInMidFlush(store, disk, work);
      stop(nodes.getLast());
      store = (RocksStore) start(disk).open(disk.resolve("a"));
      assertThat(versionOf(store)).isEqualTo(dying.lastVersion());
    }
  }

  @Test
  void anyDamagedFileGivesARefusalOrAnEarlierState() throws IOException {
    damageEachFile(4);
  }

  @Test
  @Tag("long")
  void soDoesDamageInManyMorePlaces() throws IOException {
    damageEachFile(40);
  }

  private void damageEachFile(int places) throws IOException {
    Store store = create("a");
    for (int round = 1; round <= 2; round++) {
      grow(store, 10L * round);
      store.checkpoint().close();
    }
    grow(store, 25);
    ((RocksStore) store).database().sync();
    grow(store, 30);
    Path sound = crash(live);
    damageEachFile(sound, places);

    // A start makes a table of the logs, and begins a new manifest.
    var restarted = (RocksStore) start(sound).open(sound.resolve("a"));
    assertThat(versionOf(restarted)).as("with no damage").isEqualTo(30);
    grow(restarted, 35);
    restarted.database().sync();
    damageEachFile(crash(sound), places);
  }

  private void damageEachFile(Path sound, int places) throws IOException {
    for (Path file : files(sound)) {
      byte[] bytes = Files.readAllBytes(file);
      if (bytes.length == 0 || file.getFileName().toString().matches("LOG.*|OPTIONS.*|IDENTITY")) {
        continue;
      }
      Path name = sound.relativize(file);
      expectNoHole(sound, name, null);
      for (int place = 0; place < places; place++) {
        int at = (bytes.length - 1) * (place + 1) / places;
        byte[] flipped = bytes.clone();
        flipped[at] ^= 0x10;
        expectNoHole(sound, name, flipped);
        expectNoHole(sound, name, Arrays.copyOf(bytes, at));
      }
    }
  }

  private void expectNoHole(Path sound, Path file, byte @Nullable [] damaged) throws IOException {
    Path disk = crash(sound);
    Files.delete(disk.resolve(file));
    if (damaged != null) {
      Files.write(disk.resolve(file), damaged);
    }
    RocksStores restarted = start(disk);
    try {
      versionOf(restarted.open(disk.resolve("a")));
    } catch (StoreFailedException | UnreadableException refusal) {
      assertThat(refusal).hasMessageContaining(disk.toString());
    } catch (AssertionError hole) {
      throw new AssertionError(file + " is damaged", hole);
    } finally {
      stop(restarted);
      StoreFolder.delete(disk);
    }
  }

  private RocksStores start(Path disk) throws IOException {
    nodes.add(
        new RocksStores(Fixtures.SMALL, new CommitLog(disk.resolve("commits"), SEGMENT_BYTES)));
    return nodes.getLast();
  }

  private void stop(RocksStores node) {
    nodes.remove(node);
    node.close();
  }

  private Store create(String name) {
    Store store = stores.open(live.resolve(name));
    install(store, ".decl n(version: int).");
    return store;
  }

  /** Each in a bucket of its own, since the rewrite of a shared one would paper over a hole. */
  private static Write next(Store store) {
    return add("n", row(100 * (store.lastVersion() + 1)));
  }

  private static void grow(Store store, long version) {
    while (store.lastVersion() < version) {
      write(store, next(store));
    }
  }

  /** Checks that the store holds just what its version says. */
  private static long versionOf(Store store) {
    long version = store.lastVersion();
    if (version > 0) {
      assertThat(read(latest(store), "n"))
          .isEqualTo(LongStream.rangeClosed(2, version).mapToObj(n -> fact(100 * n)).toList());
    }
    return version;
  }

  /** The database has moved on to a new log of its own, and written no table for the old. */
  private Path crashInMidFlush(RocksStore store, Path disk, Runnable meanwhile) {
    return store
        .database()
        .call(
            db -> {
              db.pauseBackgroundWork();
              try {
                store.database().startFlush();
                meanwhile.run();
                return crash(disk);
              } finally {
                db.continueBackgroundWork();
              }
            });
  }

  /** Tries again if a background thread deletes a file meanwhile. */
  private Path crash(Path disk) {
    while (true) {
      Path copy = root.resolve("crash" + crashes++);
      try {
        List<Path> files = files(disk);
        for (Path file : files) {
          Path target = copy.resolve(disk.relativize(file));
          Files.createDirectories(target.resolveSibling(""));
          Files.copy(file, target);
        }
        if (files.equals(files(disk))) {
          return copy;
        }
      } catch (NoSuchFileException _) {
        // As above.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static List<Path> files(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
