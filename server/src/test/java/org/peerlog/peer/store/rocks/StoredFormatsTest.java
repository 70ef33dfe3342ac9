package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.store.rocks.Fixtures.at;
import static org.peerlog.peer.store.rocks.Fixtures.indexes;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.remove;
import static org.peerlog.peer.store.rocks.Fixtures.row;
import static org.peerlog.peer.store.rocks.Fixtures.write;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.access.Role;
import org.peerlog.peer.access.Token;
import org.peerlog.peer.access.TokenFile;
import org.peerlog.peer.config.KnownOwners;
import org.peerlog.peer.copy.Backup;
import org.peerlog.peer.disclosure.Disclosed;
import org.peerlog.peer.disclosure.DisclosureLog;
import org.peerlog.peer.store.rocks.database.StoreFolder;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.Register;
import org.peerlog.peer.trust.SignedDirectory;

/**
 * Each fixture is a node's folder as acceptance/upgrade/record_folder.py saved it, with a backup.
 * Format 1 is from f03994f, 3 from 8997f7a2, and the others from their first releases.
 */
class StoredFormatsTest {
  @AutoClose private final RocksStores stores = new RocksStores(Fixtures.SMALL);
  @TempDir Path node;

  static IntStream formats() {
    return IntStream.concat(
        IntStream.of(1), IntStream.rangeClosed(3, Release.DISK_FORMATS.newest()));
  }

  @ParameterizedTest
  @MethodSource("formats")
  void aStoreOpensWithEveryVersionAndTakesWrites(int format) throws IOException {
    Path copy = unpack(format);
    stores.open(copy).close();
    try (Store store = stores.open(copy)) {
      assertWholeAndWritable(store);
    }
    assertThat(copy.resolve("FORMAT"))
        .content()
        .startsWith(StoreFolder.formatLine(Math.max(format, Release.DISK_FORMATS.oldest())));
  }

  @ParameterizedTest
  @MethodSource("formats")
  void aBackupIsRestoredWithEveryVersion(int format) throws IOException {
    var _ = unpack(format);
    try (var confirmed = new RocksStores(Fixtures.SMALL.inFormat(Release.DISK_FORMATS.newest()));
        Store store = confirmed.open(node.resolve("restored"))) {
      Backup.restore(node.resolve("backup.zip"), store);
      assertWholeAndWritable(store);
    }
  }

  @ParameterizedTest
  @MethodSource("formats")
  void theDirectoryTheOwnersTheTokensAndTheDisclosuresAreRead(int format) throws IOException {
    var _ = unpack(format);
    Register register =
        SignedDirectory.verify(
                Files.readString(node.resolve("directory.txt")),
                Pem.certificate(Files.readString(node.resolve("ca.pem"))))
            .register();
    assertThat(KnownOwners.hasChecked(node, register.placement("acme"))).isTrue();

    TokenFile.of(node.resolve("data"), "acme").add(Token.mint("eli", Role.AUDITOR, null).token());
    assertThat(node.resolve("data/tokens/acme.json")).content().contains("\"dana\"", "\"eli\"");

    try (var log =
        new DisclosureLog(
            node.resolve("data/disclosures"),
            node.resolve("run"),
            1 << 20,
            InstantSource.system(),
            new SimpleMeterRegistry())) {
      assertThat(log.read(register.peer("acme").orElseThrow(), Long.MAX_VALUE, 10).lines())
          .anyMatch(
              line ->
                  line instanceof Disclosed.Entry entry
                      && entry.origin().equals("forge")
                      && entry.relation().equals("heavy"));
    }
  }

  /** Such a store is trusted as it is, so its entries must go on meaning what they meant. */
  @Test
  void theSpellingsOfFormatFiveLeadToTheirLots() throws IOException {
    try (Store store = stores.open(unpack(5))) {
      var byLot = indexes(latest(store), "shipment").getFirst().folding(1);
      assertThat(
              Fixtures.rowsOf(
                  latest(store).readFolded(byLot, Value.of("DOOR"), Value.of("GUSS 1")), byLot))
          .hasToString("[[DOOR, Guß 1, Air, 2027-01-04]]");
    }
  }

  @Test
  void aConversionThatWasCutShortBeforeItsLastStepIsFinished() throws IOException {
    Path copy = unpack(1);
    stores.open(copy).close();
    Files.writeString(copy.resolve("FORMAT"), StoreFolder.formatLine(1));
    try (Store store = stores.open(copy)) {
      assertWholeAndWritable(store);
    }
  }

  @Test
  void aStoreOfFormatOneIsLeftAloneWhileItsCommitLogHoldsWrites() throws IOException {
    Path copy = unpack(1);
    Files.writeString(Files.createDirectory(node.resolve("data/commits")).resolve("1"), "a write");
    assertThatThrownBy(() -> stores.open(copy)).hasMessageContaining("stop it cleanly");
    assertThat(copy.resolve("FORMAT")).hasContent(StoreFolder.formatLine(1));
  }

  private static void assertWholeAndWritable(Store store) {
    assertThat(IntStream.rangeClosed(1, 4).map(version -> read(at(store, version), "item").size()))
        .containsExactly(0, 3, 403, 402);
    assertThat(read(at(store, 3), "item", "a")).hasToString("[[a, short, 1, 0.5, 2027-01-04]]");
    assertThat(read(latest(store), "item", "L".repeat(300))).hasSize(1);
    Value[] longNote = row("n".repeat(280) + 7);
    List<List<Value>> byNote =
        read(latest(store), indexes(latest(store), "item").getLast(), longNote);
    assertThat(byNote).hasSize(1);

    write(
        store,
        remove("item", read(latest(store), "item", "many").getFirst().toArray(Value[]::new)));
    assertThat(read(latest(store), "item", "many")).hasSize(399);
  }

  /** Returns the folder of acme's copy. */
  private Path unpack(int format) throws IOException {
    Path fixture =
        Path.of("src/test/resources/org/peerlog/datalog/release/disk-" + format + ".zip");
    try (var zip = new ZipInputStream(Files.newInputStream(fixture))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = node.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip, file);
      }
    }
    return node.resolve("data/peers/acme");
  }
}
