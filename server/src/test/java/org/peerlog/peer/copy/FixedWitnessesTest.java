package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.WitnessFrame;
import org.peerlog.datalog.engine.wire.WitnessFrame.Note;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.transport.PerfectLinks;
import org.peerlog.datalog.value.Value;

/** Acme is on nodes 0 and 1, and nobody reads it. Nodes 2 to 5 hold nothing. */
class FixedWitnessesTest {
  private static final Peer ACME = new Peer(1, Value.of("acme"), 0, 1);
  private static final List<Integer> OWN = List.of(0, 1);
  private static final List<Integer> OTHERS = List.of(2, 3, 4, 5);
  private static final Directory DIRECTORY =
      new Directory(
          1,
          IntStream.range(0, 6).mapToObj(n -> new NodeAddress(n, "n" + n, "host", n, "")).toList(),
          List.of(ACME));

  private record Sent(int from, int to, byte[] frame) {}

  private final Path folder;
  private final Rack rack = new Rack(ACME);
  private final Map<Integer, Witnesses> nodes = new HashMap<>();
  private final Queue<Sent> onTheWay = new ConcurrentLinkedQueue<>();
  private final Set<Integer> away = new HashSet<>();
  private Path machines;
  private boolean hasOtherVolume;

  FixedWitnessesTest(@TempDir Path folder) {
    this.folder = folder;
    this.machines = folder.resolve("machines");
    for (int node : OTHERS) {
      rack.start(node, folder.resolve("others/n" + node));
      nodes.put(node, open(node, folder.resolve("others/home" + node)));
    }
  }

  @AfterEach
  void stop() {
    nodes.values().forEach(Witnesses::close);
    rack.close();
  }

  @Test
  void aWriteThatNobodyHasReadIsMissedWhenBothMachinesGoBack() throws IOException {
    long version = writeAfterASnapshot();
    goBack();
    assertStopsFor(version);
  }

  @Test
  void othersStandInForWitnessesThatAreAway() throws IOException {
    for (int node : OWN) {
      away.addAll(new FixedWitnesses(node).of(ACME, DIRECTORY).subList(0, 1));
    }
    away.addAll(new FixedWitnesses(0).of(ACME, DIRECTORY));
    long version = writeAfterASnapshot();
    away.clear();
    goBack();
    assertStopsFor(version);
  }

  @Test
  void aLateWitnessKeepsItsNoteForTheNextTimeThatTheMachinesGoBack() throws IOException {
    long version = writeAfterASnapshot();
    away.addAll(OTHERS);
    goBack();
    rack.awaitPaired();
    takeSnapshot("second snapshot");
    away.clear();
    // A copy's turn is kept busy, so that it hears of the notes only after they were returned.
    var turns = new CompletableFuture<Void>();
    OWN.forEach(node -> hosted(node).post(_ -> turns.join()));
    for (int node : OWN) {
      for (int other : OTHERS) {
        node(node).restored(other);
      }
    }
    var _ = announce();
    turns.complete(null);

    goBackTo("second snapshot");
    assertStopsFor(version);
  }

  @Test
  void aSecondVolumeWillDoWithNoOtherNode() throws IOException {
    hasOtherVolume = true;
    away.addAll(OTHERS);
    long version = writeAfterASnapshot();
    goBack();
    assertStopsFor(version);
  }

  @Test
  void anOrderToForgetOutlivesBothMachines() throws IOException {
    long removal = forgetAfterASnapshot();
    goBack();
    rack.awaitPaired();
    for (int node : OWN) {
      assertThat(rack.copy(node, ACME).open(new Pin.AsOf(removal - 1)))
          .isInstanceOf(Reading.VersionGone.class);
      assertThat(Rack.facts(rack.copy(node, ACME), new Pin.AsOf(removal))).containsExactly(0L, 1L);
    }
  }

  @Test
  void aWitnessCannotInventAnOrder() {
    startOwn();
    rack.awaitPaired();
    var _ = write(0);
    long version = rack.copy(0, ACME).write(Rack.add(1, 2)).join();
    long code = new PositionMac(secretOf(2), ACME.name()).ofOrder(version, 0);
    Note ownNote = Objects.requireNonNull(hosted(0).notes().own());
    var forged = List.of(new Note(ACME.name(), version, 0, 0, code), ownNote);
    node(0).received(2, new WitnessFrame.ReturnOrders(forged).encode());
    var _ = rack.copy(0, ACME).write(Rack.add(2, 3)).join();

    assertThat(hosted(0).notes().order().before()).isZero();
  }

  @Test
  void writesShareOneFrameToEachWitnessAndAQuietPeerSendsNone() {
    startOwn();
    rack.awaitPaired();
    var _ = write(0);
    var _ = rack.copy(0, ACME).write(Rack.add(1, 2)).join();
    assertThat(announce()).isEqualTo(OWN.size() * FixedWitnesses.FOR_EACH_COPY);
    assertThat(announce()).isZero();
  }

  private long writeAfterASnapshot() throws IOException {
    startOwn();
    rack.awaitPaired();
    var _ = write(0);
    takeSnapshot();
    long version = rack.copy(0, ACME).write(Rack.add(1, 2)).join();
    var _ = announce();
    return version;
  }

  private long forgetAfterASnapshot() throws IOException {
    startOwn();
    rack.awaitPaired();
    var _ = write(0);
    long version = rack.copy(0, ACME).write(Rack.add(1, 2)).join();
    takeSnapshot();
    var _ = rack.copy(0, ACME).forget(version).join();
    var _ = announce();
    return version;
  }

  private long write(long fact) {
    var _ = rack.copy(0, ACME).write(Rack.RULES).join();
    return rack.copy(0, ACME).write(Rack.add(fact, fact + 1)).join();
  }

  private void assertStopsFor(long version) {
    Rack.await(
        () ->
            !hosted(0).status().lostWrites().isEmpty()
                || (hosted(0).status().paired() && hasSeenItsNotes()));
    assertThat(hosted(0).status().lostWrites()).contains("had reached version " + version);
    assertThat(OWN).noneMatch(node -> hosted(node).status().serving());
  }

  private boolean hasSeenItsNotes() {
    return rack.copy(0, ACME).acknowledgedVersion().handle((_, failure) -> failure == null).join();
  }

  private void takeSnapshot() throws IOException {
    takeSnapshot("snapshot");
  }

  private void takeSnapshot(String name) throws IOException {
    stopOwn();
    try (var files = Files.walk(machines)) {
      for (Path file : files.toList()) {
        Files.copy(file, folder.resolve(name).resolve(machines.relativize(file)));
      }
    }
    startOwn();
    rack.awaitPaired();
  }

  private void goBack() {
    goBackTo("snapshot");
  }

  private void goBackTo(String name) {
    stopOwn();
    machines = folder.resolve(name);
    startOwn();
  }

  /** The copies meet only once the notes are back. */
  private void startOwn() {
    rack.cutOff.addAll(OWN);
    for (int node : OWN) {
      rack.start(node, machines.resolve("n" + node));
      nodes.put(node, open(node, machines.resolve("home" + node)));
      if (hasOtherVolume) {
        node(node).alsoKeepOwnNotesIn(folder.resolve("volume" + node));
      }
      for (int other : OTHERS) {
        node(other).lost(node);
        if (away.contains(other)) {
          node(node).lost(other);
        } else {
          node(other).restored(node);
        }
      }
      node(node).lost(1 - node);
      var _ = deliver();
    }
    rack.cutOff.clear();
    OWN.forEach(node -> rack.node(node).restored(1 - node));
  }

  private void stopOwn() {
    for (int node : OWN) {
      Objects.requireNonNull(nodes.remove(node)).close();
      rack.stop(node);
    }
  }

  /** Returns how many frames that took. */
  private int announce() {
    OWN.forEach(node -> node(node).announce());
    return deliver();
  }

  private int deliver() {
    int frames = 0;
    for (; onTheWay.poll() instanceof Sent sent; frames++) {
      if (!away.contains(sent.to)) {
        node(sent.to).received(sent.from, sent.frame);
      }
    }
    return frames;
  }

  private Witnesses open(int node, Path home) {
    var self = new Copies.Identity(node, () -> secretOf(node), _ -> List.of(), () -> "", home);
    var links =
        new PerfectLinks() {
          @Override
          public void send(int to, byte[] frame) {
            onTheWay.add(new Sent(node, to, frame));
          }
        };
    return new Witnesses(self, rack.node(node), () -> DIRECTORY, links, rack.node(node));
  }

  private static SecretKeySpec secretOf(int node) {
    return new SecretKeySpec(new byte[] {(byte) node}, "HmacSHA256");
  }

  private Witnesses node(int node) {
    return Objects.requireNonNull(nodes.get(node));
  }

  private HostedCopy hosted(int node) {
    return Objects.requireNonNull(rack.node(node).hosted(ACME.name()));
  }
}
