package org.peerlog.peer.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.release.VersionRange;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.membership.AuthorityFolder;
import org.peerlog.peer.mesh.Intruder.Identity;
import org.peerlog.peer.mesh.TestMesh.Lost;
import org.peerlog.peer.mesh.TestMesh.Running;
import org.peerlog.peer.mesh.handshake.Handshaker;
import org.peerlog.peer.mesh.handshake.Hello;
import org.peerlog.peer.mesh.socket.Frame;
import org.peerlog.peer.trust.Authority;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;

/** Who is turned away by node 0, which shares peers with nodes 1 and 3 but not with node 2. */
class RefusalTest {
  private static final Duration YEAR = Duration.ofDays(365);

  @TempDir Path folder;
  private TestMesh cluster;
  private Authority authority;
  private KeyPair keysOfNode2;
  private Identity node2;

  @BeforeEach
  void found() {
    cluster = new TestMesh(folder, 4);
    authority =
        new Authority(
            TextFiles.parse(cluster.authority().resolve("authority.key"), Pem::keys),
            AuthorityFolder.open(cluster.authority()).certificate());
    keysOfNode2 = TextFiles.parse(cluster.home(2).resolve(NodeFolder.KEY), Pem::keys);
    node2 = Identity.of(NodeFolder.open(cluster.home(2)));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest(name = "native {0}")
  @ValueSource(booleans = {true, false})
  void aMissingForeignOrExpiredCertificateIsRefused(boolean nativeTls) throws Exception {
    Running victim = cluster.start(0, TestMesh.nativeTls(nativeTls));
    Instant now = Instant.now();
    // It bears our authority's name, or the intruder's own TLS would not even show it.
    var forger = new Authority(Keys.generate(), authority.certificate());
    Identity foreign = issue(forger, keysOfNode2, now, "n2", "p1", "p2");
    Identity expired =
        issue(authority, keysOfNode2, now.minus(YEAR.multipliedBy(2)), "n2", "p1", "p2");

    assertThat(knock(victim, null, Lane.QUERY)).isEqualTo("hung up");
    assertThat(knock(victim, foreign, Lane.QUERY)).isEqualTo("hung up");
    assertThat(knock(victim, expired, Lane.QUERY)).isEqualTo("hung up");
    assertThat(victim.count("handshakes")).isZero();
    assertThat(knock(victim, issue(authority, keysOfNode2, now, "n2", "p1", "p2"), Lane.QUERY))
        .isEqualTo("accepted");
  }

  @Test
  void aCertificateMustAgreeWithTheDirectory() throws Exception {
    Running victim = cluster.start(0);
    Instant now = Instant.now();
    assertThat(knock(victim, issue(authority, keysOfNode2, now, "n1", "p0", "p1"), Lane.QUERY))
        .contains("node n1 has the key of node n2");
    assertThat(knock(victim, issue(authority, Keys.generate(), now, "n1", "p0", "p1"), Lane.QUERY))
        .contains("a key that is not in directory 1");
    assertThat(knock(victim, issue(authority, keysOfNode2, now, "n2", "p2"), Lane.QUERY))
        .contains("does not name the peer p1");
    assertThat(victim.events).isEmpty();
  }

  @Test
  void aMemberThatAnswersAtAnothersAddressIsSentNothing() throws Exception {
    Running sender = cluster.start(0);
    int portOfNode1 = NodeFolder.open(cluster.home(1)).linkPort();
    Running squatter = cluster.start(2, "links.port = " + portOfNode1);
    sender.send(1, (byte) 1);
    assertThat(sender.next()).isEqualTo(new Lost(1));
    assertThat(squatter.events).isEmpty();
  }

  @Test
  void onlyAPartnerMayAskForReplication() throws Exception {
    Running victim = cluster.start(0);
    assertThat(knock(victim, node2, Lane.REPLICATION)).contains("n2 and n0 share no peer");
    Identity partner = Identity.of(NodeFolder.open(cluster.home(1)));
    assertThat(knock(victim, partner, Lane.REPLICATION)).isEqualTo("accepted");
  }

  @Test
  void andANodeThatOurOwnRecordsSayMayStillHoldAPeer() throws Exception {
    Running victim = cluster.start(0);
    victim.folder.setHandovers(node -> node == 2);
    assertThat(knock(victim, node2, Lane.REPLICATION)).isEqualTo("accepted");
  }

  @Test
  void aFormerPrimaryThatAPlacementInTheFirstFormatNamesMayHandOverItsTokens() throws Exception {
    var admin = AuthorityFolder.open(cluster.authority());
    Register register = admin.directory().register();
    Placement was = register.placement("p0");
    Placement named =
        Placement.sign(
            TextFiles.parse(folder.resolve("owners/p0/owner.key"), Pem::keys),
            "p0",
            Instant.ofEpochMilli(was.signedAtMillis() + 1),
            was.primary(),
            was.replica(),
            Keys.fingerprint(keysOfNode2.getPublic()));
    admin.place(named, false);
    Running victim = cluster.start(0);
    assertThat(knock(victim, node2, Lane.ACCESS)).contains("share no peer");
    victim.folder.offer(admin.directory().text());
    assertThat(knock(victim, node2, Lane.ACCESS)).isEqualTo("accepted");
  }

  @Test
  void aRemovedMemberCannotComeBackWithAnOlderOrTamperedDirectory() throws Exception {
    var admin = AuthorityFolder.open(cluster.authority());
    String old = admin.directory().text();
    admin.removePeer("p1");
    admin.removePeer("p2");
    Running victim = cluster.start(0);
    victim.folder.offer(admin.directory().text());

    assertThat(knock(victim, node2, Lane.QUERY)).contains("not in directory 3");
    assertThat(showDirectory(victim, old)).contains("older than was claimed");
    assertThat(showDirectory(victim, old.replace("serial 1", "serial 9")))
        .contains("changed after signing");
    assertThat(Files.readString(cluster.home(0).resolve(NodeFolder.DIRECTORY)))
        .isEqualTo(admin.directory().text());
  }

  @Test
  void anotherWireVersionIsToldWhy() throws Exception {
    Running victim = cluster.start(0);
    var future = new Hello(Lane.QUERY, 1, new Release("9.0.0", new VersionRange(99, 99)));
    try (var intruder = new Intruder(victim.folder, node2)) {
      assertThat(intruder.tryWith(future.frame()))
          .contains("wire version 99", "node n0 must be upgraded");
    }
  }

  @Test
  void aMalformedFrameEndsOnlyItsOwnConnection() throws Exception {
    Running victim = cluster.start(0);
    Running bystander = cluster.start(1);
    bystander.send(0, (byte) 1);
    assertThat(victim.nextFrame()).containsExactly(1);
    int oversized = Frame.Kind.DATA.code << Frame.LENGTH_BITS | (Lane.QUERY.mostFrameBytes() + 1);
    int unknownKind = 15 << Frame.LENGTH_BITS;
    int emptySerial = Frame.Kind.SERIAL.code << Frame.LENGTH_BITS;
    for (int header : new int[] {oversized, unknownKind, emptySerial, Frame.ACCEPT.header()}) {
      try (var intruder = new Intruder(victim.folder, node2)) {
        assertThat(intruder.tryToLink(Lane.QUERY, 1)).isEqualTo("accepted");
        intruder.send(header, new byte[0]);
        TestMesh.Event event = victim.next();
        assertThat(event instanceof TestMesh.Restored ? victim.next() : event)
            .isEqualTo(new Lost(2));
      }
    }
    bystander.send(0, (byte) 2);
    assertThat(victim.nextFrame()).containsExactly(2);
    assertThat(bystander.events).isEmpty();
  }

  /** The first connection stands for one that fell silent just before its ACCEPT arrived. */
  @Test
  void aLostAcceptDoesNotLockTheLinkOut() throws Exception {
    Running chooser = cluster.start(0);
    var identity = Intruder.Identity.of(NodeFolder.open(cluster.home(1)));
    Frame hello = new Hello(Lane.QUERY, chooser.folder.get().serial()).frame();
    Frame offer = new Offer(7, 0).frame();
    try (var silent = new Intruder(chooser.folder, identity);
        var again = new Intruder(chooser.folder, identity)) {
      silent.send(hello);
      silent.send(offer);
      assertThat(List.of(silent.read().kind(), silent.read().kind()))
          .containsExactly(Frame.Kind.HELLO, Frame.Kind.ACCEPT);
      again.send(hello);
      again.send(offer);
      // A ping that has no answer ends the connection, and the next offer is then taken.
      TestMesh.await("a ping", () -> chooser.count("pings") > 0);
    }
  }

  @Test
  void aFloodOfIdleConnectionsKeepsNoMemberOut() throws Exception {
    Running victim = cluster.start(0);
    var flood = new ArrayList<Socket>();
    try {
      for (int i = 0; i < Handshaker.MAX_VISITORS + 50; i++) {
        flood.add(new Socket(InetAddress.getLoopbackAddress(), victim.folder.linkPort()));
      }
      TestMesh.await("the oldest to be dropped", () -> victim.count("refusals") >= 50);
      cluster.start(1).send(0, (byte) 1);
      assertThat(victim.nextFrame()).containsExactly(1);
    } finally {
      for (Socket socket : flood) {
        socket.close();
      }
    }
  }

  @Test
  void aHandshakeThatDripsIsEnded() throws Exception {
    Running victim = cluster.start(0, "links.patience = 30ms");
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), victim.folder.linkPort())) {
      socket.getOutputStream().write(new byte[] {22, 3, 1, 0x3f, 0}); // A record of 16,128 bytes.
      TestMesh.await("the node to hang up", () -> !drip(socket));
    }
  }

  private static boolean drip(Socket socket) {
    try {
      socket.getOutputStream().write(1);
      return true;
    } catch (IOException hungUp) {
      return false;
    }
  }

  private String showDirectory(Running victim, String text) throws Exception {
    try (var intruder = new Intruder(victim.folder, node2)) {
      return intruder.tryToLink(Lane.QUERY, 9, Frame.directory(text));
    }
  }

  private static String knock(Running victim, @Nullable Identity identity, Lane lane)
      throws Exception {
    try (var intruder = new Intruder(victim.folder, identity)) {
      return intruder.tryToLink(lane, 1);
    }
  }

  private static Identity issue(
      Authority by, KeyPair keys, Instant when, String node, String... peers) {
    var request =
        new JoinRequest(
            Claims.of(node, List.of(peers)), new Endpoint("127.0.0.1", 1, 2), keys.getPublic());
    return new Identity(keys.getPrivate(), by.issue(request, when, YEAR));
  }
}
