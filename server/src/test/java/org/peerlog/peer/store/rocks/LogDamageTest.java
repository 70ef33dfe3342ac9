package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.install;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.row;
import static org.peerlog.peer.store.rocks.Fixtures.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.store.Checkpoint;
import org.peerlog.datalog.store.Installation;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreDamagedException;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.rocksdb.FlushOptions;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Damage to what was synced in a write-ahead log or a manifest is refused, with the files kept.
 * What a power cut does to the rest is not. The time limit is for a start that never returns.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogDamageTest {
  private static final int BLOCK = 32 << 10;
  private static final int TYPE = 6;

  private final RocksStores stores = new RocksStores(Fixtures.SMALL);
  private final Path folder;
  private final RocksStore store;

  LogDamageTest(@TempDir Path root) {
    folder = root.resolve("a");
    store = (RocksStore) stores.open(folder);
    install(store, ".decl e(x: text).");
  }

  @AfterEach
  void close() {
    stores.close();
  }

  /** Returns where each write's record starts. */
  private List<Integer> grow(int writes) throws IOException {
    List<Integer> starts = new ArrayList<>();
    for (int i = 0; i < writes; i++) {
      starts.add(logBytes());
      write(store, add("e", row(store.lastVersion() + " is a fact")));
    }
    return starts;
  }

  private Path newest(String namePart) throws IOException {
    return CheckpointFiles.list(folder.resolve("db")).stream()
        .filter(file -> file.getFileName().toString().contains(namePart))
        .toList()
        .getLast();
  }

  private int logBytes() throws IOException {
    return (int) Files.size(newest(".log"));
  }

  private void writeUnsynced(int mark, int bytes) {
    store.database().writeUnsynced(batch -> batch.put(scratchKey(mark), new byte[bytes]));
  }

  private static byte[] scratchKey(int number) {
    return new byte[] {0, 0, 0, 0, 'z', (byte) number};
  }

  /** Leaves the log at the end of its first block. */
  private void fillBlock() throws IOException {
    int before = logBytes();
    writeUnsynced(0, 200);
    int overhead = logBytes() - before - 200;
    writeUnsynced(0, BLOCK / 2);
    writeUnsynced(0, BLOCK - logBytes() - overhead);
    assertThat(logBytes()).isEqualTo(BLOCK);
  }

  private void assertRefusedAndKept(Path file, byte[] damaged) throws IOException {
    Path log = newest(".log");
    Files.write(file, damaged);
    byte[] before = Files.readAllBytes(log);
    assertThatThrownBy(() -> stores.open(folder)).isInstanceOf(StoreDamagedException.class);
    assertThat(log).hasBinaryContent(before);
    assertThat(file).hasBinaryContent(damaged);
  }

  private void assertOpensAt(long version) {
    try (Store reopened = stores.open(folder)) {
      assertThat(reopened.lastVersion()).isEqualTo(version);
      assertThat(read(latest(reopened), "e")).hasSize((int) version - 1);
    }
  }

  private static byte[] flipped(byte[] bytes, int at, int bit) {
    byte[] changed = bytes.clone();
    changed[at] ^= (byte) bit;
    return changed;
  }

  @Test
  void zerosFromARecordToTheEndOfItsBlockLeaveNoHole() throws IOException {
    int start = grow(5).get(2);
    fillBlock();
    grow(5);
    store.close();
    byte[] log = Files.readAllBytes(newest(".log"));
    Arrays.fill(log, start, start + 4096, (byte) 0);
    assertRefusedAndKept(newest(".log"), log);
  }

  @Test
  void aFlippedBitInAnyByteOfAWriteThatAnotherFollowsIsDamage() throws IOException {
    List<Integer> starts = grow(3);
    store.close();
    byte[] log = Files.readAllBytes(newest(".log"));
    for (int at = starts.get(1); at < starts.get(2); at++) {
      assertRefusedAndKept(newest(".log"), flipped(log, at, 0x10));
    }
  }

  @Test
  void aRecordOfAnotherTypeDoesNotHangTheStart() throws IOException {
    List<Integer> starts = grow(3);
    store.close();
    byte[] log = Files.readAllBytes(newest(".log"));
    assertRefusedAndKept(newest(".log"), flipped(log, starts.get(1) + TYPE, 4));
    Files.write(newest(".log"), flipped(log, starts.get(2) + TYPE, 4));
    assertOpensAt(3);
  }

  @Test
  void aWholeRecordThatIsMissingIsDamage() throws IOException {
    List<Integer> starts = grow(3);
    store.close();
    byte[] log = Files.readAllBytes(newest(".log"));
    int last = log.length - starts.get(2);
    System.arraycopy(log, starts.get(2), log, starts.get(1), last);
    assertRefusedAndKept(newest(".log"), Arrays.copyOf(log, starts.get(1) + last));
  }

  @Test
  void aLastWriteThatAPowerCutToreIsDropped() throws IOException {
    int start = grow(3).getLast();
    store.close();
    byte[] log = Files.readAllBytes(newest(".log"));
    Arrays.fill(log, start + 20, log.length, (byte) 0);
    Files.write(newest(".log"), log);
    assertOpensAt(3);
    assertOpensAt(3);
  }

  /** The power went during the last write's sync, which had saved later pages and not earlier. */
  @Test
  void aHoleInWhatWasNotYetSyncedDropsAllThatFollowsIt() throws IOException {
    grow(2);
    int synced = logBytes();
    fillBlock();
    writeUnsynced(1, 10);
    grow(1);
    store.close();
    byte[] log = Files.readAllBytes(newest(".log"));
    Arrays.fill(log, synced, 4096, (byte) 0);
    Files.write(newest(".log"), log);
    assertOpensAt(3);
    assertThat(((RocksStore) stores.open(folder)).database().get(scratchKey(1))).isNull();
  }

  /** Returns where the manifest's records of the flush start. */
  private int flush() throws IOException {
    int start = (int) Files.size(newest("MANIFEST"));
    try (var waiting = new FlushOptions().setWaitForFlush(true)) {
      store
          .database()
          .call(
              db -> {
                db.flush(
                    waiting, List.of(db.getDefaultColumnFamily(), store.database().logFamily()));
                return db;
              });
    }
    return start;
  }

  @Test
  void aManifestThatHasLostAFlushIsDamage() throws IOException {
    grow(3);
    int start = flush();
    store.close();
    byte[] manifest = Files.readAllBytes(newest("MANIFEST"));
    assertRefusedAndKept(newest("MANIFEST"), flipped(manifest, start + TYPE, 4));
    assertRefusedAndKept(newest("MANIFEST"), Arrays.copyOf(manifest, start));
    assertRefusedAndKept(newest("MANIFEST"), Arrays.copyOf(manifest, start + 20));
    Files.write(newest("MANIFEST"), manifest);
    assertOpensAt(4);
  }

  /** Opening it would delete the only table that has the write. */
  @Test
  void aManifestThatEndsJustBeforeTheFlushOfOneWriteIsDamage() throws IOException {
    flush();
    grow(1);
    int start = flush();
    store.close();
    byte[] manifest = Files.readAllBytes(newest("MANIFEST"));
    assertRefusedAndKept(newest("MANIFEST"), Arrays.copyOf(manifest, start));
    Files.write(newest("MANIFEST"), manifest);
    assertOpensAt(2);
  }

  /** Earlier releases logged one for each slice of a sweep that found nothing to drop. */
  @Test
  void anEmptyWriteBeforeAFlushIsNoSignOfALostOne() throws IOException {
    grow(3);
    try (var empty = new WriteBatch();
        var options = new WriteOptions()) {
      store
          .database()
          .call(
              db -> {
                db.write(options, empty);
                return db;
              });
    }
    flush();
    store.close();
    assertOpensAt(4);
  }

  /** A flush adds a record for each column family, and syncs them together. */
  @Test
  void aHoleInTheManifestsUnsyncedRecordsOpens() throws IOException {
    grow(3);
    Path log = newest(".log");
    byte[] notYetDeleted = Files.readAllBytes(log);
    int start = flush();
    store.close();
    Files.write(log, notYetDeleted);
    byte[] manifest = Files.readAllBytes(newest("MANIFEST"));
    Arrays.fill(manifest, start, start + 10, (byte) 0);
    Files.write(newest("MANIFEST"), manifest);
    assertOpensAt(4);
  }

  @Test
  void aStoreThatHasLostCurrentIsRefusedAtEveryStartAndKeepsItsTables() throws IOException {
    grow(3);
    store.close();
    assertOpensAt(4);
    Files.delete(folder.resolve("db/CURRENT"));
    List<Path> files = CheckpointFiles.list(folder.resolve("db"));
    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(() -> stores.open(folder)).isInstanceOf(StoreDamagedException.class);
    }
    assertThat(CheckpointFiles.list(folder.resolve("db"))).isEqualTo(files);
  }

  /** As 534a749 wrote, with no word on what had been synced. Returns where the record starts. */
  private int writeAsBefore(boolean savesProgress) throws IOException {
    int start = logBytes();
    byte[] key = savesProgress ? MetadataKeys.PROGRESS.prefix() : scratchKey(2);
    byte[] value = Progress.read(store.database()).encode();
    try (var batch = new WriteBatch();
        var options = new WriteOptions()) {
      store
          .database()
          .call(
              db -> {
                batch.put(scratchKey(3), new byte[100]);
                batch.put(key, value);
                db.write(options, batch);
                return db;
              });
    }
    return start;
  }

  @Test
  void aFlawInAnEarlierReleasesLogIsDamageIfASyncedWriteFollows() throws IOException {
    int start = writeAsBefore(true);
    writeAsBefore(true);
    store.close();
    byte[] log = Files.readAllBytes(newest(".log"));
    assertRefusedAndKept(newest(".log"), flipped(log, start + 30, 1));
  }

  @Test
  void otherwiseItIsATornEndWhoseBytesAreKept() throws IOException {
    int start = writeAsBefore(true);
    writeAsBefore(false);
    store.close();
    Path file = newest(".log");
    byte[] log = flipped(Files.readAllBytes(file), start + 30, 1);
    Files.write(file, log);
    assertOpensAt(1);
    assertThat(file.resolveSibling(file.getFileName() + ".torn")).hasBinaryContent(log);
  }

  @Test
  void aManifestWhoseEndAPowerCutToreOpens() throws IOException {
    grow(3);
    store.close();
    byte[] torn = {1, 2, 3, 4, 9, 0, 1, 2, 0, 0, 0, 0, 0, 0, 0, 0};
    Files.write(newest("MANIFEST"), torn, StandardOpenOption.APPEND);
    assertOpensAt(4);
  }

  @Test
  void aCheckpointWhoseManifestWouldHangTheReaderIsRefused() throws IOException {
    Store other = stores.open(folder.resolveSibling("b"));
    try (Checkpoint checkpoint = store.checkpoint();
        Installation installation = other.install()) {
      for (Path file : checkpoint.files()) {
        byte[] bytes = Files.readAllBytes(file);
        String name = file.getFileName().toString();
        if (name.startsWith("MANIFEST")) {
          bytes[7 + Byte.toUnsignedInt(bytes[4]) + TYPE] ^= 4;
        }
        installation.write(name, bytes, 0, bytes.length);
      }
      assertThatThrownBy(installation::commit).isInstanceOf(MalformedException.class);
    }
  }

  @ParameterizedTest(name = "by a backup: {0}")
  @ValueSource(booleans = {false, true})
  void aRunningStoreWhoseManifestIsDamagedStillFillsItsPartner(boolean byBackup)
      throws IOException {
    grow(3);
    Path manifest = newest("MANIFEST");
    byte[] bytes = Files.readAllBytes(manifest);
    Files.write(manifest, flipped(bytes, bytes.length / 2, 1), StandardOpenOption.WRITE);
    Store other = stores.open(folder.resolveSibling("b"));
    fill(other, byBackup);
    assertThat(read(latest(other), "e")).hasSize(3);

    Files.delete(newest("MANIFEST"));
    fill(other, byBackup);
    store.close();
    assertOpensAt(4);
  }

  private void fill(Store other, boolean byBackup) throws IOException {
    if (byBackup) {
      Fixtures.restore(other, store);
    } else {
      Fixtures.replace(other, store);
    }
  }

  @Test
  void aManifestThatIsDamagedWhileTheStoreRunsIsWrittenAgainBeforeItStops() throws IOException {
    grow(3);
    Path manifest = newest("MANIFEST");
    Files.write(manifest, flipped(Files.readAllBytes(manifest), 20, 1), StandardOpenOption.WRITE);
    store.close();
    assertOpensAt(4);
  }

  @Test
  void theLogsOfAStoreThatIsInUseAreLeftAlone() throws IOException {
    Files.write(newest(".log"), new byte[] {1, 2, 3}, StandardOpenOption.APPEND);
    int length = logBytes();
    assertThatThrownBy(() -> stores.open(folder)).hasMessageContaining("already in use");
    assertThat(logBytes()).isEqualTo(length);
  }
}
