package org.peerlog.peer.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.membership.Allowance;
import org.peerlog.peer.membership.AuthorityFolder;
import org.peerlog.peer.membership.MemberFolder;
import org.peerlog.peer.membership.OwnerFolder;
import org.peerlog.peer.mesh.TestMesh.Lost;
import org.peerlog.peer.mesh.TestMesh.Restored;
import org.peerlog.peer.mesh.TestMesh.Running;
import org.peerlog.peer.trust.Authority;
import org.peerlog.peer.trust.AuthorityChain;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Dismissal;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;

/** Nodes join, move, renew and leave while the others keep running. */
@Tag("long")
class ChangingMembersTest {
  @TempDir Path folder;
  private TestMesh cluster;
  private AuthorityFolder admin;
  private List<Running> nodes;

  @BeforeEach
  void start() throws InterruptedException {
    cluster = new TestMesh(folder, 3);
    admin = AuthorityFolder.open(cluster.authority());
    nodes = List.of(cluster.start(0), cluster.start(1), cluster.start(2));
    nodes.get(0).send(1, (byte) 1);
    assertThat(nodes.get(1).nextFrame()).containsExactly(1);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aNewcomerIntroducesItselfAndOnceRemovedIsShutOut() throws Exception {
    Path home = folder.resolve("newcomer");
    enrol(home, Claims.of("newcomer", List.of()), freeEndpoint(), false);
    Running newcomer = cluster.start(home);
    newcomer.send(0, (byte) 2);
    assertThat(nodes.get(0).nextFrame()).containsExactly(2);
    awaitDirectory(2);

    admin.removeNode("newcomer");
    nodes.get(2).folder.offer(admin.directory().text());
    assertThat(nodes.get(0).next()).isEqualTo(new Lost(3));
    awaitDirectory(3);
    TestMesh.await("its redial to be refused", () -> nodes.get(0).count("refusals") > 0);
    assertThat(nodes.get(0).events).isEmpty();
    assertThat(newcomer.folder.get().serial()).as("an outsider is told nothing").isEqualTo(2);
    assertThat(NodeFolder.open(cluster.home(1)).get().serial()).as("saved").isEqualTo(3);
  }

  @Test
  void aNodeMovesToAnotherMachineWithAnotherKey() throws Exception {
    Path home = folder.resolve("elsewhere");
    enrol(home, Claims.of("n1", List.of("p0", "p1")), freeEndpoint(), false);
    Running moved = cluster.start(home);
    assertThat(nodes.get(0).next()).as("the old machine").isEqualTo(new Lost(1));
    assertThat(nodes.get(0).next()).isEqualTo(new Restored(1));
    nodes.get(0).send(1, (byte) 2);
    assertThat(moved.nextFrame()).containsExactly(2);
  }

  @Test
  void aReplacedMachineStopsServingAndSaysSo() throws Exception {
    var departed = new CopyOnWriteArrayList<String>();
    nodes.get(0).folder.onDeparture((key, farewell) -> departed.add(key + " " + farewell.length));
    NodeFolder old = nodes.get(1).folder;
    old.setFarewell(_ -> new byte[100_000]);
    Path home = folder.resolve("elsewhere");
    enrol(home, Claims.of("n1", List.of("p0", "p1")), freeEndpoint(), false);
    nodes.get(0).folder.offer(admin.directory().text());

    TestMesh.await(
        "its word that it stopped", () -> departed.contains(old.get().keyOf(1) + " 100000"));
    assertThat(old.get().peers()).noneMatch(peer -> peer.livesOn(1));
    assertThat(old.get().serial()).as("an outsider is told nothing").isOne();
    assertThat(NodeFolder.open(cluster.home(1)).get().peers()).noneMatch(peer -> peer.livesOn(1));
  }

  @Test
  void aNewNodeOfAPeerThatHasComeBackCallsTheOneThatWasRemovedWithIt() {
    String removedKey = nodes.get(2).folder.get().keyOf(2);
    admin.removePeer("p1");
    admin.removePeer("p2");
    Path home = folder.resolve("newcomer");
    var member = new MemberFolder(home);
    member.request(Claims.of("newcomer", List.of("p2")), freeEndpoint(), false);
    var placements = List.of(sign("p2", requestOf(0), member.lastRequest()));
    admin.admit(List.of(member.lastRequest()), placements, Set.of(), Duration.ofDays(1));
    member.install(
        List.of(admin.certificateFile(), admin.directoryFile(), admin.issuedFile("newcomer")));
    var departed = new CopyOnWriteArrayList<String>();
    NodeFolder newcomer = cluster.start(home).folder;
    newcomer.onDeparture((key, _) -> departed.add(key));
    newcomer.setAwaitedKeys(removedKey::equals);

    TestMesh.await("its word that it stopped", () -> departed.contains(removedKey));
    assertThat(nodes.get(2).folder.get().serial()).as("an outsider is told nothing").isOne();
  }

  @Test
  void aNodeThatIsDismissedBeforeItHasInstalledItsNewKeyServesAgainAfterwards() throws Exception {
    var member = new MemberFolder(cluster.home(1));
    JoinRequest same = member.standing().orElseThrow();
    member.request(same.claims(), same.endpoint(), true);
    JoinRequest rekeyed = member.lastRequest();
    var placements = List.of(sign("p0", requestOf(0), rekeyed), sign("p1", rekeyed, requestOf(2)));
    admin.admit(List.of(rekeyed), placements, Set.of(Allowance.NEW_KEY), Duration.ofDays(1));
    nodes.get(0).folder.offer(admin.directory().text());
    TestMesh.await("its dismissal", nodes.get(1).folder::isDismissed);

    installLatest(1);
    awaitDirectory(2);
    TestMesh.await("its peers", () -> nodes.get(1).folder.get().peers().size() == 3);
    assertThat(nodes.get(1).folder.isDismissed()).isFalse();
    assertThat(NodeFolder.open(cluster.home(1)).isDismissed()).isFalse();
  }

  @Test
  void aNodeThatGetsANewKeyAndHearsOfARotationAtOnceGoesOnServing() {
    nodes.get(1).mesh.close();
    NodeFolder node = NodeFolder.open(cluster.home(1));
    admin.rotateKey();
    JoinRequest same = new MemberFolder(cluster.home(1)).standing().orElseThrow();
    enrol(cluster.home(1), same.claims(), same.endpoint(), true);
    node.refresh();
    assertThat(node.isDismissed()).isFalse();
    assertThat(node.get().peers()).hasSize(3);
  }

  @Test
  void aProcessServesNoPeerOnceItsNodeHasAnotherAddress() {
    nodes.get(1).mesh.close();
    NodeFolder old = NodeFolder.open(cluster.home(1));
    JoinRequest same = new MemberFolder(cluster.home(1)).standing().orElseThrow();
    enrol(cluster.home(1), same.claims(), new Endpoint("127.0.0.1", 7, 8), false);
    old.refresh();
    assertThat(old.agreedDirectory().peers()).noneMatch(peer -> peer.livesOn(1));
    assertThat(NodeFolder.open(cluster.home(1)).agreedDirectory().peers()).hasSize(3);
  }

  /** The peer may come back on other nodes, which would take that word and write without it. */
  @Test
  void aNodeThatGoesOnServingARemovedPeerDoesNotSayThatItHasStopped() {
    nodes.get(1).mesh.close();
    NodeFolder node = NodeFolder.open(cluster.home(1));
    var signer = List.of(Authority.create(Instant.now()));
    node.dismiss(Dismissal.sign(node.get().keyOf(1), 2, "p0", signer));
    assertThat(node.isDismissed()).isTrue();
    assertThat(node.get().peers()).anyMatch(peer -> peer.livesOn(1));
    assertThat(node.hasStoppedServing()).isFalse();
  }

  @Test
  void onlyTheAuthorityCanDismissANodeAndOnlyByItsOwnKey() {
    NodeFolder node = NodeFolder.open(cluster.home(1));
    var forger = List.of(Authority.create(Instant.now()));
    String forged = Dismissal.sign(node.get().keyOf(1), 9, Dismissal.NO_PEER, forger).line();
    assertThatThrownBy(() -> Dismissal.verify(forged, node.credentials().authorities()))
        .hasMessageContaining("not signed");
    node.dismiss(Dismissal.sign(node.get().keyOf(2), 9, Dismissal.NO_PEER, forger));
    node.dismiss(Dismissal.sign(node.get().keyOf(1), 1, Dismissal.NO_PEER, forger));
    assertThat(node.isDismissed()).isFalse();
  }

  @Test
  void aCertificateIsRenewedWithoutLosingALink() throws Exception {
    JoinRequest same = new MemberFolder(cluster.home(1)).standing().orElseThrow();
    enrol(cluster.home(1), same.claims(), same.endpoint(), false);
    TestMesh.await(
        "the running node to pick it up",
        () -> nodes.get(1).folder.credentials().certificate().equals(admin.issued("n1")));
    nodes.get(1).send(0, (byte) 2);
    assertThat(nodes.get(0).nextFrame()).containsExactly(2);
    assertThat(admin.directory().serial()).isOne();
  }

  /**
   * The first certificate fails here for lack of a peer, which needs no clock as an expiry would.
   */
  @Test
  void aLinkIsJudgedByTheLatestCertificateAndNotTheOneThatItBeganUnder() throws Exception {
    JoinRequest before = requestOf(1);
    enrol(cluster.home(1), Claims.of("n1", List.of("p0", "p1", "new")), before.endpoint(), false);
    nodes.get(1).folder.refresh();
    for (int from : List.of(1, 0, 1)) { // The certificate has arrived before the last of these.
      nodes.get(from).send(1 - from, (byte) 2);
      assertThat(nodes.get(1 - from).nextFrame()).containsExactly(2);
    }

    var signer =
        new Authority(
            TextFiles.parse(cluster.authority().resolve("authority.key"), Pem::keys),
            admin.certificate());
    Placement placement = sign("new", requestOf(1), requestOf(2));
    Register later = admin.directory().register().withPeer(placement, 1, 2);
    nodes.get(0).folder.offer(signer.publish(later, admin.directory().authorities()).text());
    nodes.get(0).send(1, (byte) 3);
    assertThat(nextFrameAmongEvents(nodes.get(1))).containsExactly(3);
    assertThat(nodes.get(0).events).doesNotContain(new Lost(1));
  }

  @Test
  void aRunningNodeChangesItsKey() throws Exception {
    JoinRequest same = new MemberFolder(cluster.home(1)).standing().orElseThrow();
    enrol(cluster.home(1), same.claims(), same.endpoint(), true);
    assertThat(nodes.get(0).next()).isEqualTo(new Lost(1));
    assertThat(nodes.get(0).next()).isEqualTo(new Restored(1));
    awaitDirectory(2);
    assertThat(nodes.get(1).folder.credentials().certificate().getPublicKey())
        .isNotEqualTo(same.key());
  }

  @Test
  void theAuthoritysKeyIsRotatedWithoutLosingALink() throws Exception {
    var formerKey =
        new Authority(
            TextFiles.parse(cluster.authority().resolve("authority.key"), Pem::keys),
            admin.certificate());
    Register register = admin.directory().register();
    admin.rotateKey();
    installLatest(0);
    awaitDirectory(2);
    nodes.get(2).mesh.close();
    Running restarted = cluster.start(2); // It has the former key's ca.pem and certificate.
    restarted.send(0, (byte) 2);
    assertThat(nextFrameAmongEvents(nodes.get(0))).containsExactly(2);

    var later =
        new Register(
            9,
            3,
            3,
            register.nodes(),
            register.peers(),
            register.placements(),
            register.moves(),
            List.of(),
            List.of(),
            register.past());
    String stale = formerKey.publish(later, AuthorityChain.of(formerKey.certificate())).text();
    assertThatThrownBy(() -> restarted.folder.offer(stale)).hasMessageContaining("not signed by");

    installLatest(1);
    admin.retireFormerKey();
    assertThat(cluster.authority().resolve("authority.key")).doesNotExist();
    nodes.get(0).folder.offer(admin.directory().text());
    TestMesh.await(
        "the last directory",
        () -> nodes.get(1).folder.get().serial() == 3 && restarted.folder.get().serial() == 3);
    nodes.get(0).send(1, (byte) 3);
    for (var event = nodes.get(1).next();
        !(event instanceof TestMesh.Received);
        event = nodes.get(1).next()) {
      assertThat(event).isNotEqualTo(new Lost(0));
    }
    assertThat(nodes.get(0).folder.credentials().authorities())
        .containsExactly(admin.certificate());

    restarted.mesh.close();
    assertThatThrownBy(() -> cluster.start(2)).hasMessageContaining("retired");
    new MemberFolder(cluster.home(2)).install(List.of(admin.issuedFile("n2")));
    cluster.start(2).send(0, (byte) 4);
    assertThat(nextFrameAmongEvents(nodes.get(0))).containsExactly(4);
  }

  @Test
  void aNodeThatSleptThroughTwoRotationsFollowsTheChainButNotAForgedOne() {
    NodeFolder asleep = NodeFolder.open(cluster.home(2));
    var forger = Authority.create(Instant.now());
    AuthorityChain forged =
        asleep
            .signedDirectory()
            .authorities()
            .rotatedTo(forger.certificate(), forger.keys().getPrivate());
    String text = forger.publish(admin.directory().register(), forged).text();
    assertThatThrownBy(() -> asleep.offer(text)).hasMessageContaining("has not endorsed");

    for (int times = 0; times < 2; times++) {
      admin.rotateKey();
      admin.retireFormerKey();
    }
    nodes.get(2).mesh.close();
    new MemberFolder(cluster.home(2))
        .install(List.of(admin.certificateFile(), admin.directoryFile(), admin.issuedFile("n2")));
    assertThat(NodeFolder.open(cluster.home(2)).get().serial()).isEqualTo(5);
  }

  private void installLatest(int node) {
    new MemberFolder(cluster.home(node))
        .install(
            List.of(admin.certificateFile(), admin.directoryFile(), admin.issuedFile("n" + node)));
    TestMesh.await(
        "the running node to pick it up",
        () -> nodes.get(node).folder.credentials().certificate().equals(admin.issued("n" + node)));
  }

  private static byte[] nextFrameAmongEvents(Running node) throws InterruptedException {
    while (true) {
      if (node.next() instanceof TestMesh.Received received) {
        return received.frame();
      }
    }
  }

  private void enrol(Path home, Claims claims, Endpoint endpoint, boolean newKey) {
    var member = new MemberFolder(home);
    JoinRequest request =
        TextFiles.parse(member.request(claims, endpoint, newKey), JoinRequest::read);
    // The owners agree: n1 is the replica of p0 and the primary of p1.
    List<Placement> placements =
        claims.peers().isEmpty()
                || admin.directory().register().node(Placement.Host.of(request)).isPresent()
            ? List.of()
            : List.of(sign("p0", requestOf(0), request), sign("p1", request, requestOf(2)));
    admin.admit(List.of(request), placements, Set.of(Allowance.NEW_KEY), Duration.ofDays(1));
    member.install(
        List.of(admin.certificateFile(), admin.directoryFile(), admin.issuedFile(claims.node())));
  }

  private Placement sign(String peer, JoinRequest primary, JoinRequest replica) {
    return new OwnerFolder(folder.resolve("owners").resolve(peer))
        .place(peer, primary, replica, true);
  }

  private JoinRequest requestOf(int node) {
    return new MemberFolder(cluster.home(node)).lastRequest();
  }

  private void awaitDirectory(long serial) {
    for (Running node : nodes) {
      TestMesh.await("directory " + serial, () -> node.folder.get().serial() == serial);
    }
  }

  private static Endpoint freeEndpoint() {
    int port = TestMesh.freePorts(2);
    return new Endpoint("127.0.0.1", port, port + 1);
  }
}
