package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.store.entry.Change;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Value;

/** The primary's disk is one write behind, and its replica's host may have edited that write. */
class OldPrimaryTest {
  private static final Peer ACME = new Peer(1, Value.of("acme"), 0, 1);

  private final Path folder;
  private final Rack rack = new Rack(ACME);

  OldPrimaryTest(@TempDir Path folder) {
    this.folder = folder;
    start("n0", "n1");
  }

  @AfterEach
  void stop() {
    rack.close();
  }

  @Test
  void itCatchesUpFromTheLog() throws IOException {
    Map<String, List<Value[]>> two = Map.of("n", List.<Value[]>of(new Value[] {Value.of(2)}));
    writeAndStop(new Write.Facts(two, two, OptionalLong.empty()));

    start("old", "n1");
    assertThat(primary().status().version()).isEqualTo(3);
    assertThat(Rack.facts(primary(), new Pin.Latest())).containsExactly(0L, 1L, 2L);
    rack.stop(0);
    try (Store caughtUp = open("old")) {
      assertThat(caughtUp.readLog(3, 1)).as("a checkpoint brings no log").hasSize(1);
    }
  }

  /** By a lookup of each row in turn, only the first changes the facts. */
  @ParameterizedTest
  @ValueSource(strings = {"another fact", "added and removed", "another encoding"})
  void itTakesNoForgedEntry(String forgery) throws IOException {
    writeAndStop(Rack.add(0, 1));
    var nine = new ByteWriter(8).putValue(Value.of(9));
    // The tag of a number, in two bytes in place of one, and then 1.
    var longOne = new ByteWriter(8).putByte(0x80).putByte(0).putByte(2);
    List<FactRows> forged =
        switch (forgery) {
          case "another fact" -> List.of(rows(true, nine));
          case "added and removed" -> List.of(rows(true, nine), rows(false, nine));
          default -> List.of(rows(true, longOne));
        };
    try (Store real = open("n1");
        Store edited = open("forged")) {
      byte[] payload = new Change.Facts(forged).encode();
      edited.append(List.of(new Entry(3, real.epochAt(3), payload, real.lastMac())));
      edited.saveMetadata(real.metadata());
    }

    start("old", "forged");
    // The forger's store has put the encoding right, so its checkpoint is as written.
    assertThat(primary().status().serving()).isEqualTo(forgery.equals("another encoding"));
    rack.stop(0);
    try (Store old = open("old")) {
      assertThat(old.readLog(3, 1)).isEmpty();
    }
  }

  private static FactRows rows(boolean added, ByteWriter cells) {
    return FactRows.of("n", added, 1, cells);
  }

  /** The folders "old" and "forged" are copies from before this write. */
  private void writeAndStop(Write last) throws IOException {
    primary().write(Rack.RULES).join();
    primary().write(Rack.add(0, 2)).join();
    stopBoth();
    copy("n0", "old");
    copy("n1", "forged");
    start("n0", "n1");
    primary().write(last).join();
    stopBoth();
  }

  private void stopBoth() {
    rack.stop(0);
    rack.stop(1);
  }

  private void copy(String from, String to) throws IOException {
    Path source = folder.resolve(from);
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, folder.resolve(to).resolve(source.relativize(file)));
      }
    }
  }

  private Store open(String data) {
    return rack.stores.open(Copies.folderOf(folder.resolve(data), "acme"));
  }

  private void start(String primarysData, String replicasData) {
    rack.start(0, folder.resolve(primarysData));
    rack.start(1, folder.resolve(replicasData));
    Rack.await(
        () -> primary().status().paired() || primary().status().reason().contains("not those"));
  }

  private Copy primary() {
    return rack.copy(0, ACME);
  }
}
