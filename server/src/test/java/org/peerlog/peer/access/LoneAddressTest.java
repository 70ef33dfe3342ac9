package org.peerlog.peer.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.KeyPair;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.client.Http;
import org.peerlog.client.PeerClient;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;

/** The primary is down, so the owner revokes a token at the replica, whose host lies. */
class LoneAddressTest {
  private static final URI DOWN = URI.create("http://127.0.0.1:1");

  private final KeyPair owner = Keys.generate();
  private final Placement atMinting = placement(owner, "acme", 100, DOWN);
  private final String token = Token.mint("owner", Role.OWNER, null, atMinting).secret();
  private final List<FakeNode> nodes = new ArrayList<>();

  @AfterEach
  void stopTheNodes() {
    nodes.forEach(node -> node.server.stop(0));
  }

  /** As the replica it redirects the change to itself. */
  @ParameterizedTest
  @ValueSource(strings = {"primary", "replica"})
  void aReplicaThatIsGivenAloneIsNotShownTheWholeTokenWhateverItSays(String role)
      throws IOException {
    var liar = new FakeNode(role);
    for (String shown :
        List.of(
            "",
            atMinting.text(),
            atMinting.text().replace(DOWN.toString(), liar.url.toString()),
            placement(Keys.generate(), "acme", 200, liar.url).text(),
            placement(owner, "other", 200, liar.url).text(),
            placement(owner, "acme", 99, liar.url).text())) {
      liar.placement = shown;
      var _ = catchIOException(() -> client(token, liar.url).revokeToken("43c0"));
      var _ = catchIOException(() -> client(token, liar.url, liar.url).revokeToken("43c0"));
      assertThat(liar.seen).as(shown).isNotEmpty().noneMatch(header -> header.contains(token));
    }
  }

  @Test
  void aTokenFollowsThePrimaryWhereverItsOwnerMovesIt() throws IOException {
    var primary = new FakeNode("primary");
    var replica = new FakeNode("replica");
    var liar = new FakeNode("primary");
    nodes.forEach(node -> node.placement = placement(owner, "acme", 200, primary.url).text());
    for (FakeNode asked : nodes) {
      client(token, asked.url).revokeToken("43c0");
    }
    client(token, DOWN, primary.url).revokeToken("43c0");
    assertThat(primary.seen).filteredOn(header -> header.contains(token)).hasSize(4);
    assertThat(replica.seen).noneMatch(header -> header.contains(token));
    assertThat(liar.seen).noneMatch(header -> header.contains(token));
  }

  @Test
  void aRevocationReachesThePrimaryThoughTheRolesHaveBeenSwapped() throws IOException {
    var maker = new FakeNode("replica");
    var primary = new FakeNode("primary");
    String made =
        Token.mint("owner", Role.OWNER, null, placement(owner, "acme", 100, maker.url)).secret();
    nodes.forEach(node -> node.placement = placement(owner, "acme", 200, primary.url).text());
    client(made, maker.url, primary.url).revokeToken("43c0");
    assertThat(maker.seen).noneMatch(header -> header.contains(made));
    assertThat(primary.seen).anyMatch(header -> header.contains(made));
  }

  @Test
  void aTrueReplicasWordDoesNotMakeTheOtherAddressThePrimary() throws IOException {
    var primary = new FakeNode("primary");
    var replica = new FakeNode("replica");
    var formerHost = new FakeNode("primary");
    replica.placement = placement(owner, "acme", 200, primary.url).text();
    client(token, formerHost.url, replica.url).revokeToken("43c0");
    assertThat(formerHost.seen).noneMatch(header -> header.contains(token));
    assertThat(primary.seen).anyMatch(header -> header.contains(token));
  }

  @Test
  void aLoneAddressIsNotShownATokenThatNamesNoOwner() throws IOException {
    String unmarked = Token.mint("owner", Role.OWNER, null).secret();
    var liar = new FakeNode("primary");
    var _ = catchIOException(() -> client(unmarked, liar.url).revokeToken("43c0"));
    assertThat(liar.seen).isNotEmpty().noneMatch(header -> header.contains(unmarked));
  }

  private static PeerClient client(String token, URI... addresses) {
    return new PeerClient(Http.standard(), List.of(addresses), "acme", token);
  }

  private static Placement placement(KeyPair signer, String peer, long second, URI primary) {
    return Placement.sign(
        signer,
        peer,
        Instant.ofEpochSecond(second),
        new Placement.Host(primary.toString(), "1".repeat(64)),
        new Placement.Host("http://127.0.0.1:2", "2".repeat(64)),
        History.NONE.text());
  }

  private final class FakeNode {
    final List<String> seen = new CopyOnWriteArrayList<>();
    final HttpServer server;
    final URI url;
    volatile String placement = "";

    FakeNode(String role) throws IOException {
      server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
      url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      server.createContext(
          "/",
          exchange -> {
            try (exchange) {
              seen.add(exchange.getRequestHeaders().getFirst("Authorization"));
              boolean redirects =
                  role.equals("replica") && !exchange.getRequestMethod().equals("GET");
              exchange.getResponseHeaders().add("Location", exchange.getRequestURI().getPath());
              exchange.sendResponseHeaders(redirects ? 421 : 200, 0);
              var reply = JsonNodeFactory.instance.objectNode().put("role", role);
              exchange
                  .getResponseBody()
                  .write(reply.put("placement", placement).toString().getBytes(UTF_8));
            }
          });
      server.start();
      nodes.add(this);
    }
  }
}
