package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.KnownBug;
import org.peerlog.client.Http;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.membership.AuthorityFolder;
import org.peerlog.peer.membership.ClusterInit;
import org.peerlog.peer.membership.MemberFolder;
import org.peerlog.peer.mesh.TestMesh;
import org.peerlog.peer.trust.Authority;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Credentials;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;

class HttpsTest {
  @Test
  void servesOnlyTlsAndTakesANewCertificateWithoutARestart(@TempDir Path folder) throws Exception {
    int port = TestMesh.freePorts(1);
    try (var api = new TestApi(folder.resolve("api"), TestApi.ROOMY)) {
      var server = new ApiServer(api.services, TestApi.ROOMY);
      try (server) {
        server.listen("127.0.0.1", port, credentials(folder.resolve("old")));
        Credentials renewed = credentials(folder.resolve("new"));
        assertThat(health("https", port, folder.resolve("old"))).isEqualTo(200);
        assertThatThrownBy(() -> health("http", port, folder.resolve("old")))
            .isInstanceOf(IOException.class);
        assertThatThrownBy(() -> health("https", port, folder.resolve("new")))
            .isInstanceOf(IOException.class);

        server.renew(renewed);
        assertThat(health("https", port, folder.resolve("new"))).isEqualTo(200);
      }
    }
  }

  @Test
  void aClientWithTheLatestTrustFileRefusesARemovedNodeAndNoOther(@TempDir Path folder)
      throws Exception {
    int port = TestMesh.freePorts(1);
    new ClusterInit(folder, List.of("acme"), ClusterInit.loopback(3), 7400).run();
    Path authority = folder.resolve("authority");
    var admin = AuthorityFolder.open(authority);
    Credentials staying = NodeFolder.open(folder.resolve("nodes/n0")).credentials();
    Credentials leaving = NodeFolder.open(folder.resolve("nodes/n2")).credentials();
    try (var api = new TestApi(folder.resolve("api"), TestApi.ROOMY);
        var server = new ApiServer(api.services, TestApi.ROOMY)) {
      server.listen("127.0.0.1", port, leaving);
      admin.rotateKey(); // The certificate in use is now an earlier one, from the former key.
      assertThat(health("https", port, authority)).isEqualTo(200);

      admin.removeNode("n2");
      assertThatThrownBy(() -> health("https", port, authority)).hasStackTraceContaining("revoked");
      server.renew(staying);
      assertThat(health("https", port, authority)).isEqualTo(200);

      admin.retireFormerKey();
      assertThatThrownBy(() -> health("https", port, authority)).isInstanceOf(IOException.class);
    }
  }

  @Test
  @KnownBug(id = "B1882", cause = "only a new trust file tells a client of a removal")
  void soDoesAClientWithAnEarlierOne(@TempDir Path folder) throws Exception {
    int port = TestMesh.freePorts(1);
    new ClusterInit(folder, List.of("acme"), ClusterInit.loopback(3), 7400).run();
    Path client = Files.createDirectory(folder.resolve("client"));
    Files.copy(folder.resolve("authority/ca.pem"), client.resolve("ca.pem"));
    try (var api = new TestApi(folder.resolve("api"), TestApi.ROOMY);
        var server = new ApiServer(api.services, TestApi.ROOMY)) {
      server.listen("127.0.0.1", port, NodeFolder.open(folder.resolve("nodes/n2")).credentials());
      AuthorityFolder.open(folder.resolve("authority")).removeNode("n2");
      assertThatThrownBy(() -> health("https", port, client)).hasStackTraceContaining("revoked");
    }
  }

  @ParameterizedTest(name = "the node moves to another host, and is not removed: {0}")
  @ValueSource(booleans = {false, true})
  void itAlsoRefusesACertificateThatARestoredAuthorityHasForgotten(
      boolean moves, @TempDir Path folder) throws Exception {
    int port = TestMesh.freePorts(1);
    new ClusterInit(folder, List.of("acme"), ClusterInit.loopback(3), 7400).run();
    Path authority = folder.resolve("authority");
    var admin = AuthorityFolder.open(authority);
    var signer =
        new Authority(
            TextFiles.parse(authority.resolve("authority.key"), Pem::keys), admin.certificate());
    JoinRequest request = new MemberFolder(folder.resolve("nodes/n2")).lastRequest();
    KeyPair keys = TextFiles.parse(folder.resolve("nodes/n2/node.key"), Pem::keys);
    Duration day = Duration.ofDays(1);
    Function<Instant, Credentials> issuedAt =
        time ->
            new Credentials(
                keys.getPrivate(), signer.issue(request, time, day), List.of(admin.certificate()));
    try (var api = new TestApi(folder.resolve("api"), TestApi.ROOMY);
        var server = new ApiServer(api.services, TestApi.ROOMY)) {
      server.listen("127.0.0.1", port, issuedAt.apply(Instant.now().minusSeconds(60)));
      assertThat(health("https", port, authority)).isEqualTo(200);

      if (moves) {
        var elsewhere =
            new JoinRequest(request.claims(), new Endpoint("n2.example", 1, 2), request.key());
        admin.admit(List.of(elsewhere), List.of(), Set.of(), day);
      } else {
        admin.removeNode("n2");
      }
      assertThatThrownBy(() -> health("https", port, authority)).hasStackTraceContaining("revoked");

      server.renew(issuedAt.apply(Instant.now())); // It is admitted again, and the client not told.
      assertThat(health("https", port, authority)).isEqualTo(200);
    }
  }

  @Test
  void aNodesNameDoesNotPassForAHosts(@TempDir Path folder) throws Exception {
    int port = TestMesh.freePorts(1);
    Instant now = Instant.now();
    var authority = Authority.create(now);
    Files.writeString(folder.resolve("ca.pem"), Pem.of(authority.certificate()));
    KeyPair keys = Keys.generate();
    Function<String, X509Certificate> issuedAt =
        host ->
            authority.issue(
                new JoinRequest(
                    Claims.of("localhost", List.of()), new Endpoint(host, 1, 2), keys.getPublic()),
                now,
                Duration.ofDays(1));
    X509Certificate impostor = issuedAt.apply("192.0.2.7");
    assertThat(impostor.getSubjectX500Principal().getName()).doesNotContain("CN=");
    List<X509Certificate> trusted = List.of(authority.certificate());
    try (var api = new TestApi(folder.resolve("api"), TestApi.ROOMY);
        var server = new ApiServer(api.services, TestApi.ROOMY)) {
      server.listen("127.0.0.1", port, new Credentials(keys.getPrivate(), impostor, trusted));
      URI url = URI.create("https://localhost:" + port + "/healthz");
      assertThatThrownBy(() -> health(url, folder)).isInstanceOf(SSLHandshakeException.class);

      server.renew(new Credentials(keys.getPrivate(), issuedAt.apply("localhost"), trusted));
      assertThat(health(url, folder)).isEqualTo(200);
    }
  }

  private static Credentials credentials(Path consortium) {
    new ClusterInit(consortium, List.of("acme"), ClusterInit.loopback(2), 7400).run();
    return NodeFolder.open(consortium.resolve("nodes/n0")).credentials();
  }

  private static int health(String scheme, int port, Path consortium) throws Exception {
    return health(URI.create(scheme + "://127.0.0.1:" + port + "/healthz"), consortium);
  }

  private static int health(URI url, Path consortium) throws Exception {
    try (HttpClient client = Http.trusting(consortium.resolve("ca.pem"))) {
      var request = HttpRequest.newBuilder(url);
      return client.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
