package org.peerlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PeerClientTest {
  private static final String COLUMNS = "{\"columns\":[\"X\",\"N\"]}\n";
  private static final String OLD_ROWS = "{\"rows\":[[\"old\",1],[\"both\",2]]}\n";
  private static final String NEW_ROWS = "{\"rows\":[[\"both\",2],[\"new\",9007199254740993]]}\n";
  private static final String COMPLETE =
      "{\"status\":\"complete\",\"missing\":[],\"versions\":{\"acme\":7},\"stats\":{\"rows\":2}}\n";
  private static final List<List<Object>> NEW_ANSWER =
      List.of(List.of("both", 2L), List.of("new", 9007199254740993L));

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<URI> shownTheWholeToken = new CopyOnWriteArrayList<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();

  /** Apart from the requests, since the client probes whenever a reply takes over a second. */
  private final List<String> probes = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopNodes() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void linesOfOtherKindsAreIgnored() throws IOException {
    String progress = "{\"progress\":{\"rows\":1}}\n\n";
    Answer answer = client(node(200, COLUMNS + progress + NEW_ROWS + COMPLETE)).ask("?- q.");

    assertThat(answer.columns()).containsExactly("X", "N");
    assertThat(answer.rows()).isEqualTo(NEW_ANSWER);
    assertThat(answer.requireComplete().versions()).containsEntry("acme", 7L);
  }

  @Test
  void aStreamCutAnywhereBeforeItsEndIsNeverAnAnswer() throws IOException {
    String whole = (COLUMNS + NEW_ROWS + COMPLETE).strip();
    for (int length = 0; length < whole.length(); length++) {
      var cut = new ByteArrayInputStream(whole.substring(0, length).getBytes(UTF_8));
      assertThatThrownBy(() -> new AnswerStream(_ -> {}).read(cut)).isInstanceOf(IOException.class);
    }
    Answer answer = client(node(200, COLUMNS + OLD_ROWS)).ask("?- q.");
    assertThat(answer.outcome()).isInstanceOf(Outcome.Failed.class);
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void aVerdictThatContradictsItselfIsNeverComplete() throws IOException {
    String namesNobody = COMPLETE.replace("complete", "incomplete");
    assertThat(client(node(200, COLUMNS + NEW_ROWS + namesNobody)).ask("?- q.").outcome())
        .isInstanceOfSatisfying(
            Outcome.Incomplete.class,
            outcome -> assertThat(outcome.verdict().isComplete()).isFalse());

    String missesAPeer = COMPLETE.replace("[]", "[{\"peer\":\"smelt\"}]");
    assertThat(client(node(200, COLUMNS + NEW_ROWS + missesAPeer)).ask("?- q.").outcome())
        .isInstanceOf(Outcome.Failed.class);
  }

  @Test
  void aProofMayBeDeeperThanTheStack() throws IOException {
    int steps = 20_000;
    String chain =
        "{\"by\":\"rule\",\"from\":[{\"by\":\"fact\"},".repeat(steps) + "{}" + "]}".repeat(steps);

    Proof step = client(node(200, "{\"proof\":" + chain + "}")).why(Query.of("?- q."), List.of());
    for (int i = 0; i < steps; i++) {
      assertThat(step.from().getFirst().by()).isEqualTo("fact");
      step = step.from().getLast();
    }
    assertThat(step.from()).isEmpty();
  }

  @Test
  void aProofIsAwaitedForAsLongAsItsDeadline() throws IOException {
    Query query = Query.of("?- q.").within(Duration.ofMinutes(5));
    assertThat(PeerClient.about("/why", query, query.body()).timeout())
        .isGreaterThan(query.deadline());
  }

  @Test
  void aRetryNeverMixesTwoCopiesRows() throws IOException {
    PeerClient client = client(node(200, COLUMNS + OLD_ROWS), healthy());

    assertThat(client.ask("?- q.").rows()).isEqualTo(NEW_ANSWER);

    var streamed = new ArrayList<List<Object>>();
    assertThat(client.stream(Query.of("?- q."), streamed::addAll))
        .isInstanceOf(Outcome.Failed.class);
    assertThat(streamed).containsExactly(List.of("old", 1L), List.of("both", 2L));
  }

  @Test
  void aCopyThatIsNotServingIsPassedOver() throws IOException {
    assertThat(client(node(503, "{}"), healthy()).ask("?- q.").rows()).isEqualTo(NEW_ANSWER);
  }

  @Test
  void aNodeThatNoLongerHoldsThePeerIsPassedOver() throws IOException {
    assertThat(client(node(404, "{}"), healthy()).ask("?- q.").rows()).isEqualTo(NEW_ANSWER);
    assertThatThrownBy(() -> client(node(404, "{}"), node(404, "{}")).ask("?- q."))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void whatACopyDoesNotFindIsNotSoughtAtTheOther() throws IOException {
    URI first = node(404, "{\"error\":{\"code\":\"not_found\",\"message\":\"no such row\"}}");
    assertThatThrownBy(() -> client(first, node(503, "{}")).why(Query.of("?- q."), List.of()))
        .isInstanceOf(RefusedException.class)
        .hasMessage("no such row");
    assertThat(requests).hasSize(1);
  }

  @Test
  void aPeerIsNotCalledUnknownWhileOneOfItsAddressesGivesNoAnswer() throws IOException {
    URI left =
        node(
            404,
            "{\"error\":{\"code\":\"not_found\",\"message\":\"this node has no copy of that"
                + " peer\"}}");
    assertThatThrownBy(() -> client(node(503, "{}"), left).status())
        .isExactlyInstanceOf(IOException.class);
    assertThatThrownBy(() -> client(left, left).status()).isInstanceOf(RefusedException.class);
    assertThat(client(left, healthy()).ask("?- q.").rows()).isEqualTo(NEW_ANSWER);
  }

  @Test
  void aPausedNodeIsPassedOverLongBeforeTheDeadline() throws IOException {
    // Like a stopped process, this socket takes connections and never reads from them.
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      PeerClient client =
          client(URI.create("http://127.0.0.1:" + paused.getLocalPort()), healthy());
      assertThat(client.ask("?- q.").rows()).isEqualTo(NEW_ANSWER);
    }
  }

  @Test
  void aShortDeadlineReachesTheOneCopyThatResponds() throws IOException {
    PeerClient client = client(node(_ -> {}), node(_ -> {}), healthy());
    assertThat(client.ask(Query.of("?- q.").within(Duration.ofSeconds(2))).rows())
        .isEqualTo(NEW_ANSWER);
  }

  @Test
  void aSilentNodeDelaysOnlyOneQuery() throws IOException {
    var methods = new CopyOnWriteArrayList<String>();
    PeerClient client =
        client(node(unanswered -> methods.add(unanswered.getRequestMethod())), healthy());
    for (int i = 0; i < 3; i++) {
      assertThat(client.ask("?- q.").rows()).isEqualTo(NEW_ANSWER);
    }
    assertThat(methods).containsOnlyOnce("POST");
  }

  @Test
  void aNodeThatFallsSilentInMidAnswerIsPassedOver() throws IOException {
    URI stalls =
        node(
            exchange -> {
              if (exchange.getRequestMethod().equals("POST")) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write((COLUMNS + OLD_ROWS).getBytes(UTF_8));
                exchange.getResponseBody().flush();
              }
            });
    assertThat(client(stalls, healthy()).ask("?- q.").rows()).isEqualTo(NEW_ANSWER);
  }

  @Test
  void aPausedNodeIsWaitedForIfTheOtherIsDown() throws IOException {
    URI down = URI.create("http://127.0.0.1:1");
    assertThat(client(paused(COLUMNS + NEW_ROWS + COMPLETE), down).ask("?- q.").rows())
        .isEqualTo(NEW_ANSWER);
    assertThat(client(paused("{\"members\":[\"acme\"]}"), down).members()).containsExactly("acme");
  }

  @Test
  void aPausedNodeIsAskedAgainIfTheOtherCannotServe() throws IOException {
    URI waiting = node(503, "{}");
    assertThat(client(paused(COLUMNS + NEW_ROWS + COMPLETE), waiting).ask("?- q.").rows())
        .isEqualTo(NEW_ANSWER);
    assertThat(client(paused("{\"members\":[\"acme\"]}"), waiting).members())
        .containsExactly("acme");
  }

  /** It fails every probe, and takes longer over a request than a probe waits. */
  private URI paused(String body) throws IOException {
    return node(
        exchange -> {
          if (!exchange.getRequestURI().getPath().equals("/healthz")) {
            LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());
            reply(exchange, 200, body);
          }
        });
  }

  @Test
  void aSlowQueryAtALiveNodeIsWaitedFor() throws IOException {
    URI slow =
        node(
            exchange -> {
              if (exchange.getRequestMethod().equals("POST")) {
                LockSupport.parkNanos(Duration.ofMillis(1200).toNanos());
              }
              reply(exchange, 200, COLUMNS + NEW_ROWS + COMPLETE);
            });
    assertThat(client(slow, node(503, "{}")).ask("?- q.").rows()).isEqualTo(NEW_ANSWER);
  }

  @Test
  void aRefusedQueryIsAskedAgainWithTheTimeThatIsLeft() throws IOException {
    List<Long> allowed = new CopyOnWriteArrayList<>();
    URI busyAtFirst =
        node(
            exchange -> {
              allowed.add(
                  Json.MAPPER.readTree(exchange.getRequestBody()).path("deadline_ms").asLong());
              allowed.remove(Long.valueOf(0)); // A probe.
              boolean isBusy = allowed.size() < 2;
              reply(exchange, isBusy ? 429 : 200, isBusy ? "{}" : COLUMNS + NEW_ROWS + COMPLETE);
            });

    assertThat(client(busyAtFirst).ask("?- q.").rows()).isEqualTo(NEW_ANSWER);
    assertThat(allowed).hasSize(2).startsWith(30_000L);
    assertThat(allowed.getLast()).isLessThanOrEqualTo(29_000);
  }

  @Test
  void aProofIsAskedForAgainWithTheTimeThatIsLeft() throws IOException {
    List<Long> allowed = new CopyOnWriteArrayList<>();
    URI busyAtFirst =
        node(
            exchange -> {
              allowed.add(
                  Json.MAPPER.readTree(exchange.getRequestBody()).path("deadline_ms").asLong());
              allowed.remove(Long.valueOf(0)); // A probe.
              reply(
                  exchange,
                  allowed.size() < 2 ? 429 : 404,
                  "{\"error\":{\"code\":\"not_found\",\"retry_after_ms\":100}}");
            });

    assertThatThrownBy(() -> client(busyAtFirst).why(Query.of("?- q."), List.of()))
        .isInstanceOfSatisfying(RefusedException.class, e -> assertThat(e.status()).isEqualTo(404));
    assertThat(allowed).hasSize(2).startsWith(30_000L);
    assertThat(allowed.getLast()).isLessThanOrEqualTo(29_900);
  }

  @Test
  void aRefusalStandsIfWaitingItOutWouldLeaveLittleTime() throws IOException {
    Query brief = Query.of("?- q.").within(Duration.ofMillis(3100));

    assertThat(client(node(429, "{}")).ask(brief).outcome())
        .isEqualTo(new Outcome.Busy(Duration.ofSeconds(3)));
    assertThat(requests).hasSize(1);
  }

  @Test
  void aRefusedQueryIsAskedAgainInItsLastQuarter() throws IOException {
    assertThat(askUntilTheLastQuarter(COMPLETE).rows()).isEqualTo(NEW_ANSWER);
  }

  @Test
  void aRefusalStandsIfATryInTheLastQuarterRunsOutOfTime() throws IOException {
    String ranOut =
        COMPLETE
            .replace("complete", "incomplete")
            .replace("[]", "[{\"peer\":\"smelt\",\"reason\":\"deadline\",\"detail\":\"\"}]");

    Answer answer = askUntilTheLastQuarter(ranOut);

    assertThat(answer.outcome()).isEqualTo(new Outcome.Busy(Duration.ofSeconds(1)));
    assertThat(answer.rows()).isEmpty();
    assertThat(requests).hasSize(1);
  }

  /** Notes only the request that was answered. */
  private Answer askUntilTheLastQuarter(String verdict) throws IOException {
    URI busyForLong =
        node(
            exchange -> {
              long left =
                  Json.MAPPER
                      .readTree(exchange.getRequestBody())
                      .path("deadline_ms")
                      .asLong(Long.MAX_VALUE);
              if (left >= 2000) {
                reply(exchange, 429, "{\"error\":{\"retry_after_ms\":100}}");
              } else {
                requests.add("with " + left);
                reply(exchange, 200, COLUMNS + NEW_ROWS + verdict);
              }
            });
    return client(busyForLong).ask(Query.of("?- q.").within(Duration.ofSeconds(8)));
  }

  @Test
  void busyAndInvalidAreNotTriedElsewhere() throws IOException {
    assertThat(client(node(429, "{}"), healthy()).askingOnce().ask("?- q.").outcome())
        .isEqualTo(new Outcome.Busy(Duration.ofSeconds(3)));

    URI refuses = node(400, "{\"error\":{\"code\":\"invalid\",\"message\":\"no\",\"line\":2}}");
    assertThatThrownBy(() -> client(refuses, healthy()).ask("?- q."))
        .isInstanceOfSatisfying(RefusedException.class, e -> assertThat(e.line()).hasValue(2));
  }

  @Test
  void aWriteFollowsTheReplicaToThePrimaryWithItsTokenAndBody() throws IOException {
    URI primary = node(200, "{\"version\":8,\"rows\":1}");
    PeerClient client = client(redirect(primary + "/v1/peers/acme/facts/part"));

    var loaded = client.load("part", () -> new ByteArrayInputStream("id\na\n".getBytes(UTF_8)));

    assertThat(loaded).isEqualTo(new PeerClient.Loaded(8, 1));
    assertThat(requests).containsExactly("/v1/peers/acme/facts/part Bearer secret id\na\n");
  }

  @Test
  void aWriteWhoseFateIsUnknownIsNotSentAgain() throws IOException {
    PeerClient client = client(node(503, "{}"), node(200, "{\"version\":8}"));

    assertThatThrownBy(() -> client.write(new Changes().add("part", "a")))
        .isInstanceOf(RefusedException.class);
    assertThat(requests).hasSize(1);
  }

  @Test
  void aTokenNeverLeavesTheMachineInTheClear() throws IOException {
    assertThatThrownBy(() -> client(URI.create("http://example.org:7400")))
        .hasMessageContaining("https");
    PeerClient redirected = client(redirect("http://example.org/"));
    assertThatThrownBy(() -> redirected.installRules("")).hasMessageContaining("exposed");
  }

  @Test
  void anUploadThatLosesItsConnectionSaysWhereToFindTheCause() throws IOException {
    PeerClient client = client(node(HttpExchange::close));
    assertThatThrownBy(() -> client.load("e", () -> new ByteArrayInputStream(new byte[9])))
        .hasMessageContainingAll("the connection ended with no reply", "its log says why");
  }

  @Test
  @Timeout(60)
  void aWriteEndsIfItsNodeIsGoneWithoutClosingTheConnection() throws Exception {
    var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    PeerClient client = client(URI.create("http://127.0.0.1:" + listener.getLocalPort()));
    var write = new FutureTask<>(() -> client.installRules(""));
    Thread.startVirtualThread(write);

    try (var _ = listener.accept()) {
      listener.close();
      assertThatThrownBy(write::get).hasMessageContaining("may or may not have saved");
    }
  }

  @Test
  void theWholeTokenGoesWithNoRead() throws IOException {
    String token = Tokens.PREFIX + "whole";
    var client =
        new PeerClient(Http.standard(), List.of(node(503, "{}"), healthy()), "acme", token);
    assertThat(client.ask("?- q.").rows()).isEqualTo(NEW_ANSWER);
    client.status();
    assertThat(requests).hasSize(4).allMatch(request -> request.contains(Tokens.readOnly(token)));
    assertThat(probes).allMatch(probe -> probe.contains(Tokens.readOnly(token)));
    assertThat(Tokens.readOnly(token)).doesNotContain("whole");
  }

  @Test
  void theWholeTokenGoesOnlyToThePrimaryWhicheverIsListedFirst() throws IOException {
    URI primary = copy("primary", 200, "{\"version\":8}");
    URI replica = copy("replica", 200, "{}");
    assertThat(owner(Tokens.markOf(primary), replica, primary).installRules("")).isEqualTo(8);
    assertThat(owner(Tokens.markOf(primary), primary, replica).installRules("")).isEqualTo(8);
    for (String unproven : List.of("", Tokens.markOf(replica))) {
      assertThatThrownBy(() -> owner(unproven, replica, primary).installRules(""))
          .hasMessageContaining("nothing was sent");
    }
    assertThat(shownTheWholeToken).containsExactly(primary, primary);
  }

  @Test
  void aReplicaThatSaysThatItIsThePrimaryIsNotShownTheWholeToken() throws IOException {
    URI primary = copy("primary", 200, "{\"version\":8}");
    URI liar = copy("primary", 200, "{\"version\":9}");
    URI down = node(503, "{}");
    assertThat(owner(Tokens.markOf(primary), liar, primary).installRules("")).isEqualTo(8);
    for (PeerClient client :
        List.of(
            owner("", liar, primary),
            owner("", liar, down),
            owner(Tokens.markOf(down), liar, down))) {
      assertThatThrownBy(() -> client.installRules("")).hasMessageContaining("nothing was sent");
    }
    assertThat(shownTheWholeToken).containsExactly(primary);
  }

  @Test
  void aReplicaThatIsGivenAloneIsAskedWhereThePrimaryIs() throws IOException {
    URI primary = copy("primary", 200, "{\"version\":8}");
    assertThat(
            owner(Tokens.markOf(primary), copy("replica", 421, primary + "/rules"))
                .installRules(""))
        .isEqualTo(8);
    assertThat(shownTheWholeToken).containsExactly(primary);
  }

  @Test
  void aRevocationThatThePrimaryDoesNotConfirmFailsAndShowsTheReplicaNothing() throws IOException {
    URI primary = copy("primary", 503, "{}");
    PeerClient client = owner(Tokens.markOf(primary), primary, node(200, "{}"));
    assertThatThrownBy(() -> client.revokeToken("43c0")).isInstanceOf(IOException.class);
    assertThat(shownTheWholeToken).containsExactly(primary);
    assertThat(requests).isEmpty();
  }

  @Test
  @Timeout(20)
  void anyReadMovesOnFromASilentNode() throws IOException {
    URI silent = node(_ -> {});
    assertThat(client(silent, node(200, "{\"members\":[\"acme\"]}")).members())
        .containsExactly("acme");
    try (var backup = client(silent, node(200, "zip")).backup()) {
      assertThat(backup).hasContent("zip");
    }
  }

  @Test
  void anyReadMovesOnFromAProxyWhoseNodeIsDown() throws IOException {
    for (int status : List.of(502, 503, 504)) {
      URI proxy = node(status, "<html>Bad Gateway</html>");
      assertThat(client(proxy, node(200, "p(1).")).rules()).isEqualTo("p(1).");
      try (var backup = client(proxy, node(200, "zip")).backup()) {
        assertThat(backup).hasContent("zip");
      }
    }
  }

  @Test
  void aProxysRefusalIsNoSignOfLife() throws IOException {
    URI proxy = node(502, "<html>Bad Gateway</html>");
    URI stopping = node(503, "{\"error\":{\"code\":\"unavailable\"}}");
    var copies = new Copies(Http.standard(), List.of(proxy, stopping), "acme", "secret", false);
    assertThat(copies.responds(proxy)).isFalse();
    assertThat(copies.responds(stopping)).isTrue();
  }

  private static PeerClient owner(String mark, URI... nodes) {
    return new PeerClient(Http.standard(), List.of(nodes), "acme", Tokens.PREFIX + "whole" + mark);
  }

  /** It says that it has this role, and gives every other request that status and body. */
  private URI copy(String role, int status, String body) throws IOException {
    return node(
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          if (exchange.getRequestHeaders().getFirst("Authorization").contains(Tokens.PREFIX)) {
            shownTheWholeToken.add(
                URI.create("http://127.0.0.1:" + exchange.getLocalAddress().getPort()));
          }
          if (exchange.getRequestURI().getPath().endsWith("/status")) {
            reply(exchange, 200, "{\"role\":\"" + role + "\"}");
          } else {
            exchange.getResponseHeaders().add("Location", body);
            reply(exchange, status, body);
          }
        });
  }

  private static PeerClient client(URI... nodes) {
    return new PeerClient(Http.standard(), List.of(nodes), "acme", "secret");
  }

  private URI healthy() throws IOException {
    return node(200, COLUMNS + NEW_ROWS + COMPLETE);
  }

  private URI redirect(String location) throws IOException {
    return node(
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.getResponseHeaders().add("Location", location);
          reply(exchange, 421, "");
        });
  }

  private URI node(int status, String body) throws IOException {
    return node(
        exchange -> {
          String path = exchange.getRequestURI().getPath();
          List<String> log = path.equals("/healthz") ? probes : requests;
          log.add(
              String.join(
                  " ",
                  path,
                  exchange.getRequestHeaders().getFirst("Authorization"),
                  new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
          exchange.getResponseHeaders().add("Retry-After", "3");
          reply(exchange, status, body);
        });
  }

  private URI node(HttpHandler handler) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", handler);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
