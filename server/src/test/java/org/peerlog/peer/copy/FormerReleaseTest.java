package org.peerlog.peer.copy;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.copy.Rack.add;
import static org.peerlog.peer.copy.Rack.await;
import static org.peerlog.peer.copy.Rack.facts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.SignedDirectory;

/**
 * The files are from release 0.1.0 (8997f7a2): a directory, three nodes' records and stores, and a
 * backup of each peer. The replica of acme has moved from node 1 to node 2. The peer bolt has
 * always been on nodes 1 and 0. Each has the facts 0, 1 and 2, at version 4.
 */
class FormerReleaseTest {
  private final Path folder;
  private final Directory directory;
  private final Peer acme;
  private final Peer bolt;
  private final Rack rack;

  FormerReleaseTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    try (var zip = new ZipInputStream(getClass().getResourceAsStream("release-0.1.0.zip"))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = folder.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip, file);
      }
    }
    directory =
        SignedDirectory.verify(
                Files.readString(folder.resolve("directory.txt")),
                Pem.certificate(Files.readString(folder.resolve("ca.pem"))))
            .directory();
    acme = requireNonNull(directory.peer(Value.of("acme")));
    bolt = requireNonNull(directory.peer(Value.of("bolt")));
    rack = new Rack(directory);
  }

  @AfterEach
  void stop() {
    rack.close();
  }

  @Test
  void everyFolderOpensWholeAndTakesWritesWithNoSignature() {
    List.of(0, 1, 2).forEach(node -> rack.start(node, folder.resolve("n" + node)));
    assertWholeAndWritable(acme);
    assertWholeAndWritable(bolt);
  }

  @Test
  void aMovedPeersFolderFillsAnEmptiedPartnerWhileTheFormerNodeIsOff() {
    rack.start(0, folder.resolve("emptied"));
    rack.start(2, folder.resolve("n2"));
    assertWholeAndWritable(acme);
  }

  @Test
  void aBackupOfAPeerThatHasNeverMovedServesWithNoSignature() throws IOException {
    rack.start(0, restore("bolt"));
    rack.start(1, folder.resolve("emptied"));

    assertThat(writeToWhole(bolt)).isGreaterThan(System.currentTimeMillis());
  }

  @Test
  void aBackupOfAPeerThatHasMovedServesOnceTheOwnerSignsThePrintedCommand() throws IOException {
    rack.start(0, restore("acme"));
    rack.start(2, folder.resolve("emptied"));
    Copy replica = rack.copy(2, acme);
    await(() -> replica.status().serving() || replica.status().reason().contains("owner place"));
    String reason = replica.status().reason();
    assertThat(reason).contains("acme --primary n0.pem --replica n2.pem --former-is-off");

    signToGoOnFrom(Rack.placeAskedFor(replica));
    // No node knows how many writes followed the backup.
    assertThat(writeToWhole(acme)).isGreaterThan(System.currentTimeMillis());
  }

  /** A restored owner's folder lists no former copy, and the history begins with its placement. */
  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {1, 2})
  void aFolderThatWasBeingMovedBackToAtTheUpgradeIsNotServedBesideAnEmptiedCopy(int node)
      throws IOException {
    Files.delete(folder.resolve("home0/copies/acme"));
    var back = new Peer(acme.id(), acme.name(), 0, node);
    long now = directory.moves(acme).placedAtMillis() + 1;
    var only = new Roster(7, now, List.of(directory.keyOf(0), directory.keyOf(node)), false, null);
    publish(back, new Moves(now, 0, List.of()).withHistory(List.of(only)));
    rack.start(0, folder.resolve("emptied"));
    rack.start(node, folder.resolve("n" + node));
    Copy primary = rack.copy(0, back);
    await(() -> primary.status().serving() || primary.status().reason().contains("--go-on-from"));
    assertThat(primary.status().serving()).isFalse();
  }

  private Path restore(String peer) throws IOException {
    Path data = folder.resolve("restored");
    try (Store store = rack.stores.open(Copies.folderOf(data, peer))) {
      Backup.restore(folder.resolve(peer + ".zip"), store);
    }
    return data;
  }

  private void signToGoOnFrom(LogPlace place) {
    Moves last = directory.moves(acme);
    long now = last.placedAtMillis() + 1;
    var history = new ArrayList<>(last.history());
    history.add(new Roster(7, now, last.present().keys(), true, place));
    publish(acme, new Moves(now, now, last.formerCopies()).withHistory(history));
  }

  private void publish(Peer peer, Moves moves) {
    rack.publish(
        new Directory(
            directory.serial() + 1,
            directory.nodes(),
            List.of(peer),
            directory.nodes().stream()
                .map(NodeAddress::id)
                .collect(toMap(id -> id, directory::keyOf)),
            Map.of(peer.id(), moves)));
  }

  private void assertWholeAndWritable(Peer peer) {
    assertThat(writeToWhole(peer)).isEqualTo(5);
  }

  private long writeToWhole(Peer peer) {
    for (int node : List.of(peer.primary(), peer.replica())) {
      await(() -> rack.copy(node, peer).status().paired());
      assertThat(facts(rack.copy(node, peer), new Pin.Latest())).containsExactly(0L, 1L, 2L);
      assertThat(facts(rack.copy(node, peer), new Pin.AsOf(2))).containsExactly(0L);
    }
    return rack.copy(peer.primary(), peer).write(add(3, 4)).join();
  }
}
