package org.peerlog.acceptance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.SocketFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.trust.Credentials;

/** Strangers on every port, and a member on every lane, send nonsense while audits go on. */
@Tag("long")
class GarbageIT {
  private static final SupplyRing RING = new SupplyRing(LocalCluster.peers(4));
  private static final int CONNECTIONS = 150;
  private static final int FRAMES = 500;

  // The kinds of frame on a link.
  private static final int HELLO = 0;

  private static final int OFFER = 4;
  private static final int ACCEPT = 5;
  private static final int PING = 6;
  private static final int PONG = 7;
  private static final int DATA = 9;

  private static final List<byte[]> OPENINGS =
      List.of(
          new byte[0],
          new byte[] {22, 3, 1, 0, 64, 1},
          "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII),
          "POST /v1/peers/p0/facts HTTP/1.1\r\nHost: x\r\n".getBytes(US_ASCII),
          "PUT /v1/peers/p1/rules HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"
              .getBytes(US_ASCII));

  @Test
  void nodesStayUpNothingSavedChangesAndGoodQueriesComplete(@TempDir Path scratch)
      throws Exception {
    try (var cluster = LocalCluster.start(scratch, RING.peers(), 4);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      RING.install(cluster);
      // Node 3 turns hostile: the test takes over its key. Its peers' other copies answer for it.
      cluster.node(3).kill();
      Credentials traitor = NodeFolder.open(cluster.node(3).folder()).credentials();
      List<LocalNode> honest = cluster.nodes().subList(0, 3);
      List<Object> before = saved(cluster, honest);

      var attacks = new ArrayList<Callable<Void>>();
      for (LocalNode node : honest) {
        NodeFolder target = NodeFolder.open(node.folder());
        attacks.add(() -> asStranger(target.httpPort()));
        attacks.add(() -> asStranger(target.linkPort()));
        List<String> lanes =
            target.id() == 1 ? List.of("QUERY") : List.of("QUERY", "REPLICATION", "ACCESS");
        lanes.forEach(lane -> attacks.add(() -> asMember(traitor, target.linkPort(), lane)));
      }
      try (var auditors = new Auditors(cluster, RING)) {
        auditors.awaitAnswers("before the garbage");
        for (Future<Void> attack : threads.invokeAll(attacks)) {
          attack.get();
        }
        auditors.awaitAnswers("after the garbage");
      }

      assertThat(saved(cluster, honest)).isEqualTo(before);
      for (LocalNode node : honest) {
        assertThat(node.isRunning()).isTrue();
        assertThat(node.log()).doesNotContain("\tat ");
      }
    }
  }

  private static List<Object> saved(LocalCluster cluster, List<LocalNode> nodes)
      throws IOException {
    var saved = new ArrayList<Object>();
    for (String peer : RING.peers()) {
      saved.add(cluster.owner(peer).status().version());
      saved.add(cluster.owner(peer).rules());
      saved.add(cluster.owner(peer).get("/tokens"));
    }
    for (LocalNode node : nodes) {
      saved.add(Files.readString(node.folder().resolve(NodeFolder.DIRECTORY)));
    }
    return saved;
  }

  /** Every third connection is left open until the end. */
  private static Void asStranger(int port) throws IOException {
    var random = new Random(port);
    var lingering = new ArrayList<Socket>();
    for (int i = 0; i < CONNECTIONS; i++) {
      var socket = new Socket(InetAddress.getLoopbackAddress(), port);
      lingering.add(socket);
      try {
        socket.getOutputStream().write(OPENINGS.get(i % OPENINGS.size()));
        socket.getOutputStream().write(noise(random, 1 << random.nextInt(16)));
      } catch (IOException _) {
        // The node has hung up, as it may.
      }
      if (i % 3 != 0) {
        socket.close();
      }
    }
    for (Socket socket : lingering) {
      socket.close();
    }
    return null;
  }

  /** Well-framed nonsense, which reaches the lane's own decoder, and then nonsense for framing. */
  private static Void asMember(Credentials member, int port, String lane) throws Exception {
    var random = new Random(lane.hashCode());
    try (Socket socket = tls(member).createSocket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(60_000);
      send(
          socket,
          HELLO,
          new ByteWriter(32)
              .putVarint(Release.CURRENT.wire().newest())
              .putString(lane)
              .putLong(1)
              .toArray());
      send(socket, OFFER, noise(random, 16));
      readUntil(socket, ACCEPT);
      for (int i = 0; i < FRAMES; i++) {
        byte[] payload = noise(random, random.nextInt(60));
        // Small numbers make plausible peers, kinds and lengths.
        for (int at = 0; at < payload.length && i % 2 == 0; at++) {
          payload[at] &= 7;
        }
        send(socket, DATA, payload);
      }
      send(socket, PING, new byte[0]);
      readUntil(socket, PONG);
      socket.getOutputStream().write(noise(random, 1000));
    }
    return null;
  }

  private static void send(Socket socket, int kind, byte[] payload) throws IOException {
    var frame = ByteBuffer.allocate(Integer.BYTES + payload.length);
    socket.getOutputStream().write(frame.putInt(kind << 28 | payload.length).put(payload).array());
  }

  private static void readUntil(Socket socket, int kind) throws IOException {
    int header;
    do {
      header = ByteBuffer.wrap(socket.getInputStream().readNBytes(Integer.BYTES)).getInt();
      socket.getInputStream().skipNBytes(header & 0x0FFF_FFFF);
    } while (header >>> 28 != kind);
  }

  private static byte[] noise(Random random, int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static SocketFactory tls(Credentials own) throws IOException, GeneralSecurityException {
    var store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry("authority", own.authorities().getFirst());
    store.setKeyEntry("own", own.key(), new char[0], new Certificate[] {own.certificate()});
    var keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    var context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context.getSocketFactory();
  }
}
