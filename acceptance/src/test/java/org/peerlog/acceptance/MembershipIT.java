package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.acceptance.harness.Ports;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Outcome;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.peer.membership.Allowance;
import org.peerlog.peer.membership.AuthorityFolder;
import org.peerlog.peer.membership.MemberFolder;
import org.peerlog.peer.membership.OwnerChoices;
import org.peerlog.peer.membership.OwnerFolder;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.Placement;

/** The steps of docs/membership.md, while the founders are being audited. */
@Tag("long")
class MembershipIT {
  private static final SupplyRing RING = new SupplyRing(LocalCluster.peers(6));
  private static final String ASK_NEWCOMER = "?- source@bolt(\"B-1\", Part, Maker).";

  @TempDir Path scratch;

  @Test
  void aMemberJoinsALoadedClusterIsQueriedIsRemovedAndIsRefused() throws Exception {
    var first = new LocalNode(scratch.resolve("bolt-a"));
    var second = new LocalNode(scratch.resolve("bolt-b"));
    try (var cluster = LocalCluster.start(scratch, RING.peers(), 3);
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      RING.install(cluster);
      Path admin = cluster.folder().resolve("authority");
      try (var auditors = new Auditors(cluster, RING)) {
        auditors.awaitAnswers("before the newcomer");
        assertThat(missing(cluster.auditor("p0").ask(ASK_NEWCOMER)))
            .containsExactly("bolt unknown_peer");

        PeerClient bolt = join(admin, first, second, http);
        bolt.installRules(SupplyRing.RULES);
        bolt.write(new Changes().add("bom", "B-1", "part-p3", "p3"));
        for (String founder : RING.peers()) {
          await("the news reaches " + founder, () -> isComplete(cluster, founder));
          assertThat(cluster.auditor(founder).ask(ASK_NEWCOMER).rows())
              .containsExactlyInAnyOrderElementsOf(RING.answer());
        }
        assertThat(bolt.ask(ASK_NEWCOMER).requireComplete().versions()).hasSize(7);
        auditors.awaitAnswers("with the newcomer");

        Launcher.run("authority", "remove", admin, "--peer", "bolt").expect(0);
        Launcher.run("member", "install", cluster.node(1).folder(), admin.resolve("directory.txt"))
            .expect(0);
        for (String founder : RING.peers()) {
          await(
              "the removal reaches " + founder,
              () ->
                  missing(cluster.auditor(founder).ask(ASK_NEWCOMER))
                      .equals(List.of("bolt unknown_peer")));
        }
        await("the outcast is told why", () -> first.log().contains("the node was removed"));
        Answer outcast =
            bolt.ask(
                Query.of("?- source@p3(\"part-p3\", Part, Maker).").within(Duration.ofSeconds(2)));
        assertThat(outcast.rows()).isEmpty();
        assertThat(missing(outcast)).containsExactly("p3 unreachable");
        auditors.awaitAnswers("after the removal");
      }
    } finally {
      first.kill();
      second.kill();
    }
  }

  @Test
  void aMachineIsReplacedAndACopyMovedWithoutAWrongAnswer() throws Exception {
    var heir = new LocalNode(scratch.resolve("heir"));
    try (var cluster = LocalCluster.start(scratch, RING.peers(), 3);
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      RING.install(cluster);
      var admin = AuthorityFolder.open(cluster.folder().resolve("authority"));
      int port = Ports.free(2);
      var heirsUrl = List.of(URI.create("http://127.0.0.1:" + port));
      Function<String, PeerClient> atHeir =
          peer ->
              new PeerClient(http, heirsUrl, peer, cluster.description().peer(peer).ownerToken());
      try (var auditors = new Auditors(cluster, RING)) {
        // Node n2 holds p1, p2, p4 and p5. Its heir has an empty disk, and will take p0 as well.
        cluster.node(2).kill();
        var member = new MemberFolder(heir.folder());
        var claims = Claims.of("n2", List.of("p0", "p1", "p2", "p4", "p5"));
        member.request(claims, new Endpoint("127.0.0.1", port, port + 1), false);
        List<LocalNode> nodes = List.of(cluster.node(0), cluster.node(1), heir);
        List<Placement> placements =
            Stream.of(1, 2, 4, 5)
                .map(
                    i ->
                        sign(
                            cluster,
                            "p" + i,
                            nodes.get(i % 3),
                            nodes.get((i + 1) % 3),
                            /* formerIsOff= */ true))
                .toList();
        admin.admit(
            List.of(member.lastRequest()),
            placements,
            Set.of(Allowance.NEW_KEY),
            Duration.ofDays(99));
        member.install(
            List.of(admin.certificateFile(), admin.directoryFile(), admin.issuedFile("n2")));
        heir.start();
        await("the heir serves", () -> isServing(atHeir.apply("p2")));
        assertHoldsItsFacts(atHeir.apply("p2"));
        auditors.awaitAnswers("with the new machine");

        admin.place(sign(cluster, "p0", cluster.node(0), heir), false);
        member.install(List.of(admin.directoryFile()));
        await("the moved copy serves", () -> isServing(atHeir.apply("p0")));
        assertHoldsItsFacts(atHeir.apply("p0"));
        auditors.awaitAnswers("with the copy moved");
        await(
            "the former copy confirms that it has stopped", () -> takesAWrite(cluster.owner("p0")));

        // The other copy may follow only on the heir's own word, for which the command asks it.
        Placement unasked = sign(cluster, "p0", cluster.node(1), heir);
        assertThatThrownBy(() -> admin.place(unasked, false)).hasMessageContaining("not been seen");
        var owner = new OwnerFolder(cluster.folder().resolve("owners").resolve("p0"));
        Launcher.run(
                "owner",
                "place",
                owner.root(),
                "p0",
                "--primary",
                cluster.node(1).folder(),
                "--replica",
                heir.folder())
            .expect(0);
        admin.place(owner.placement(), false);
      }
    } finally {
      heir.kill();
    }
  }

  @Test
  void theAuthoritysKeyIsRotatedWithoutAWrongAnswer() throws Exception {
    try (var cluster = LocalCluster.start(scratch, RING.peers(), 3)) {
      RING.install(cluster);
      Path admin = cluster.folder().resolve("authority");
      try (var auditors = new Auditors(cluster, RING)) {
        Launcher.run("authority", "rotate", admin).expect(0);
        for (int node = 0; node < 3; node++) {
          install(admin, cluster.node(node), "n" + node);
          auditors.awaitAnswers("with a new certificate at n" + node);
        }
        Launcher.run("authority", "retire", admin).expect(0);
        install(admin, cluster.node(0), "n0");
        await("the news reaches n2", () -> cluster.node(2).log().contains("Now using directory 3"));
        cluster.node(2).stop();
        cluster.node(2).start();
        cluster.awaitServing();
        cluster.owner("p2").write(new Changes());
        auditors.awaitAnswers("with the former key retired");
      }
    }
  }

  private static Placement sign(
      LocalCluster cluster, String peer, LocalNode primary, LocalNode replica) {
    return sign(cluster, peer, primary, replica, /* formerIsOff= */ false);
  }

  private static Placement sign(
      LocalCluster cluster,
      String peer,
      LocalNode primary,
      LocalNode replica,
      boolean formerIsOff) {
    return new OwnerFolder(cluster.folder().resolve("owners").resolve(peer))
        .place(
            peer,
            new MemberFolder(primary.folder()).lastRequest(),
            new MemberFolder(replica.folder()).lastRequest(),
            new OwnerChoices(false, formerIsOff, List.of()));
  }

  private static boolean takesAWrite(PeerClient peer) {
    try {
      return peer.installRules(peer.rules()) > 0;
    } catch (IOException _) {
      return false;
    }
  }

  private static void assertHoldsItsFacts(PeerClient copy) throws IOException {
    assertThat(copy.ask(SupplyRing.audit(copy.peer())).rows())
        .containsExactlyInAnyOrderElementsOf(RING.answer());
  }

  /** No founder is told anything: the newcomer's nodes bring the directory with them. */
  private static PeerClient join(Path admin, LocalNode first, LocalNode second, HttpClient http)
      throws Exception {
    int port = Ports.free(4);
    request(first, "bolt-a", port);
    request(second, "bolt-b", port + 2);
    Path owner = first.folder().resolveSibling("bolt-owner");
    Launcher.run(
            "owner",
            "place",
            owner,
            "bolt",
            "--primary",
            requestOf(first),
            "--replica",
            requestOf(second))
        .expect(0);
    Launcher.run(
            "authority",
            "admit",
            admin,
            requestOf(first),
            requestOf(second),
            owner.resolve("placement.txt"))
        .expect(0);
    install(admin, first, "bolt-a");
    install(admin, second, "bolt-b");
    first.start();
    second.start();
    await("the newcomer's copies meet", () -> first.log().contains("in step with the other copy"));
    // A node opens its links first, so its copies can meet before it listens for clients.
    await("the newcomer listens", () -> first.log().contains("is listening at"));
    String token = Launcher.run("owner", "token", owner).expect(0).out().strip();
    var bolt = new PeerClient(http, List.of(URI.create("http://127.0.0.1:" + port)), "bolt", token);
    await("the newcomer serves", () -> isServing(bolt));
    return bolt;
  }

  private static void request(LocalNode node, String name, int port) throws Exception {
    Launcher.run(
            "member",
            "request",
            node.folder(),
            "--name=" + name,
            "--host=127.0.0.1",
            "--port=" + port,
            "--peers=bolt")
        .expect(0);
  }

  private static Path requestOf(LocalNode node) {
    return node.folder().resolve("request.pem");
  }

  private static void install(Path admin, LocalNode node, String name) throws Exception {
    Launcher.run(
            "member",
            "install",
            node.folder(),
            admin.resolve("ca.pem"),
            admin.resolve("directory.txt"),
            admin.resolve("issued/" + name + ".pem"))
        .expect(0);
  }

  private static boolean isComplete(LocalCluster cluster, String founder) throws IOException {
    return cluster.auditor(founder).ask(ASK_NEWCOMER).outcome() instanceof Outcome.Complete;
  }

  private static boolean isServing(PeerClient peer) {
    try {
      return peer.status().isServing();
    } catch (IOException _) {
      return false;
    }
  }

  private static List<String> missing(Answer answer) {
    return answer.outcome() instanceof Outcome.Incomplete incomplete
        ? incomplete.verdict().missing().stream().map(m -> m.peer() + " " + m.reason()).toList()
        : List.of();
  }

  private static void await(String what, Callable<Boolean> condition) throws Exception {
    Instant limit = Instant.now().plus(Duration.ofMinutes(2));
    while (!condition.call()) {
      assertThat(Instant.now()).as(what).isBefore(limit);
      Thread.sleep(50);
    }
  }
}
