package org.peerlog.server.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.access.TwoCopies.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.client.Changes;
import org.peerlog.client.Cluster;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.RefusedException;
import org.peerlog.peer.access.Issuer;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.membership.AuthorityFolder;
import org.peerlog.peer.membership.ClusterInit;
import org.peerlog.peer.membership.MemberFolder;
import org.peerlog.peer.membership.OwnerFolder;
import org.peerlog.peer.mesh.TestMesh;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.JoinRequest;

/** Two whole nodes in this process. */
@Tag("long")
class NodeTest {
  private final List<Node> started = new ArrayList<>();
  private Path folder;
  private Cluster cluster;
  private int basePort;

  @BeforeEach
  void found(@TempDir Path scratch) throws IOException {
    folder = scratch;
    basePort = TestMesh.freePorts(4);
    new ClusterInit(folder, List.of("acme", "smelt"), ClusterInit.loopback(2), basePort).run();
    cluster = Cluster.read(folder).askingOnce();
    for (int node = 0; node < 2; node++) {
      configure(node, "query.threads = 1\nhttp.threads = 1\nlinks.patience = 20s");
    }
  }

  @AfterEach
  void stop() {
    cluster.close();
    started.forEach(Node::close);
  }

  @Test
  void tokensAndDisclosuresHoldAtBothCopiesAndAcrossAnEmptyDisk() throws Exception {
    var issuer = new Issuer();
    Files.writeString(home(0).resolve("keys.json"), issuer.publicKeys());
    configure(
        0,
        "access.identity-providers = [{peer = acme, audience = peerlog, keys = keys.json, issuer ="
            + " \"https://id.acme.example\", require = {groups = auditors}}]");
    start(0, "data");
    Node replica = start(1, "data");
    awaitServing();
    cluster.owner("smelt").installRules(".decl alloy(name: text). .export alloy.");
    cluster.owner("smelt").write(new Changes().add("alloy", "AL-7075"));
    JsonNode dana = cluster.owner("acme").createToken("dana", "auditor", Duration.ofDays(1));
    JsonNode eli = cluster.owner("acme").createToken("eli", "auditor", Duration.ofDays(1));
    cluster.owner("acme").revokeToken(eli.get("id").asText());

    replica.close();
    assertThat(home(1).resolve("pid")).doesNotExist();
    start(1, "empty");
    awaitServing();

    assertThatThrownBy(() -> at(1, eli.get("token").asText()).status())
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("revoked");
    for (PeerClient auditor :
        List.of(at(1, dana.get("token").asText()), at(0, issuer.sign(Issuer.goodClaims())))) {
      assertThat(auditor.ask("?- alloy@smelt(A).").rows()).containsExactly(List.of("AL-7075"));
    }
    eventually(
        () ->
            disclosedBy("smelt").stream()
                .map(entry -> entry.replaceAll("jwt#[0-9a-f]{16}", "ALIAS"))
                .collect(Collectors.toSet())
                .equals(Set.of("gap at the primary", "acme dana alloy 1", "acme ALIAS alloy 1")));

    cluster.owner("acme").installRules("own(1). .export own.");
    at(0, issuer.sign(Issuer.goodClaims())).ask("?- own(X).").requireComplete();
    eventually(() -> disclosedBy("acme").contains("acme jwt:dana own 1"));
  }

  @Test
  void aBackupOverHttp10HasItsLength() throws IOException {
    start(0, "data");
    start(1, "data");
    awaitServing();
    PeerClient acme = cluster.owner("acme");
    acme.installRules(".decl part(id: text).");
    String token = acme.createToken("backup", "owner", Duration.ofDays(1)).get("token").asText();
    URI node = URI.create(acme.get("/copies").at("/copies/0/url").asText());

    try (var socket = new Socket(node.getHost(), node.getPort())) {
      String request =
          "GET /v1/peers/acme/backup HTTP/1.0\r\nAuthorization: Bearer " + token + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      String[] reply =
          new String(socket.getInputStream().readAllBytes(), ISO_8859_1).split("\r\n\r\n", 2);
      assertThat(reply[1]).startsWith("PK");
      assertThat(reply[0].lines()).contains("content-length: " + reply[1].length());
    }
  }

  @Test
  void anAbsentRowIsNotFoundWhateverItsValuesWouldCall() throws IOException {
    start(0, "data");
    start(1, "data");
    awaitServing();
    PeerClient acme = cluster.owner("acme");
    PeerClient smelt = cluster.owner("smelt");
    smelt.installRules(
        ".decl made(part: text, maker: text). status(al, ok). .export made, status.");
    smelt.write(new Changes().add("made", "al", "smelt"));

    // Once the row gives Maker a value, the first atom can be called first.
    Query query = Query.of("?- status@Maker(Part, Status), made@smelt(Part, Maker).");
    assertThat(acme.why(query, List.of("smelt", "al", "ok")).by()).isEqualTo("query");
    for (Object maker : List.of("nobody", "No Such Name", 7, "acme")) {
      assertThatThrownBy(() -> acme.why(query, List.of(maker, "al", "ok")), "%s", maker)
          .isInstanceOfSatisfying(
              RefusedException.class, e -> assertThat(e.status()).isEqualTo(404));
    }

    // Now the answer itself is incomplete, so nobody can say that the row is absent.
    smelt.write(new Changes().add("made", "al", "nobody"));
    assertThatThrownBy(() -> acme.why(query, List.of("nobody", "al", "ok")))
        .hasMessageContaining("unknown_peer");
  }

  @Test
  void metricsSayNothingOfAPeerButWhetherItsCopiesAreInStep() throws IOException {
    Node node = start(0, "data");
    start(1, "data");
    awaitServing();
    cluster.owner("acme").write(new Changes());
    try (var metrics = URI.create(node.url() + "/metrics").toURL().openStream()) {
      assertThat(
              new String(metrics.readAllBytes(), UTF_8)
                  .lines()
                  .filter(line -> line.contains("acme")))
          .containsExactly("peerlog_copy_paired{peer=\"acme\"} 1.0");
    }
  }

  @Test
  void aNewNodeHasTheMetricsToAlertOn() throws IOException {
    try (var metrics = URI.create(start(0, "data").url() + "/metrics").toURL().openStream()) {
      assertThat(new String(metrics.readAllBytes(), UTF_8))
          .contains("peerlog_http_refusals_total{status=\"500\"} 0.0")
          .containsPattern("peerlog_disk_free_bytes [1-9]");
    }
  }

  @Test
  void aDataFolderThatWasThereAlreadyIsClosedToOtherUsers() throws IOException {
    Path data = Files.createDirectory(home(0).resolve("data"));
    Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwxr-xr-x"));
    start(0, "data");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(data)))
        .isEqualTo("rwx------");
  }

  @Test
  void aSecondStartLeavesTheFirstAlone() throws IOException {
    start(0, "data");
    assertRefused(() -> start(0, "data"), "in use by another node");
    assertRefused(() -> start(0, "other"), "already running");
    assertThat(Files.readString(home(0).resolve("pid")).strip())
        .isEqualTo(String.valueOf(ProcessHandle.current().pid()));
    assertThat(at(0, cluster.peer("acme").auditorToken()).status().state())
        .isEqualTo("waiting_for_partner");
  }

  @Test
  void aStartThatFailsSaysWhyAndHoldsNothing() throws IOException {
    try (var _ = new ServerSocket(basePort, 1, InetAddress.getLoopbackAddress())) {
      assertRefused(() -> start(0, "data"), "cannot listen for clients on 127.0.0.1:" + basePort);
    }
    Files.writeString(home(0).resolve("saved-queries.json"), "{\n\"queries\": [}");
    assertRefused(() -> start(0, "data"), "saved-queries.json:2");
    Files.delete(home(0).resolve("saved-queries.json"));
    assertThat(home(0).resolve("pid")).doesNotExist();
    start(0, "data");
  }

  @Test
  void aPeerThatIsPlacedBeforeItsCertificateIsInstalledWaitsAndHarmsNoOther() throws IOException {
    start(0, "data");
    start(1, "data");
    awaitServing();
    var admin = AuthorityFolder.open(folder.resolve("authority"));
    List<JoinRequest> requests = List.of(request(0, "bolt"), request(1, "bolt"));
    admin.admit(requests, List.of(), Set.of(), Duration.ofDays(1));
    var owner = new OwnerFolder(folder.resolve("bolt"));
    admin.place(owner.place("bolt", requests.get(0), requests.get(1), true), false);
    new MemberFolder(home(0)).install(List.of(admin.directoryFile(), admin.issuedFile("n0")));
    PeerClient acme = cluster.owner("acme");
    eventually(() -> succeeds(() -> acme.eachCopy().getLast().members().contains("bolt")));

    acme.write(new Changes());
    var bolt = cluster.client("bolt", owner.proof(), List.of(cluster.node("n1")));
    assertThatThrownBy(bolt::status).hasMessageContaining(PeerClient.NO_COPY);
    started.removeLast().close();
    start(1, "data"); // It offers its tokens at once, and each of these takes a round of replies.
    awaitServing();
    for (String name : List.of("dana", "eli", "fay")) {
      var _ = acme.createToken(name, "auditor", Duration.ofDays(1));
    }
    assertThat(home(1).resolve("data/tokens/bolt.json")).doesNotExist();
    new MemberFolder(home(1)).install(List.of(admin.issuedFile("n1")));
    eventually(() -> isReady(cluster.client("bolt", owner.proof(), List.of(cluster.node("n0")))));
  }

  @Test
  void nodesThatAreAdmittedAgainWhileTheyRunServeTheirCopies() throws IOException {
    try (var first = new RunningNode(home(0), null);
        var second = new RunningNode(home(1), null)) {
      awaitServing();
      long version = cluster.owner("acme").write(new Changes());
      var admin = AuthorityFolder.open(folder.resolve("authority"));
      admin.removePeer("smelt");
      admin.removePeer("acme");
      var placement = new OwnerFolder(folder.resolve("owners/acme")).placement();
      admin.admit(
          List.of(request(0), request(1)), List.of(placement), Set.of(), Duration.ofDays(1));
      for (int node = 0; node < 2; node++) {
        new MemberFolder(home(node))
            .install(List.of(admin.directoryFile(), admin.issuedFile("n" + node)));
      }
      PeerClient acme = cluster.owner("acme");
      eventually(
          () ->
              first.keep()
                  && second.keep()
                  && succeeds(() -> acme.members().size() == 1)
                  && acme.eachCopy().stream().allMatch(NodeTest::isReady));
      assertThat(acme.write(new Changes())).isEqualTo(version + 1);
    }
  }

  private JoinRequest request(int node, String... morePeers) {
    var member = new MemberFolder(home(node));
    JoinRequest now = member.standing().orElseThrow();
    var peers = new ArrayList<>(now.claims().peers());
    peers.addAll(List.of(morePeers));
    member.request(Claims.of(now.claims().node(), peers), now.endpoint(), false);
    return member.lastRequest();
  }

  private static boolean succeeds(Callable<Boolean> step) {
    try {
      return step.call();
    } catch (Exception notYet) {
      return false;
    }
  }

  private static void assertRefused(Runnable start, String reason) {
    assertThatThrownBy(start::run).isInstanceOf(ConfigException.class).hasMessageContaining(reason);
  }

  private Set<String> disclosedBy(String peer) {
    var lines = new HashSet<String>();
    try {
      for (PeerClient copy : cluster.owner(peer).eachCopy()) {
        for (JsonNode line : copy.get("/disclosures").get("disclosures")) {
          lines.add(
              line.has("lost")
                  ? "gap at the " + copy.get("/status").path("role").asText()
                  : Stream.of("origin", "asker", "relation", "tuples")
                      .map(field -> line.get(field).asText())
                      .collect(Collectors.joining(" ")));
        }
      }
      return lines;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void awaitServing() {
    for (Cluster.Peer peer : cluster.peers()) {
      for (PeerClient copy : cluster.owner(peer.name()).eachCopy()) {
        eventually(() -> isReady(copy));
      }
    }
  }

  private static boolean isReady(PeerClient copy) {
    try {
      JsonNode status = copy.get("/status");
      return status.get("state").asText().equals("serving") && status.get("paired").asBoolean();
    } catch (IOException notYet) {
      return false;
    }
  }

  private PeerClient at(int node, String token) {
    return cluster.client("acme", token, List.of(cluster.node("n" + node)));
  }

  private Node start(int node, String data) {
    started.add(Node.start(home(node), home(node).resolve(data)));
    return started.getLast();
  }

  private void configure(int node, String lines) throws IOException {
    Files.writeString(
        home(node).resolve("node.conf"), "\n" + lines + "\n", StandardOpenOption.APPEND);
  }

  private Path home(int node) {
    return folder.resolve("nodes/n" + node);
  }
}
