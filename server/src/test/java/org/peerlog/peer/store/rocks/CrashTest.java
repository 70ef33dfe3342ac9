package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.install;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.write;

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
import org.peerlog.datalog.store.Checkpoint;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Installation;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreDamagedException;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.store.rocks.database.StoreFolder;

/**
 * A crash is a copy of a store's files while they are open. Each version adds its own facts, so a
 * state shows if it has a hole.
 */
class CrashTest {

  private final Path root;
  private final Path live;
  private final List<RocksStores> nodes = new ArrayList<>();
  private final RocksStores stores;
  private int crashes;

  CrashTest(@TempDir Path root) {
    this.root = root;
    this.live = root.resolve("live");
    this.stores = start();
  }

  @AfterEach
  void close() {
    nodes.forEach(RocksStores::close);
  }

  @Test
  void macsSurviveACrash() throws IOException {
    Store store = create("a");
    store.append(List.of(store.prepare(next(store), 1).withMac(7)));
    store.append(List.of(store.prepare(next(store), 1).withMac(-42)));
    Path disk = crash(live);
    Store replayed = start().open(disk.resolve("a"));
    assertThat(replayed.lastMac()).isEqualTo(-42);
    assertThat(replayed.readLog(2, 1 << 20)).extracting(Entry::mac).containsExactly(7L, -42L);

    Path again = crash(disk);
    assertThat(start().open(again.resolve("a")).lastMac()).isEqualTo(-42);
  }

  @Test
  void theWritesOfAReplacedStateAreNotReplayedIntoTheNew() throws IOException {
    Store store = create("a");
    try (Checkpoint early = store.checkpoint()) {
      grow(store, 5);
      try (Installation installation = store.install()) {
        Fixtures.send(early, installation);
        installation.commit();
      }
    }
    Path disk = crash(live);
    assertThat(versionOf(start().open(disk.resolve("a")))).isEqualTo(1);
  }

  /**
   * A damaged disk may keep a later file and lose the end of an earlier one, at a record's edge.
   */
  @Test
  void aHoleBetweenTwoLogsIsDamage() throws IOException {
    var store = (RocksStore) create("a");
    Path older =
        files(live.resolve("a/db")).stream()
            .filter(file -> file.toString().endsWith(".log"))
            .findFirst()
            .orElseThrow();
    byte[] synced = Files.readAllBytes(older);
    grow(store, 5);
    Path disk = crashInMidFlush(store, live, () -> grow(store, 10));
    assertThat(files(disk)).filteredOn(file -> file.toString().endsWith(".log")).hasSize(2);
    Files.write(disk.resolve(live.relativize(older)), synced);
    assertThatThrownBy(() -> start().open(disk.resolve("a")))
        .isInstanceOf(StoreDamagedException.class);
    assertThat(files(disk)).filteredOn(file -> file.toString().endsWith(".log")).hasSize(2);
  }

  @Test
  void crashAfterCrashLosesNothingWhateverHadBeenSyncedOrFlushed() throws IOException {
    var random = new Random(1);
    var store = (RocksStore) create("a");
    Path disk = live;
    for (int life = 0; life < 30; life++) {
      RocksStore dying = store;
      Runnable work = () -> grow(dying, dying.lastVersion() + random.nextInt(5));
      work.run();
      if (random.nextBoolean()) {
        store.checkpoint().close();
        work.run();
      }
      disk = crashInMidFlush(store, disk, work);
      stop(nodes.getLast());
      store = (RocksStore) start().open(disk.resolve("a"));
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
    grow(store, 30);
    Path sound = crash(live);
    damageEachFile(sound, places);

    // A start makes a table of the logs, and begins a new manifest.
    var restarted = (RocksStore) start().open(sound.resolve("a"));
    assertThat(versionOf(restarted)).as("with no damage").isEqualTo(30);
    grow(restarted, 35);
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
    RocksStores restarted = start();
    try {
      versionOf(restarted.open(disk.resolve("a")));
    } catch (StoreFailedException | UnreadableException refusal) {
      assertThat(refusal instanceof UnreadableException ? refusal.getCause() : refusal)
          .as("with %s damaged", file)
          .isInstanceOf(StoreDamagedException.class)
          .hasMessageContaining(disk.toString());
    } catch (AssertionError hole) {
      throw new AssertionError(file + " is damaged", hole);
    } finally {
      stop(restarted);
      StoreFolder.delete(disk);
    }
  }

  private RocksStores start() {
    nodes.add(new RocksStores(Fixtures.SMALL));
    return nodes.getLast();
  }

  private void stop(RocksStores node) {
    nodes.remove(node);
    node.close();
  }

  private Store create(String name) {
    Store store = stores.open(live.resolve(name));
    install(store, ".decl n(version: text).");
    return store;
  }

  private static Write next(Store store) {
    return add("n", textsOf(store.lastVersion() + 1).map(Fixtures::row).toList());
  }

  /**
   * One for each column family. Each has a bucket of its own, since the rewrite of a shared one
   * would paper over a hole.
   */
  private static Stream<String> textsOf(long version) {
    return Stream.of(version + " is short", version + " is long".repeat(40));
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
          .containsExactlyInAnyOrderElementsOf(
              LongStream.rangeClosed(2, version)
                  .boxed()
                  .flatMap(CrashTest::textsOf)
                  .map(Fixtures::fact)
                  .toList());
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
