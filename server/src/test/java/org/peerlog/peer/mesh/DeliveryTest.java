package org.peerlog.peer.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.mesh.TestMesh.Lost;
import org.peerlog.peer.mesh.TestMesh.Received;
import org.peerlog.peer.mesh.TestMesh.Restored;
import org.peerlog.peer.mesh.TestMesh.Running;

/** A frame arrives once and in order, or its sender hears that the link was lost. */
class DeliveryTest {
  @TempDir Path folder;

  @ParameterizedTest(name = "native {0} to native {1}")
  @CsvSource({"true, true", "true, false", "false, true"})
  void framesOfEverySizeArriveWholeAndInOrder(boolean from, boolean to) throws Exception {
    try (var cluster = new TestMesh(folder, 2)) {
      Running a = cluster.start(0, TestMesh.nativeTls(from));
      Running b = cluster.start(1, TestMesh.nativeTls(to));
      var random = new Random(1);
      var sent = new ArrayList<byte[]>();
      int largest = from && to ? Lane.QUERY.mostFrameBytes() : 1 << 20;
      for (int size : new int[] {0, 1, 65_531, 0, 65_532, 65_533, largest, 3, 16_384}) {
        var frame = new byte[size];
        random.nextBytes(frame);
        sent.add(frame);
        a.links().send(1, frame.clone());
      }
      a.links().flush();
      for (byte[] frame : sent) {
        assertThat(ByteBuffer.wrap(b.nextFrame())).isEqualTo(ByteBuffer.wrap(frame));
      }
      b.send(0, (byte) 7);
      assertThat(a.nextFrame()).containsExactly(7);
      assertThat(a.count("handshakes")).as("one connection serves both ways").isOne();
    }
  }

  @Test
  void nodesThatAllDialAtOnceLoseNothingAndReportNothing() throws Exception {
    int size = 8;
    int frames = 50;
    try (var cluster = new TestMesh(folder, size)) {
      var nodes = new ArrayList<Running>();
      for (int node = 0; node < size; node++) {
        nodes.add(cluster.start(node));
      }
      for (byte frame = 0; frame < frames; frame++) {
        for (int from = 0; from < size; from++) {
          for (int to = 0; to < size; to++) {
            nodes.get(from).send(to, frame);
          }
        }
      }
      for (Running node : nodes) {
        var expected = new byte[size];
        for (int i = 0; i < size * frames; i++) {
          TestMesh.Event event = node.next();
          assertThat(event).isInstanceOf(Received.class);
          var received = (Received) event;
          assertThat(received.frame()).containsExactly(expected[received.node()]++);
        }
      }
      assertThat(nodes).allSatisfy(node -> assertThat(node.count("losses")).isZero());
    }
  }

  @Test
  void aNodeThatStopsIsLostUnaskedAndRestoredWhenItReturns() throws Exception {
    try (var cluster = new TestMesh(folder, 2)) {
      List<Running> nodes = new ArrayList<>(List.of(cluster.start(0), cluster.start(1)));
      for (int victim : new int[] {0, 1}) {
        Running survivor = nodes.get(1 - victim);
        survivor.send(victim, (byte) 1);
        assertThat(nodes.get(victim).nextFrame()).containsExactly(1);
        nodes.get(victim).mesh.close();
        assertThat(survivor.next()).isEqualTo(new Lost(victim));
        nodes.set(victim, cluster.start(victim));
        assertThat(survivor.next()).isEqualTo(new Restored(victim));
      }
    }
  }

  @Test
  void eachFrameForANodeThatIsDownIsFollowedByLost() throws Exception {
    try (var cluster = new TestMesh(folder, 2)) {
      Running a = cluster.start(0);
      for (byte frame = 0; frame < 2; frame++) {
        a.send(1, frame);
        assertThat(a.next()).isEqualTo(new Lost(1));
      }
      Running b = cluster.start(1);
      assertThat(a.next()).isEqualTo(new Restored(1));
      a.send(1, (byte) 9);
      assertThat(b.nextFrame()).as("nothing is resent").containsExactly(9);
    }
  }

  @Test
  void aNumberThatIsNoNodeIsLost() throws Exception {
    try (var cluster = new TestMesh(folder, 2)) {
      Running a = cluster.start(0);
      for (int node : new int[] {5, -1, Integer.MAX_VALUE}) {
        a.send(node, (byte) 1);
        assertThat(a.next()).isEqualTo(new Lost(node));
      }
    }
  }

  @Test
  void predialledLinksComeUpInSilenceWhateverOrderNodesStartIn() {
    try (var cluster = new TestMesh(folder, 4)) {
      var nodes = new ArrayList<Running>();
      for (int node : new int[] {2, 0, 3, 1}) {
        nodes.add(cluster.start(node, TestMesh.predialling(true)));
      }
      for (Running node : nodes) {
        TestMesh.await("three links", () -> node.count("up") == 3);
        TestMesh.await("each link's key", () -> node.count("writes") >= 3);
      }
      for (Running node : nodes) {
        assertThat(node.events).isEmpty();
        assertThat(node.count("writes")).as("only each link's key").isEqualTo(3);
        assertThat(node.count("pings")).isZero();
      }
    }
  }

  @Test
  void aFirstDialThatFailsIsRepeatedThoughNobodyNeedsTheLink() throws IOException {
    try (var cluster = new TestMesh(folder, 2)) {
      int port = NodeFolder.open(cluster.home(1)).linkPort();
      Running dialler;
      try (var impostor = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        dialler = cluster.start(0, TestMesh.predialling(true));
        impostor.accept().close();
      }
      cluster.start(1, TestMesh.predialling(false));
      TestMesh.await("the link", () -> dialler.count("up") == 1);
      assertThat(dialler.events).isEmpty();
    }
  }

  @Test
  void aListenerThatFailsMakesTheSenderHearOfIt() throws Exception {
    try (var cluster = new TestMesh(folder, 2)) {
      Running a = cluster.start(0);
      cluster
          .start(1)
          .mesh
          .listen(
              Lane.QUERY,
              new Links.Listener() {
                @Override
                public void received(int node, byte[] frame) {
                  throw new MalformedException("not a message");
                }

                @Override
                public void lost(int node) {}

                @Override
                public void restored(int node) {}
              });
      a.send(1, (byte) 1);
      assertThat(a.next()).isEqualTo(new Lost(1));
      assertThat(a.next()).isEqualTo(new Restored(1));
    }
  }

  @Test
  void aPortInUseIsExplained() {
    try (var cluster = new TestMesh(folder, 2)) {
      int port = cluster.start(0).folder.linkPort();
      assertThatThrownBy(() -> cluster.start(0))
          .isInstanceOf(ConfigException.class)
          .hasMessageContainingAll("port " + port, "links.port");
    }
  }
}
