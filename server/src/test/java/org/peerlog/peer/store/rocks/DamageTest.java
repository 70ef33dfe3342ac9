package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.install;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.row;
import static org.peerlog.peer.store.rocks.Fixtures.write;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.peerlog.datalog.store.Checkpoint;
import org.peerlog.datalog.store.Installation;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreDamagedException;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.store.rocks.database.StoreFolder;
import org.peerlog.peer.store.rocks.database.StoreHealth;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Bad disks, bad checkpoints and interruptions give an error or the right facts, never others. */
class DamageTest {
  private static final int FACTS = 5000;

  private final RocksStores stores = new RocksStores(Fixtures.SMALL);
  private final Path root;
  private final Store source;

  DamageTest(@TempDir Path root) {
    this.root = root;
    this.source = stores.open(root.resolve("a"));
    install(source, ".decl e(x: text).");
    write(source, add("e", IntStream.range(0, FACTS).mapToObj(i -> row(i + " of many")).toList()));
  }

  @AfterEach
  void close() {
    stores.close();
  }

  private Store other() {
    Store store = stores.open(root.resolve("b"));
    install(store, ".decl e(x: int).");
    return store;
  }

  private static byte[] flipped(byte[] bytes) {
    byte[] changed = bytes.clone();
    changed[bytes.length / 3] ^= 1;
    return changed;
  }

  @Test
  void aBadChecksumStopsTheStoreRatherThanShortenARead() throws IOException {
    Store store = source;
    List<StoreFailedException> failures = new ArrayList<>();
    store.onFailure(failures::add);
    damageLargestTable();
    assertThatThrownBy(() -> read(latest(store), "e")).isInstanceOf(UnreadableException.class);
    assertThat(failures).singleElement().asString().contains("is corrupt", root.toString());
    assertThat(store.snapshot(2, 2)).isInstanceOf(Reading.Unavailable.class);
    assertThatThrownBy(() -> write(store, add("e", row("x")))).isSameAs(failures.getFirst());
    assertThat(store.lastVersion()).isEqualTo(2);
  }

  @Test
  void aDamagedTableIsFoundThoughNothingReadsIt() throws IOException {
    damageLargestTable();
    source.close();
    var failure = new CompletableFuture<StoreFailedException>();
    stores.open(root.resolve("a")).onFailure(failure::complete);
    assertThat(failure.orTimeout(2, TimeUnit.MINUTES).join())
        .isInstanceOf(StoreDamagedException.class);
  }

  @Test
  void whatIsSetAsideIsKeptAndIsKnownToBeLostUntilMetadataIsSaved() {
    Path folder = root.resolve("a");
    source.close();
    stores.setAside(folder, 2);
    stores.open(folder).close();
    stores.setAside(folder, 0); // This must not replace the facts by the empty database.
    try (Store store = stores.open(folder)) {
      assertThat(store.lastVersion()).isZero();
      assertThat(store.lostVersion()).isEqualTo(2);
      store.saveMetadata(new byte[1]);
    }
    assertThat(stores.open(folder).lostVersion()).isZero();

    assertThat(root.resolve("b").toFile().mkdir()).isTrue();
    assertThat(folder.resolve("damaged").toFile().renameTo(root.resolve("b/db").toFile())).isTrue();
    assertThat(read(latest(stores.open(root.resolve("b"))), "e")).hasSize(FACTS);
  }

  @Test
  void whatIsSetAsideStaysSoWhileATableIsDamaged() throws IOException {
    Path folder = root.resolve("a");
    damageLargestTable();
    source.close();
    stores.setAside(folder, 2);
    List<Path> kept = CheckpointFiles.list(folder.resolve("damaged"));
    assertThat(stores.openAgain(folder).lastVersion()).isZero();
    assertThat(CheckpointFiles.list(folder.resolve("damaged"))).isEqualTo(kept);
  }

  @Test
  void whatIsSetAsideNeverReplacesWhatThePartnerHasSentSince() {
    Path folder = root.resolve("a");
    source.close();
    stores.setAside(folder, 2);
    try (Store store = stores.open(folder)) {
      install(store, ".decl e(x: text).");
    }
    assertThat(stores.openAgain(folder).lastVersion()).isEqualTo(1);
  }

  private void damageLargestTable() throws IOException {
    source.checkpoint().close();
    Path table = largestTable();
    Files.write(table, flipped(Files.readAllBytes(table)), StandardOpenOption.WRITE);
  }

  private Path largestTable() throws IOException {
    return CheckpointFiles.list(root.resolve("a/db")).stream()
        .filter(file -> file.toString().endsWith(".sst"))
        .max(Comparator.comparingLong(file -> file.toFile().length()))
        .orElseThrow();
  }

  @Test
  void aFullDiskStopsTheStoreAndKeepsWhatWasSaved() throws IOException {
    assumeTrue(Files.exists(Path.of("/dev/full")));
    source.saveMetadata(new byte[] {1});
    Files.createSymbolicLink(root.resolve("a/metadata.new"), Path.of("/dev/full"));
    assertThatThrownBy(() -> source.saveMetadata(new byte[] {2}))
        .isInstanceOf(StoreFailedException.class)
        .hasMessageContaining("the disk is full");
    assertThatThrownBy(() -> write(source, add("e", row("x"))))
        .isInstanceOf(StoreFailedException.class);
    source.close();
    assertThat(stores.open(root.resolve("a")).metadata()).containsExactly(1);
  }

  @Test
  void aFolderThatCannotBeUsedIsRefusedWithTheReason() throws IOException {
    Path folder = root.resolve("a");
    assertThatThrownBy(() -> stores.open(folder)).hasMessageContaining("already in use");
    source.saveMetadata(new byte[] {1, 2, 3});
    source.close();
    Path metadata = folder.resolve("metadata");
    Files.write(metadata, flipped(Files.readAllBytes(metadata)));
    try (Store store = stores.open(folder)) {
      assertThat(store.metadata()).isEmpty();
    }
    Files.writeString(folder.resolve("FORMAT"), "peerlog store format 99\n");
    assertThatThrownBy(() -> stores.open(folder))
        .isInstanceOf(StoreFailedException.class)
        .hasMessageContaining("format 99");
  }

  @Test
  void aCheckpointWithAnyFileShortOrATableDamagedIsRefused() throws IOException {
    Store store = other();
    try (Checkpoint checkpoint = source.checkpoint()) {
      for (Path file : checkpoint.files()) {
        if (Files.size(file) > 0) {
          assertRefused(store, checkpoint, file, bytes -> Arrays.copyOf(bytes, bytes.length - 1));
        }
        if (file.toString().endsWith(".sst")) {
          assertRefused(store, checkpoint, file, DamageTest::flipped);
        }
      }
    }
    assertThat(write(store, add("e", row(1)))).isEqualTo(2);
  }

  private static void assertRefused(
      Store store, Checkpoint checkpoint, Path damaged, UnaryOperator<byte[]> damage)
      throws IOException {
    try (Installation installation = store.install()) {
      for (Path file : checkpoint.files()) {
        byte[] bytes = Files.readAllBytes(file);
        bytes = file.equals(damaged) ? damage.apply(bytes) : bytes;
        installation.write(file.getFileName().toString(), bytes, 0, bytes.length);
      }
      assertThatThrownBy(installation::commit, "%s", damaged)
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void aDamagedTableEndsATransferAndLeavesBothStoresAsTheyWere() throws IOException {
    source.checkpoint().close();
    for (var table : ((RocksStore) source).database().call(db -> db.getLiveFilesMetaData())) {
      Path file = Path.of(table.path(), table.fileName());
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 3] ^= 1;
      Files.write(file, bytes, StandardOpenOption.WRITE);
    }
    Store partner = other();

    assertThatThrownBy(() -> Fixtures.replace(partner, source))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("the checkpoint can't be read");
    assertThat(source.snapshot(2, 2)).isInstanceOf(Reading.Ready.class);
    assertThat(write(partner, add("e", row(1)))).isEqualTo(2);
  }

  @Test
  void aCheckpointCannotWriteOutsideItsFolder() {
    try (Installation installation = source.install()) {
      assertThatThrownBy(() -> installation.write("../../FORMAT", new byte[1], 0, 1))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void aCrashBeforeTheCommitKeepsTheOldState() throws IOException {
    Store store = other();
    try (Checkpoint checkpoint = source.checkpoint()) {
      Fixtures.send(checkpoint, store.install());
    }
    store.close();
    assertThat(stores.open(root.resolve("b")).lastVersion()).isEqualTo(1);
    assertThat(root.resolve("b/scratch")).doesNotExist();
  }

  @Test
  void aCrashHalfWayThroughTheSwapGivesTheNewState() throws IOException {
    other().close();
    source.close();
    Files.move(root.resolve("a/db"), root.resolve("b/next"));
    Files.delete(root.resolve("b/db/CURRENT"));
    assertThat(read(latest(stores.open(root.resolve("b"))), "e")).hasSize(FACTS);
  }

  @Test
  void aCrashWhileAStoreIsFirstMadeLeavesNothingThatLooksDamaged() throws IOException {
    Path folder = root.resolve("new");
    Consumer<Path> killedBeforeItsFirstLog =
        draft -> {
          try {
            Files.writeString(draft.resolve("CURRENT"), "MANIFEST-000001\n");
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          throw new IllegalStateException("killed");
        };
    assertThatThrownBy(
            () -> new StoreFolder(folder, new StoreHealth(folder)).recover(killedBeforeItsFirstLog))
        .hasMessage("killed");
    assertThat(install(stores.open(folder), ".decl e(x: int).")).isEqualTo(1);
  }

  /** The messages are those that RocksDB gives for EIO. */
  @Test
  void aSectorThatCannotBeReadIsDamageAndAFailedSyncIsNot() {
    var status = new Status(Status.Code.IOError, Status.SubCode.None, "");
    var read =
        new RocksDBException("While pread offset 0 len 9: 000009.sst: Input/output error", status);
    var sync = new RocksDBException("While fdatasync: 000004.log: Input/output error", status);
    assertThat(new StoreHealth(root).stop(read)).isInstanceOf(StoreDamagedException.class);
    assertThat(new StoreHealth(root).stop(sync)).isNotInstanceOf(StoreDamagedException.class);
  }

  @Test
  void aStoreIsKeptOnlyIfNothingButItsLogIsDamaged() throws IOException {
    Path folder = root.resolve("a");
    LogTables.damageAndMerge(source);
    source.close();
    Path facts = largestTable();
    byte[] sound = Files.readAllBytes(facts);
    Files.write(facts, flipped(sound));
    assertThat(stores.salvage(folder, 2)).isFalse();

    Files.write(facts, sound);
    assertThat(stores.salvage(folder, 3)).isFalse();
    assertThat(stores.salvage(folder, 2)).isTrue();
    Store reopened = stores.open(folder);
    assertThat(reopened.firstLoggedVersion()).isEqualTo(3);
    write(reopened, add("e", row("later")));
    assertThat(read(latest(reopened), "e")).hasSize(FACTS + 1);
  }

  @ParameterizedTest
  @EnumSource
  void aRuinedLogExcusesNoRuinedTableOfFacts(LogTables.Ruin ruin) throws IOException {
    List<Path> log = LogTables.of(source);
    source.close();
    for (Path table : log) {
      LogTables.Ruin.MISSING.strike(table);
    }
    ruin.strike(largestTable());
    List<Path> kept = CheckpointFiles.list(root.resolve("a/db"));
    assertThat(stores.salvage(root.resolve("a"), 0)).isFalse();
    assertThat(CheckpointFiles.list(root.resolve("a/db"))).isEqualTo(kept);
  }

  @Test
  void aStoreIsNotKeptIfItsFilesAreSoundButShortOfAWrite() throws IOException {
    source.checkpoint().close();
    long version = write(source, add("e", row("later")));
    source.close();
    for (Path file : CheckpointFiles.list(root.resolve("a/db"))) {
      if (file.toString().endsWith(".log")) {
        Files.write(file, new byte[0]);
      }
    }
    assertThat(stores.salvage(root.resolve("a"), version)).isFalse();
  }

  @Test
  void aDamagedTableOfTheLogCostsOnlyTheLog() throws IOException {
    LogTables.damage(source);
    assertThat(source.readLog(2, 1 << 20)).isEmpty();
    assertThat(source.firstLoggedVersion()).isEqualTo(3);
    write(source, add("e", row("later")));
    assertThat(source.readLog(3, 1 << 20)).hasSize(1);

    LogTables.damage(source);
    Store partner = other();
    Fixtures.restore(partner, source);
    assertThat(read(latest(partner), "e")).hasSize(FACTS + 1);
    Fixtures.replace(partner, source);
    assertThat(read(latest(partner), "e")).hasSize(FACTS + 1);

    write(source, add("e", row("last")));
    source.close();
    Store reopened = stores.open(root.resolve("a"));
    assertThat(read(latest(reopened), "e")).hasSize(FACTS + 2);
    assertThat(reopened.readLog(4, 1 << 20)).hasSize(1);
  }
}
