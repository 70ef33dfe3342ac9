package org.peerlog.peer.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.copy.Rack.RULES;
import static org.peerlog.peer.copy.Rack.add;
import static org.peerlog.peer.copy.Rack.facts;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.replication.CopyRole;
import org.peerlog.peer.replication.UnavailableException;

class BackupTest {
  private static final Peer ACME = new Peer(1, Value.of("acme"), 0, 1);

  private final Rack rack = new Rack(ACME);
  private final Path folder;
  private final Path file;

  /** The backup has the facts 0 and 1; a third is written while it is being read. */
  BackupTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    file = folder.resolve("acme.zip");
    rack.start(0, folder.resolve("n0"));
    rack.start(1, folder.resolve("n1"));
    rack.awaitPaired();
    rack.copy(0, ACME).write(RULES).join();
    rack.copy(0, ACME).write(add(0, 2)).join();
    try (Backup backup = rack.copy(1, ACME).backUp()) {
      rack.copy(0, ACME).write(add(2, 3)).join();
      backup.writeTo(Files.newOutputStream(file));
    }
  }

  @AfterEach
  void stop() {
    rack.close();
  }

  @Test
  void aPeerThatLostBothDisksComesBackFromOneRestore() throws IOException {
    assertThat(Backup.inspect(file)).isEqualTo(new Backup.Label("acme", 2));
    rack.stop(0);
    rack.stop(1);
    restoreInto(folder.resolve("restored"));
    rack.start(0, folder.resolve("empty"));
    rack.start(1, folder.resolve("restored"));
    rack.goOn(ACME);

    assertThat(rack.copy(0, ACME).write(add(7, 8)).join())
        .isGreaterThan(System.currentTimeMillis());
    assertThat(facts(rack.copy(0, ACME), new Pin.Latest())).containsExactly(0L, 1L, 7L);

    rack.stop(0);
    rack.start(0, folder.resolve("empty"));
    rack.awaitPaired();
    assertThat(facts(rack.copy(0, ACME), new Pin.AsOf(2))).containsExactly(0L, 1L);
    assertThat(rack.copy(0, ACME).open(new Pin.AsOf(3))).isInstanceOf(Reading.VersionGone.class);
  }

  @Test
  void aLabelWithArabicDigitsIsRead() throws IOException {
    try (var zip = new ZipOutputStream(Files.newOutputStream(file))) {
      zip.putNextEntry(new ZipEntry("peerlog-backup.txt"));
      zip.write("peer acme\nversion ١٢\n".getBytes(UTF_8));
    }
    assertThat(Backup.inspect(file)).isEqualTo(new Backup.Label("acme", 12));
  }

  @Test
  void aRestoreNeverUndoesWhatThePartnerHolds() throws IOException {
    rack.stop(0);
    restoreInto(folder.resolve("restored"));
    rack.start(0, folder.resolve("restored"));
    rack.awaitPaired();
    assertThat(facts(rack.copy(0, ACME), new Pin.Latest())).containsExactly(0L, 1L, 2L);
  }

  @Test
  void aWriteThatWasNeverConfirmedMakesNoOtherHistoryOfABackup() throws IOException {
    rack.cutOff.add(1);
    var unconfirmed = rack.copy(0, ACME).write(add(20, 21));
    Rack.await(() -> rack.copy(0, ACME).status().storedVersion() == 4);
    Files.move(backUp("cut.zip"), file, StandardCopyOption.REPLACE_EXISTING);
    assertThat(Backup.inspect(file).version()).isEqualTo(3);
    rack.stop(0);
    assertThatThrownBy(unconfirmed::join).hasCauseInstanceOf(UnavailableException.class);
    rack.cutOff.clear();
    rack.start(0, folder.resolve("empty"));
    rack.awaitPaired();
    assertThat(rack.copy(0, ACME).write(add(7, 8)).join()).isEqualTo(4);
    assertThat(lossByReplacing(file, backUp("next.zip"))).isEmpty();

    rack.stop(0);
    restoreInto(folder.resolve("restored"));
    rack.start(0, folder.resolve("restored"));
    rack.awaitPaired();
    assertThat(facts(rack.copy(0, ACME), new Pin.Latest())).containsExactly(0L, 1L, 2L, 7L);
  }

  @Test
  void norDoesItCountOnceItsCopyHasBecomeTheReplica() throws IOException {
    rack.cutOff.add(1);
    var _ = rack.copy(0, ACME).write(add(20, 21));
    Rack.await(() -> rack.copy(0, ACME).status().storedVersion() == 4);
    rack.place(new Peer(ACME.id(), ACME.name(), 1, 0));
    Rack.await(() -> rack.copy(0, ACME).status().role() == CopyRole.REPLICA);
    assertThat(Backup.inspect(backUp("swapped.zip")).version()).isEqualTo(3);
  }

  @Test
  void aDamagedOrShortFileRestoresNothing() throws IOException {
    byte[] whole = Files.readAllBytes(file);
    try (Store store = rack.stores.open(folder.resolve("target"))) {
      Files.write(file, Arrays.copyOf(whole, whole.length / 2));
      assertThatThrownBy(() -> Backup.inspect(file)).isInstanceOf(MalformedException.class);
      assertThatThrownBy(() -> Backup.restore(file, store)).isInstanceOf(MalformedException.class);

      whole[whole.length / 2] ^= 1;
      Files.write(file, whole);
      assertThatThrownBy(() -> Backup.restore(file, store)).isInstanceOf(MalformedException.class);
      assertThat(store.lastVersion()).isZero();
    }
  }

  @Test
  void aCopyWithADamagedTableGivesNoBackup() throws IOException {
    try (Backup backup = rack.copy(0, ACME).backUp();
        Stream<Path> files =
            Files.list(Copies.folderOf(folder.resolve("n0"), "acme").resolve("db"))) {
      for (Path table : files.filter(each -> each.toString().endsWith(".sst")).toList()) {
        byte[] bytes = Files.readAllBytes(table);
        bytes[10] ^= 1;
        Files.write(table, bytes, StandardOpenOption.WRITE);
      }
      var sent = new ByteArrayOutputStream();
      assertThatThrownBy(() -> backup.writeTo(sent)).hasMessageContaining("is corrupt");
      assertThat(sent.size()).isZero();
    }
  }

  @Test
  void aBackupMayReplaceOnlyAFileWhoseWritesItHas() throws IOException {
    Path later = backUp("later.zip");
    assertThat(lossByReplacing(file, later)).isEmpty();
    assertThat(lossByReplacing(later, later)).isEmpty();
    assertThat(lossByReplacing(later, file)).get().asString().contains("has version 3");
    Path letter = Files.writeString(folder.resolve("letter.txt"), "Dear auditor");
    assertThat(lossByReplacing(letter, later)).isPresent();

    rack.stop(0);
    rack.stop(1);
    restoreInto(folder.resolve("restored"));
    rack.start(0, folder.resolve("empty"));
    rack.start(1, folder.resolve("restored"));
    rack.goOn(ACME);
    rack.copy(0, ACME).write(add(7, 8)).join();
    rack.copy(0, ACME).write(add(8, 9)).join();
    Path overtaking = backUp("overtaking.zip");
    assertThat(lossByReplacing(file, overtaking)).isEmpty();
    assertThat(lossByReplacing(later, overtaking)).get().asString().contains("another history");

    // As an earlier release made them.
    for (Path old : List.of(file, later)) {
      try (FileSystem zip = FileSystems.newFileSystem(old)) {
        Files.delete(zip.getPath("peerlog-epochs.txt"));
      }
    }
    assertThat(lossByReplacing(file, overtaking)).isEmpty();
    assertThat(lossByReplacing(later, overtaking)).get().asString().contains("another history");
  }

  private Optional<String> lossByReplacing(Path old, Path next) throws IOException {
    return Backup.lossByReplacing(
        old,
        next,
        (backup, version) -> {
          try (Store store = rack.stores.open(Files.createTempDirectory(folder, "unpacked"))) {
            Backup.restore(backup, store);
            return store.epochAt(version);
          }
        });
  }

  private Path backUp(String name) throws IOException {
    try (Backup backup = rack.copy(0, ACME).backUp()) {
      backup.writeTo(Files.newOutputStream(folder.resolve(name)));
    }
    return folder.resolve(name);
  }

  private void restoreInto(Path data) throws IOException {
    try (Store store = rack.stores.open(Copies.folderOf(data, "acme"))) {
      Backup.restore(file, store);
    }
  }
}
