package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.WitnessFrame;
import org.peerlog.datalog.engine.wire.WitnessFrame.Note;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.transport.PerfectLinks;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Value;

/** Acme is on nodes 0 and 1. Node 2 reads it, and so is its witness. Node 3 is a stranger. */
class WitnessesTest {
  private static final Peer ACME = new Peer(1, Value.of("acme"), 0, 1);
  private static final int WITNESS = 2;
  private static final Directory DIRECTORY =
      new Directory(
          1,
          IntStream.range(0, 4).mapToObj(n -> new NodeAddress(n, "n" + n, "host", n, "")).toList(),
          List.of(ACME));

  private record Sent(int from, int to, WitnessFrame frame) {}

  private final Path folder;
  private final Rack rack = new Rack(ACME);
  private final List<Witnesses> nodes = new ArrayList<>();
  private final Queue<Sent> onTheWay = new ConcurrentLinkedQueue<>();
  private volatile int witnessWire = WitnessFrame.FIRST_WITH_CARRIED_NOTES;

  WitnessesTest(@TempDir Path folder) {
    this.folder = folder;
    for (int node = 0; node <= WITNESS; node++) {
      rack.start(node, folder.resolve("n" + node));
    }
    rack.awaitPaired();
    var _ = rack.copy(0, ACME).write(Rack.RULES).join();
    for (int node = 0; node <= WITNESS; node++) {
      nodes.add(open(node));
    }
    for (int node = 0; node < WITNESS; node++) {
      nodes.get(node).start();
      nodes.get(WITNESS).restored(node);
    }
    var _ = deliver();
  }

  private static SecretKeySpec secretOf(int node) {
    return new SecretKeySpec(new byte[] {(byte) node}, "HmacSHA256");
  }

  private Witnesses open(int node) {
    var self =
        new Copies.Identity(
            node, () -> secretOf(node), _ -> List.of(), () -> "", folder.resolve("w" + node));
    var links =
        new PerfectLinks() {
          @Override
          public void send(int to, byte[] frame) {
            onTheWay.add(new Sent(node, to, Objects.requireNonNull(WitnessFrame.decode(frame))));
          }

          @Override
          public int wireVersion(int other) {
            return other == WITNESS ? witnessWire : WitnessFrame.FIRST_WITH_CARRIED_NOTES;
          }
        };
    Links.Listener engine = rack.node(node); // It only hears that links come and go.
    return new Witnesses(self, rack.node(node), () -> DIRECTORY, links, engine);
  }

  @AfterEach
  void stop() {
    nodes.forEach(Witnesses::close);
    rack.close();
  }

  /** Gives all but the frames that each new connection has. */
  private List<Sent> deliver() {
    List<Sent> all = new ArrayList<>();
    while (onTheWay.poll() instanceof Sent sent) {
      if (sent.to <= WITNESS) {
        nodes.get(sent.to).received(sent.from, sent.frame.encode());
      }
      if (!(sent.frame instanceof WitnessFrame.Return)) {
        all.add(sent);
      }
    }
    return all;
  }

  private long writeAndReadAt(int node) {
    long version = rack.copy(0, ACME).write(Rack.add(0, 1)).join();
    rack.node(node).noteRead(ACME, version, WITNESS);
    return version;
  }

  /** The versions of the notes under that node's seal, as a restarted witness returns them. */
  private List<Long> returnedTo(int node) {
    nodes.get(WITNESS).close();
    nodes.set(WITNESS, open(WITNESS));
    nodes.get(node).lost(WITNESS);
    nodes.get(WITNESS).restored(node);
    var mac = new PositionMac(secretOf(node), ACME.name());
    List<Long> versions =
        onTheWay.stream()
            .filter(sent -> sent.from == WITNESS)
            .flatMap(sent -> ((WitnessFrame.Return) sent.frame).notes().stream())
            .filter(
                note ->
                    note.mac() == mac.ofNote(note.version(), note.epoch(), note.placedAtMillis()))
            .map(Note::version)
            .toList();
    var _ = deliver();
    return versions;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReadOfANewVersionTakesOneFrameAndLeavesBothNotes(int read) {
    var _ = writeAndReadAt(read);
    var _ = deliver();
    long version = 0;
    for (int i = 0; i < 20; i++) {
      version = writeAndReadAt(read);
      rack.node(read).noteRead(ACME, version, WITNESS);
      assertThat(deliver()).singleElement().extracting(Sent::to).isEqualTo(WITNESS);
    }
    assertThat(returnedTo(1 - read)).contains(version);
    assertThat(returnedTo(read)).contains(version);
  }

  @Test
  void anOlderWitnessGetsEachNoteFromItsOwnCopy() {
    witnessWire = WitnessFrame.FIRST_WIRE_VERSION;
    for (int i = 0; i < 2; i++) {
      long version = writeAndReadAt(0);
      assertThat(deliver().stream().filter(sent -> sent.to == WITNESS))
          .allMatch(
              sent ->
                  sent.frame instanceof WitnessFrame.Deposit(Note it) && it.version() == version)
          .extracting(Sent::from)
          .containsExactly(0, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aForgedNoteNeitherStopsACopyNorHidesItsOwn(int forger) {
    long version = writeAndReadAt(0);
    var _ = deliver();
    long code = new PositionMac(secretOf(forger), ACME.name()).ofNote(version + 100, 1, 1);
    var forged = new Note(ACME.name(), version + 100, 1, 1, code);
    onTheWay.add(new Sent(forger, WITNESS, new WitnessFrame.DepositAll(Map.of(0, forged))));
    var _ = deliver();

    assertThat(returnedTo(0)).containsOnly(version);
    assertThat(writeAndReadAt(0)).isEqualTo(version + 1);
    var _ = deliver();
    assertThat(returnedTo(0)).contains(version + 1);
  }

  @Test
  void theNotesOfTheLastReleaseAreTakenOver() throws IOException {
    long code = new PositionMac(secretOf(0), ACME.name()).ofNote(1, 5, 6);
    byte[] old =
        new Note(ACME.name(), 1, 5, 6, code).writeTo(new ByteWriter(8).putVarint(0)).toArray();
    Path file =
        Files.write(Files.createDirectories(folder.resolve("w2/witnessed")).resolve("acme.0"), old);
    nodes.get(WITNESS).close();
    open(WITNESS).close();

    assertThat(file).doesNotExist();
    assertThat(returnedTo(0)).containsExactly(1L);
  }
}
