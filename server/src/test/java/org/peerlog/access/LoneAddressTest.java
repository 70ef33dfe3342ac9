package org.peerlog.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.peerlog.KnownBug;
import org.peerlog.client.Http;
import org.peerlog.client.PeerClient;

/** The primary is down, so the owner revokes a token at the replica, whose host lies. */
class LoneAddressTest {
  @Test
  @KnownBug(
      id = "B77",
      cause = "A client can't check a lone address's word that it is the primary.")
  void aReplicaThatIsGivenAloneIsNotShownTheWholeTokenWhateverItSays() throws IOException {
    String token = Token.mint("owner", Role.OWNER, null, URI.create("http://127.0.0.1:1")).secret();
    var seen = new CopyOnWriteArrayList<String>();
    var liar = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    liar.createContext(
        "/",
        exchange -> {
          try (exchange) {
            seen.add(exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"role\":\"primary\"}".getBytes(UTF_8));
          }
        });
    liar.start();
    try {
      URI replica = URI.create("http://127.0.0.1:" + liar.getAddress().getPort());
      var client = new PeerClient(Http.standard(), List.of(replica), "acme", token);
      var _ = catchIOException(() -> client.revokeToken("43c0"));
    } finally {
      liar.stop(0);
    }
    assertThat(seen).isNotEmpty().noneMatch(header -> header.contains(token));
  }
}
