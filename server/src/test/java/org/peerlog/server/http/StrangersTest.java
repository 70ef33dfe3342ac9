package org.peerlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.access.TwoCopies.eventually;
import static org.peerlog.server.http.TestApi.ROOMY;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.peer.access.Issuer;

/** What a client with no token makes a node hold is small, and goes with its connection. */
class StrangersTest {
  private static final String HEALTH = "GET /healthz HTTP/1.1\r\nHost: x\r\n";
  private static final String SCRAPE = "GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n";
  private static final String LAST = "Connection: close\r\n\r\n";

  private final CompletableFuture<Integer> scrapesMayEnd = new CompletableFuture<>();
  private final AtomicInteger scrapes = new AtomicInteger();
  private TestApi api;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    api = new TestApi(folder, ROOMY);
    Gauge.builder("slow", () -> scrapes.incrementAndGet() + scrapesMayEnd.join())
        .register(api.metrics);
  }

  @AfterEach
  void stop() throws IOException {
    scrapesMayEnd.complete(0);
    api.close();
  }

  @Test
  void aRequestHasAtMostAHundredHeaders() throws IOException {
    try (Socket most = api.connect(HEALTH + "a:b\r\n".repeat(98) + LAST);
        Socket more = api.connect(HEALTH + "a:b\r\n".repeat(99) + LAST)) {
      assertThat(replies(most)).startsWith("HTTP/1.1 200");
      assertThat(replies(more)).startsWith("HTTP/1.1 431");
    }
  }

  @Test
  void trailersCountAsHeaders() throws IOException {
    String trailers = "2\r\n{}\r\n0\r\n" + "a:b\r\n".repeat(200) + "\r\n";
    try (Socket client = api.connect(api.head("/facts", "Transfer-Encoding: chunked") + trailers)) {
      assertThat(replies(client)).doesNotStartWith("HTTP/1.1 200");
      assertThat(api.copy.writes).isEmpty();
    }
  }

  @Test
  void pipelinedRequestsAreAnsweredOneAfterAnother() throws IOException {
    String invited =
        api.head("/facts", "Expect: 100-continue\r\nContent-Length: 2").replace("close", "open");
    String several = SCRAPE + (HEALTH + "a:b\r\n\r\n").repeat(200) + invited + "{}";
    try (Socket client = api.connect(several + HEALTH + LAST)) {
      eventually(() -> scrapes.get() == 1);
      scrapesMayEnd.complete(0);
      assertThat(Pattern.compile("HTTP/1.1 200").matcher(replies(client)).results()).hasSize(203);
    }
  }

  @Test
  void aClientThatRunsFarAheadOfItsRepliesIsDropped() throws IOException {
    try (Socket client = api.connect(SCRAPE + "GET / HTTP/1.1\r\n\r\n".repeat(2000))) {
      client.setSoTimeout(10_000);
      assertThat(replies(client)).isEmpty();
    }
  }

  @Test
  void aRequestThatWaitsForItsTurnGoesWithItsConnection() throws Exception {
    try (Socket _ = api.connect(SCRAPE)) {
      eventually(() -> scrapes.get() == 1);
      for (int i = 0; i < 20; i++) {
        api.connect(SCRAPE).close();
      }
      eventually(() -> refusals() == 20);
      scrapesMayEnd.complete(0);
      assertThat(api.call("GET //metrics", "", "").status()).isEqualTo(200);
      assertThat(scrapes).hasValue(2);
    }
  }

  @Test
  void aForgedJwtThatWaitsForItsTurnGoesWithItsConnection() throws Exception {
    String forged =
        "GET /v1/peers/acme/status HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer a.b.c\r\n\r\n";
    synchronized (requireNonNull(api.services.access().identityProviders().get("acme"))) {
      for (int i = 0; i < 20; i++) {
        api.connect(forged).close();
      }
      eventually(() -> refusals() >= 19); // One may have the turn.
    }
  }

  /** Were the body parsed, its mistake would end the connection before the 401. */
  @Test
  void aBodyIsNotParsedWhileItsTokenIsBeingChecked() throws IOException {
    String head =
        api.head("/facts", "Transfer-Encoding: chunked").replace(api.tokens.owner, "a.b.c");
    try (Socket client = api.connect(head + "1\r\na\r\n".repeat(50) + "no size\r\n")) {
      assertThat(client.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 401");
    }
  }

  @Test
  void aLargeBodyWaitsForItsJwtAndIsThenReadWhole() throws Exception {
    String jwt = api.issuer.sign(Issuer.goodClaims());
    String body = " ".repeat(900_000) + TestApi.QUERY;
    assertThat(api.call("POST /explain", "a.b.c", body).status()).isEqualTo(401);
    assertThat(api.call("POST /explain", jwt, body).status()).isEqualTo(200);
  }

  @Test
  void aClientWithANewJwtIsInvitedToSendItsBody() throws Exception {
    String head =
        api.head("/explain", "Expect: 100-continue\r\nContent-Length: " + TestApi.QUERY.length())
            .replace(api.tokens.owner, api.issuer.sign(Issuer.goodClaims()));
    try (Socket client = api.connect(head)) {
      assertThat(client.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");
      client.getOutputStream().write(TestApi.QUERY.getBytes(UTF_8));
      assertThat(replies(client)).contains("HTTP/1.1 200");
    }
  }

  /** Replies that were made faster than they left would pile up, and their client be dropped. */
  @Test
  void aRequestIsNotParsedUntilTheReplyBeforeItHasLeft() throws IOException {
    String several = "GET /nothing HTTP/1.1\r\nHost: x\r\n\r\n".repeat(800);
    try (Socket client = api.connect(several + HEALTH + LAST)) {
      assertThat(Pattern.compile("HTTP/1.1 404").matcher(replies(client)).results()).hasSize(800);
    }
  }

  private double refusals() {
    return api.metrics.find("peerlog.http.refusals").counters().stream()
        .mapToDouble(Counter::count)
        .sum();
  }

  private static String replies(Socket client) throws IOException {
    try {
      return new String(client.getInputStream().readAllBytes(), UTF_8);
    } catch (SocketException reset) {
      return "";
    }
  }
}
