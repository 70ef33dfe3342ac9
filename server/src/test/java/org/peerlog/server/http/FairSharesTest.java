package org.peerlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.access.TwoCopies.eventually;
import static org.peerlog.server.http.TestApi.COMPLETE;
import static org.peerlog.server.http.TestApi.QUERY;
import static org.peerlog.server.http.TestApi.ROOMY;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.access.Issuer;
import org.peerlog.server.http.exchange.HttpLimits;
import org.peerlog.server.http.exchange.Json;

/** Whatever one token takes of a node's memory, time or connections, the others are served. */
class FairSharesTest {
  private static final int MIB = 1 << 20;

  private final List<Socket> held = new ArrayList<>();
  private Path folder;

  @BeforeEach
  void start(@TempDir Path scratch) {
    folder = scratch;
  }

  @AfterEach
  void hangUp() throws IOException {
    for (Socket socket : held) {
      socket.close();
    }
  }

  @Test
  void oneTokensIdleConnectionsMakeRoomForOthers() throws Exception {
    try (var api = new TestApi(folder, new HttpLimits(1, 20, MIB, 2, Duration.ofMinutes(1)))) {
      var early = api.query(QUERY);
      TestApi.Asked asked = api.asked();
      for (int i = 0; i < 100; i++) {
        held.add(
            api.connect(
                "GET /v1/peers/acme/status HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n"
                    .formatted(api.tokens.owner)));
        assertThat(new String(held.getLast().getInputStream().readNBytes(12), UTF_8))
            .endsWith("200");
      }
      assertThat(api.call("GET /status", api.tokens.auditor, "").status()).isEqualTo(200);
      assertThat(api.metrics.get("peerlog.http.connections").gauge().value())
          .isLessThanOrEqualTo(20);
      asked.listener().verdict(COMPLETE);
      assertThat(last(early.get()).path("status").asText()).isEqualTo("complete");
    }
  }

  @Test
  void oneTokensUnfinishedBodiesGiveWayToAnothersLargeRequest() throws Exception {
    try (var api = new TestApi(folder, ROOMY, 16 * MIB)) {
      for (int i = 0; i < 30; i++) {
        held.add(api.connect(api.head("/query", "Content-Length: " + MIB)));
        try {
          held.getLast().getOutputStream().write(new byte[MIB - 1]);
        } catch (SocketException _) {
          // It was refused.
        }
      }
      eventually(() -> api.memory.heldBytes() > 10 * MIB);
      var answer = api.query(QUERY + " ".repeat(MIB / 5));
      api.asked().listener().verdict(COMPLETE);
      assertThat(last(answer.get()).path("status").asText()).isEqualTo("complete");
      hangUp();
      eventually(() -> api.memory.heldBytes() == 0);
    }
  }

  @Test
  void stalledUploadsDoNotKeepOthersWaiting() throws Exception {
    try (var api = new TestApi(folder, new HttpLimits(1, 100, MIB, 2, Duration.ofHours(1)))) {
      for (int i = 0; i < 3; i++) {
        held.add(api.connect(api.head("/facts/e", "Content-Length: 99") + "n,t\n1,"));
      }
      eventually(() -> api.memory.heldBytes() > MIB);
      assertThat(api.asOwner("POST /facts/e", "n,t\n1,whole").status()).isEqualTo(200);
    }
  }

  @Test
  void revokingATokenEndsItsQueriesAndNoOthers() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      JsonNode dana = api.asOwner("POST /tokens", "{\"name\": \"dana\"}").json();
      Socket begun =
          api.connect(
              api.head("/query", "Content-Length: " + QUERY.length())
                      .replace(api.tokens.owner, dana.get("token").asText())
                  + QUERY);
      held.add(begun);
      TestApi.Asked danas = api.asked();
      assertThat(new String(begun.getInputStream().readNBytes(12), UTF_8)).endsWith("200");
      var other = api.query(QUERY);
      TestApi.Asked others = api.asked();

      api.asOwner("DELETE /tokens/" + dana.get("id").asText(), "");
      assertThat(new String(begun.getInputStream().readAllBytes(), UTF_8))
          .contains("\"reason\":\"denied\"", "the token was revoked");
      assertThat(danas.cancelled()).isTrue();
      others.listener().verdict(COMPLETE);
      assertThat(last(other.get()).path("status").asText()).isEqualTo("complete");
    }
  }

  @ParameterizedTest(name = "a JWT, and not an owner''s proof: {0}")
  @ValueSource(booleans = {true, false})
  void aQueryEndsWhenItsSignedTokenExpires(boolean isJwt) throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      String token =
          isJwt ? api.issuer.sign(Issuer.goodClaims()) : api.tokens.ownersProof(Instant.now());
      Socket begun =
          api.connect(
              api.head("/query", "Content-Length: " + QUERY.length())
                      .replace(api.tokens.owner, token)
                  + QUERY);
      held.add(begun);
      TestApi.Asked asked = api.asked();
      assertThat(new String(begun.getInputStream().readNBytes(12), UTF_8)).endsWith("200");

      api.skewMillis.set(601_000);
      assertThat(new String(begun.getInputStream().readAllBytes(), UTF_8))
          .contains("\"reason\":\"denied\"");
      assertThat(asked.cancelled()).isTrue();
    }
  }

  @Test
  void theLongestTextInEveryRowArrivesWholeAndInOrder() throws Exception {
    try (var api = new TestApi(folder, ROOMY, 64 * MIB)) {
      api.isOnProvisionalAdmission = true; // So that all the rows wait.
      String note = "é\"".repeat(2730);
      var answer = api.query("{\"query\": \"?- e(N, T).\", \"deadline_ms\": 600000}");
      TestApi.Asked asked = api.asked();
      for (int n = 0; n < 2000; n++) {
        asked.listener().rows(List.of(Row.of(Value.of(n), Value.of(note))));
      }
      asked.listener().verdict(COMPLETE);

      Iterator<JsonNode> lines = answer.get();
      int rows = 0;
      JsonNode line = lines.next();
      for (; !line.has("status"); line = lines.next()) {
        for (JsonNode row : line.path("rows")) {
          assertThat(row.get(0).asInt()).isEqualTo(rows++);
          assertThat(row.get(1).asText()).isEqualTo(note);
        }
      }
      assertThat(rows).isEqualTo(2000);
      assertThat(line.get("status").asText()).isEqualTo("complete");
    }
  }

  @Test
  void planningEndsWhenItsClientHangsUp() throws Exception {
    try (var api = new TestApi(folder, ROOMY, 1L << 40)) {
      String body = bodyOf(endlessPlanning(), 86_400_000);
      held.add(api.connect(api.head("/explain", "Content-Length: " + body.length()) + body));
      eventually(() -> api.memory.heldBytes() > 4 * MIB);
      assertThat(api.asOwner("POST /explain", QUERY).status()).isEqualTo(200);
      hangUp();
      eventually(() -> api.memory.heldBytes() == 0);
    }
  }

  @Test
  void planningEndsAtItsDeadlineAndNeverReachesTheEngine() throws Exception {
    try (var api = new TestApi(folder, ROOMY, 1L << 40)) {
      JsonNode end = last(api.query(bodyOf(endlessPlanning(), 1000)).get());
      // On a machine so busy that it mostly waited, it is refused instead.
      assertThat(end.at("/missing/0/reason").asText() + end.at("/error/code").asText())
          .isIn("deadline", "busy");
      eventually(() -> api.memory.heldBytes() == 0);
    }
  }

  @Test
  void planningThatOutgrowsItsMemoryIsTooLarge() throws Exception {
    try (var api = new TestApi(folder, ROOMY, 16 * MIB)) {
      assertThat(api.asOwner("POST /explain", bodyOf(endlessPlanning(), 600_000)).status())
          .isEqualTo(413);
      assertThat(api.asOwner("POST /query", bodyOf(endlessPlanning(), 600_000)).status())
          .isEqualTo(413);
    }
  }

  @Test
  void rulesThatWouldTakeTooMuchMemoryAreNeverInstalled() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      assertThat(api.asOwner("PUT /rules", "p(1).".repeat(40_000)).status()).isEqualTo(413);
      assertThat(api.copy.writes).isEmpty();
      assertThat(api.asOwner("PUT /rules", "p(1).".repeat(20_000)).status()).isEqualTo(200);
    }
  }

  /** Each of forty layers calls the next in two ways, which doubles the binding patterns. */
  private static String endlessPlanning() {
    var rules = new StringBuilder();
    for (int layer = 0; layer < 40; layer++) {
      rules.append(
          "r%1$d(%3$s) :- r%2$d(%3$s). r%1$d(%3$s) :- r%2$d(%4$s), X%1$d = 1. "
              .formatted(layer, layer + 1, terms(-1), terms(layer)));
    }
    return rules + "r40(1" + ",1".repeat(39) + "). ?- r0(" + terms(-1) + ").";
  }

  private static String terms(int constant) {
    return IntStream.range(0, 40)
        .mapToObj(i -> i == constant ? "1" : "X" + i)
        .collect(joining(","));
  }

  private static String bodyOf(String query, int deadlineMillis) {
    return Json.object().put("query", query).put("deadline_ms", deadlineMillis).toString();
  }

  private static JsonNode last(Iterator<JsonNode> lines) {
    JsonNode line = lines.next();
    while (lines.hasNext()) {
      line = lines.next();
    }
    return line;
  }
}
