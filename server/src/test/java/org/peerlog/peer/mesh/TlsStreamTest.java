package org.peerlog.peer.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.mesh.TestMesh.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntBinaryOperator;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.transport.Links;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.mesh.Intruder.Identity;
import org.peerlog.peer.mesh.TestMesh.Lost;
import org.peerlog.peer.mesh.TestMesh.Running;
import org.peerlog.peer.mesh.socket.Frame;

/** What happens beneath the frames: TLS records that are cut up, damaged, or not TLS at all. */
class TlsStreamTest {
  private TestMesh cluster;
  private Identity member;

  @BeforeEach
  void makeNodes(@TempDir Path folder) {
    cluster = new TestMesh(folder, 2);
    member = Identity.of(NodeFolder.open(cluster.home(1)));
  }

  @AfterEach
  void closeNodes() {
    cluster.close();
  }

  @ParameterizedTest(name = "native {0}")
  @ValueSource(booleans = {true, false})
  void recordsMayComeAByteAtATime(boolean isNative) throws Exception {
    Running node = cluster.start(0, TestMesh.nativeTls(isNative));
    var payload = new byte[40_000];
    new Random(1).nextBytes(payload);
    try (var path = tamper(node, (_, value) -> value);
        var sender = new Intruder(node.folder, member, path.getLocalPort())) {
      assertThat(sender.tryToLink(Lane.QUERY, 1)).isEqualTo("accepted");
      sender.send(new Frame(Frame.Kind.DATA, payload));
      assertThat(node.nextFrame()).isEqualTo(payload);
    }
  }

  @ParameterizedTest(name = "native {0}")
  @ValueSource(booleans = {true, false})
  void aDamagedRecordLosesTheLinkAndDeliversNothing(boolean isNative) throws Exception {
    Running node = cluster.start(0, TestMesh.nativeTls(isNative));
    try (var path = tamper(node, (offset, value) -> offset == 8000 ? value ^ 1 : value);
        var sender = new Intruder(node.folder, member, path.getLocalPort())) {
      assertThat(sender.tryToLink(Lane.QUERY, 1)).isEqualTo("accepted");
      sender.send(new Frame(Frame.Kind.DATA, new byte[10_000]));
      assertThat(node.next()).isEqualTo(new Lost(1));
    }
  }

  @ParameterizedTest(name = "native {0}")
  @ValueSource(booleans = {true, false})
  void recordsOfAnyKindAndLengthFromAStrangerEndOnlyTheirOwnConnection(boolean isNative)
      throws Exception {
    Running node = cluster.start(0, TestMesh.nativeTls(isNative), "links.patience = 100s");
    var random = new Random(2);
    for (int kind = 19; kind <= 25; kind++) {
      for (int length : new int[] {0, 1, 2, 500, 16_384, 17_000, 20_475, 20_476, 33_000, 65_535}) {
        var record = new byte[5 + length];
        random.nextBytes(record);
        byte[] header = {(byte) kind, 3, 3, (byte) (length >> 8), (byte) length};
        System.arraycopy(header, 0, record, 0, header.length);
        try (var stranger = new Socket(InetAddress.getLoopbackAddress(), node.folder.linkPort())) {
          stranger.setSoTimeout(60_000);
          stranger.getOutputStream().write(record);
          stranger.shutdownOutput();
          assertThat(stranger.getInputStream().readAllBytes()).as("an alert").hasSizeLessThan(32);
        } catch (SocketException reset) {
          // It hung up before it had read everything.
        }
      }
    }
    cluster.start(1).send(0, (byte) 7);
    assertThat(node.nextFrame()).containsExactly(7);
  }

  @ParameterizedTest(name = "native {0}")
  @ValueSource(booleans = {true, false})
  void aFailedHandshakeEndsWithAnAlertThatSaysWhy(boolean isNative) throws Exception {
    Running node = cluster.start(0, TestMesh.nativeTls(isNative));
    try (var stranger = new Intruder(node.folder, null)) {
      assertThatThrownBy(stranger::read)
          .isInstanceOf(SSLException.class)
          .hasMessageContaining("certificate");
    }
    await("the refusal to be counted", () -> node.count("refusals") == 1);
  }

  @ParameterizedTest(name = "native {0}")
  @ValueSource(booleans = {true, false})
  void aLinkOutlivesChangesOfItsTlsKeys(boolean isNative) throws Exception {
    Running node = cluster.start(0, TestMesh.nativeTls(isNative));
    try (var other = new Intruder(node.folder, member)) {
      assertThat(other.tryToLink(Lane.QUERY, 1)).isEqualTo("accepted");
      assertThat(other.read().kind()).isEqualTo(Frame.Kind.SEAL_KEY);
      for (int round = 0; round < 3; round++) {
        other.updateKeys();
        other.send(Frame.PING);
        assertThat(other.read().kind()).isEqualTo(Frame.Kind.PONG);
      }
    }
  }

  @Test
  void anErrorInTheListenerLosesTheLinkAndNotJustTheFramesBehindIt() throws Exception {
    Running node = cluster.start(0);
    var isLost = new AtomicBoolean();
    node.mesh.listen(
        Lane.QUERY,
        new Links.Listener() {
          @Override
          public void received(int from, byte[] frame) {
            throw new StackOverflowError();
          }

          @Override
          public void lost(int from) {
            isLost.set(true);
          }

          @Override
          public void restored(int from) {}
        });
    Running sender = cluster.start(1);
    sender.send(0, (byte) 1);
    assertThat(sender.next()).isEqualTo(new Lost(0));
    await("the receiver to hear of it too", isLost::get);
  }

  /**
   * A port that passes one connection's bytes to the node singly, as changed by offset and value.
   */
  private static ServerSocket tamper(Running node, IntBinaryOperator change) throws IOException {
    var port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(
        () -> {
          try (Socket outside = port.accept();
              var inside = new Socket(InetAddress.getLoopbackAddress(), node.folder.linkPort())) {
            inside.setTcpNoDelay(true);
            Thread.startVirtualThread(() -> copy(inside, outside, (_, value) -> value));
            copy(outside, inside, change);
          } catch (IOException closed) {
            // The test is over.
          }
        });
    return port;
  }

  private static void copy(Socket from, Socket to, IntBinaryOperator change) {
    try {
      for (int offset = 0, value; (value = from.getInputStream().read()) >= 0; offset++) {
        to.getOutputStream().write(change.applyAsInt(offset, value));
      }
    } catch (IOException closed) {
      // One side has gone.
    }
  }
}
