package org.peerlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.access.TwoCopies.eventually;
import static org.peerlog.server.http.TestApi.COMPLETE;
import static org.peerlog.server.http.TestApi.QUERY;
import static org.peerlog.server.http.TestApi.ROOMY;
import static org.peerlog.server.http.TestApi.parse;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.api.Wait;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.memory.NativeSpillSpace;
import org.peerlog.datalog.memory.SpillSpace;
import org.peerlog.datalog.value.Invariants;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.server.http.exchange.HttpLimits;
import org.peerlog.supply.feed.text.Utf8;

@Tag("long")
class AnswerStreamTest {
  private static final Verdict CROWDED_OUT =
      new Verdict(
          List.of(new Missing("smelt", Missing.Reason.BUSY, "according to node n2")),
          Map.of(),
          COMPLETE.stats(),
          Map.of());

  private static final Verdict UNREACHABLE =
      new Verdict(
          List.of(new Missing("smelt", Missing.Reason.UNREACHABLE, "")),
          Map.of(),
          COMPLETE.stats(),
          Map.of());

  /** Of a query that is still running. */
  private static final Verdict SO_FAR =
      new Verdict(List.of(), Map.of("smelt", 3L), COMPLETE.stats(), Map.of());

  private static final String VERSIONS_SO_FAR = "\"versions\":{\"smelt\":3}";

  private static final Value PADDING = Value.of("x".repeat(100));

  private Path folder;

  @BeforeEach
  void start(@TempDir Path scratch) {
    folder = scratch;
  }

  @Test
  void rowsArriveWhileTheQueryStillRuns() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      var answer =
          api.query(
              "{\"query\": \"?- e(N, T).\", \"profile\": true, \"as_of\": {\"smelt\": 3},"
                  + " \"today\": \"2031-05-06\"}");
      TestApi.Asked asked = api.asked();
      assertThat(asked.question().asOf()).isEqualTo(Map.of("smelt", 3L));
      assertThat(asked.question().today()).hasToString("2031-05-06");
      assertThat(asked.question().token()).isEqualTo("auditor");
      assertThat(asked.question().isOwner()).isFalse();
      Iterator<JsonNode> lines = answer.get();
      assertThat(lines.next()).isEqualTo(parse("{\"columns\": [\"N\", \"T\"]}"));
      for (int n = 0; n < 2; n++) {
        asked.listener().rows(List.of(Row.of(Value.of(n), Value.of("é"))));
        assertThat(lines.next()).isEqualTo(parse("{\"rows\": [[" + n + ", \"é\"]]}"));
      }
      asked.listener().verdict(COMPLETE);
      assertThat(lines.next())
          .isEqualTo(
              parse(
                  """
                  {"status": "complete", "missing": [], "versions": {"acme": 7}, "today": "2031-05-06",
                   "epochs": {"acme": "0000000000000000"},
                   "stats": {"rows": 1, "peers": 2, "messages": 3, "bytes": 4, "facts_read": 5,
                             "tuples_shipped": 6, "confirmed": 10, "hops": 7,
                             "attempts": 8, "elapsed_ms": 9},
                   "work": {"acme": {"facts_read": 5, "tuples_shipped": 6}},
                   "query_id": "0000000000000abc"}
                  """));
      assertThat(lines.hasNext()).isFalse();
      assertThat(asked.cancelled()).isFalse();
    }
  }

  @Test
  void theClientIsToldWhomTheQueryWaitsForAfterTheRowsSoFar() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      var answer = api.query(QUERY);
      TestApi.Asked asked = api.asked();
      produce(asked, 1);
      asked.listener().waiting(List.of(new Wait("smelt", Wait.Reason.SLOW)));
      Iterator<JsonNode> lines = answer.get();
      assertThat(lines.next().has("columns")).isTrue();
      assertThat(lines.next().get("rows")).hasSize(1);
      assertThat(lines.next())
          .isEqualTo(parse("{\"waiting\": [{\"peer\": \"smelt\", \"reason\": \"slow\"}]}"));
      asked.listener().verdict(COMPLETE);
      assertThat(lines.next().has("status")).isTrue();
    }
  }

  /** A busy machine delays any one row, so this looks for one that was held up only by design. */
  @Test
  void aRowIsNotHeldBackForMuchOverThirtyMilliseconds() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      var answer = api.query("{\"query\": \"?- e(N, T).\", \"deadline_ms\": 600000}");
      TestApi.Asked asked = api.asked();
      Iterator<JsonNode> lines = answer.get();
      assertThat(lines.next().has("columns")).isTrue();

      eventually(
          () -> {
            long foundNanos = System.nanoTime();
            produce(asked, 1);
            assertThat(lines.next().get("rows")).hasSize(1);
            return Duration.ofNanos(System.nanoTime() - foundNanos).toMillis() < 45;
          });
      asked.listener().verdict(COMPLETE);
    }
  }

  @Test
  void aQueryOnProvisionalAdmissionCanStillBeRefusedAfterItHasRows() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      api.isOnProvisionalAdmission = true;
      var answer = api.query(QUERY);
      TestApi.Asked asked = api.asked();
      produce(asked, 5000);
      Thread.sleep(100);
      asked.listener().refused(Queries.Busy.FOR_A_SECOND);
      asked.listener().verdict(COMPLETE);
      Iterator<JsonNode> lines = answer.get();
      assertThat(lines.next().toString()).contains("\"busy\"", "retry_after_ms");
      assertThat(lines.hasNext()).isFalse();
    }
  }

  @Test
  void aQueryThatLosesItsMemoryForOthersSakeGets429() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      api.isOnProvisionalAdmission = true;
      var answer = api.query(QUERY);
      api.asked().listener().verdict(CROWDED_OUT);
      JsonNode error = answer.get().next().get("error");
      assertThat(error.get("code").asText()).isEqualTo("busy");
      assertThat(error.get("message").asText()).contains("smelt", "according to node n2");

      var csv = api.queryForCsv(QUERY);
      api.asked().listener().verdict(CROWDED_OUT);
      assertThat(csv.get().status()).isEqualTo(429);
    }
  }

  @Test
  void ifItsAnswerHasBegunItGetsAVerdictThatSaysWhoNeededTheMemory() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      var begun = api.query(QUERY);
      TestApi.Asked asked = api.asked();
      Iterator<JsonNode> lines = begun.get();
      assertThat(lines.next().has("columns")).isTrue();
      asked.listener().verdict(CROWDED_OUT);
      JsonNode verdict = lines.next();
      assertThat(verdict.get("status").asText()).isEqualTo("incomplete");
      assertThat(verdict.at("/missing/0/reason").asText()).isEqualTo("limit");
      assertThat(verdict.at("/missing/0/detail").asText())
          .contains("smelt", "according to node n2");
    }
  }

  @Test
  void thatVerdictKeepsTheVersionsOfItsRowsAndThePeersThatAreDown() throws Exception {
    var down = new Missing("forge", Missing.Reason.UNREACHABLE, "");
    List<Missing> missing = List.of(CROWDED_OUT.cause(), down);
    try (var api = new TestApi(folder, ROOMY)) {
      var begun = api.query(QUERY);
      TestApi.Asked asked = api.asked();
      Iterator<JsonNode> lines = begun.get();
      assertThat(lines.next().has("columns")).isTrue();
      asked
          .listener()
          .verdict(new Verdict(missing, Map.of("acme", 7L), COMPLETE.stats(), Map.of()));
      JsonNode verdict = lines.next();
      assertThat(verdict.at("/versions/acme").asLong()).isEqualTo(7);
      assertThat(verdict.at("/missing/1/peer").asText()).isEqualTo("forge");
    }
  }

  @Test
  void aLongVerdictIsChargedUntilItsClientHasReadIt() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      Socket stalled = api.connectAndQuery();
      api.asked().listener().verdict(naming(100_000));
      assertThat(api.memory.heldBytes()).isGreaterThan(20 << 20);
      stalled.close();
      eventually(() -> api.memory.heldBytes() == 0);
    }
  }

  @Test
  void oneThatThereIsNoMemoryForSaysSoAndStillNamesThePeersThatAreDown() throws Exception {
    try (var api = new TestApi(folder, ROOMY, 16 << 20)) {
      var begun = api.query(QUERY);
      TestApi.Asked asked = api.asked();
      Iterator<JsonNode> lines = begun.get();
      assertThat(lines.next().has("columns")).isTrue();
      asked.listener().verdict(naming(100_000));
      JsonNode verdict = lines.next();
      assertThat(verdict.at("/missing/0/reason").asText()).isEqualTo("limit");
      assertThat(verdict.at("/missing/1/peer").asText()).isEqualTo("smelt");
      assertThat(verdict.at("/missing").size()).isEqualTo(1001);
    }
  }

  /** So many unknown names, and then a member that is down. */
  private static Verdict naming(int strangers) {
    List<Missing> missing = new ArrayList<>();
    for (int i = 0; i < strangers; i++) {
      missing.add(new Missing("stranger" + i, Missing.Reason.UNKNOWN_PEER, "x".repeat(200)));
    }
    missing.add(UNREACHABLE.cause());
    return new Verdict(missing, Map.of(), COMPLETE.stats(), Map.of());
  }

  @Test
  void aCopyThatStopsServingInMidQueryGivesNoVerdictSoThatTheOtherIsAsked() throws Exception {
    var gone = new Missing("acme", Missing.Reason.UNREACHABLE, "it has stopped serving");
    var verdict = new Verdict(List.of(gone), Map.of(), COMPLETE.stats(), Map.of());
    try (var api = new TestApi(folder, ROOMY)) {
      var begun = api.query(QUERY);
      TestApi.Asked asked = api.asked();
      Iterator<JsonNode> lines = begun.get();
      assertThat(lines.next().has("columns")).isTrue();
      asked.listener().verdict(verdict);
      assertThatThrownBy(lines::next).hasRootCauseInstanceOf(IOException.class);

      api.isOnProvisionalAdmission = true;
      var held = api.query(QUERY);
      api.asked().listener().verdict(verdict);
      assertThat(held.get().next().at("/error/code").asText()).isEqualTo("unavailable");
    }
  }

  @Test
  @Tag("long")
  void aLongWalkShowsItsProgressInTheEndThoughItsAdmissionStaysProvisional() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      api.isOnProvisionalAdmission = true;
      var answer = api.query("{\"query\": \"?- e(N, T).\", \"deadline_ms\": 600000}");
      TestApi.Asked asked = api.asked();
      asked.listener().progress(100_000);
      assertThat(asked.listener().mayBeRefused()).isTrue();
      Thread.sleep(Duration.ofSeconds(10));
      asked.listener().progress(120_000);
      assertThat(asked.listener().mayBeRefused()).isFalse();
      Iterator<JsonNode> lines = answer.get();
      assertThat(lines.next().has("columns")).isTrue();
      assertThat(lines.next()).isEqualTo(parse("{\"progress\": {\"parts\": 120000}}"));
      asked.listener().verdict(COMPLETE);
      assertThat(lines.next().path("status").asText()).isEqualTo("complete");
    }
  }

  @Test
  void rowsHeldDuringProvisionalAdmissionAllArriveOnceItIsOver() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      api.isOnProvisionalAdmission = true;
      var answer = api.query(QUERY);
      TestApi.Asked asked = api.asked();
      produce(asked, 5000);
      asked.listener().confirmed();
      asked.listener().refused(Queries.Busy.FOR_A_SECOND);
      Iterator<JsonNode> lines = answer.get();
      assertThat(lines.next().has("columns")).isTrue();
      for (int rows = 0; rows < 5000; ) {
        rows += lines.next().required("rows").size();
      }
      asked.listener().verdict(COMPLETE);
      assertThat(lines.next().path("status").asText()).isEqualTo("complete");
    }
  }

  @Test
  void aClientThatFallsBehindStillGetsEveryRowBeforeTheVerdict() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      var answer = api.query(QUERY);
      TestApi.Asked asked = api.asked();
      produce(asked, 200_000);
      asked.listener().verdict(COMPLETE);
      long rows = 0;
      Iterator<JsonNode> lines = answer.get();
      JsonNode line = lines.next();
      for (; !line.has("status"); line = lines.next()) {
        for (JsonNode row : line.path("rows")) {
          Invariants.check(row.get(0).asLong() == rows++, "a row is out of place");
        }
      }
      assertThat(rows).isEqualTo(200_000);
      assertThat(line.get("status").asText()).isEqualTo("complete");
    }
  }

  @Test
  void whenMemoryRunsOutTheClientFurthestBehindIsToldAndOthersAreNotHurt() throws Exception {
    try (var api = new TestApi(folder, ROOMY, 3 << 20);
        Socket laggard = api.connectAndQuery()) {
      TestApi.Asked huge = api.asked();
      var answer = api.query(QUERY);
      TestApi.Asked small = api.asked();
      produce(huge, 200_000);
      eventually(huge.cancelled()::get);
      huge.listener().verdict(COMPLETE);
      assertThat(new String(laggard.getInputStream().readAllBytes(), UTF_8))
          .contains(
              "\"status\":\"incomplete\",\"missing\":[{\"peer\":\"acme\",\"reason\":\"limit\"")
          .doesNotContain("\"status\":\"complete\"");

      small.listener().verdict(COMPLETE);
      assertThat(last(answer.get()).get("status").asText()).isEqualTo("complete");
      eventually(() -> api.memory.heldBytes() == 0);
    }
  }

  @Test
  void aClientThatStopsReadingLosesItsQueryAndThenItsConnection() throws Exception {
    try (var api = new TestApi(folder, new HttpLimits(1, 100, 1 << 20, 2, Duration.ofSeconds(2)));
        var _ = api.connectAndQuery()) {
      TestApi.Asked asked = api.asked();
      produce(asked, 200_000);
      eventually(asked.cancelled()::get);
      eventually(() -> api.metrics.get("peerlog.http.connections").gauge().value() == 0);
    }
  }

  /** At this pace, the kernel reports room in its buffer only after many times the patience. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aClientThatReadsSlowlyButSteadilyGetsItsWholeAnswer() throws Exception {
    try (var api = new TestApi(folder, new HttpLimits(1, 100, 1 << 20, 2, Duration.ofSeconds(3)))) {
      api.isOnProvisionalAdmission = true; // So that nothing waits for the client before it reads.
      Socket client = api.connectAndQuery();
      TestApi.Asked asked = api.asked();
      produce(asked, 200_000);
      asked.listener().verdict(COMPLETE);
      for (int i = 0; i < 100; i++) {
        assertThat(client.getInputStream().readNBytes(4000)).hasSize(4000);
        Thread.sleep(50);
      }
      String rest = new String(client.getInputStream().readAllBytes(), UTF_8);
      client.close();
      assertThat(rest.substring(rest.length() - 1000)).contains("\"status\":\"complete\"");
    }
  }

  @Test
  void theQueriesOfAStuckNodeEndWithNoVerdictSoThatTheOtherCopyIsAsked() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      Iterator<JsonNode> begun = api.query(QUERY).get();
      assertThat(begun.next().has("columns")).isTrue();
      var _ = api.asked();
      api.isOnProvisionalAdmission = true;
      var held = api.query(QUERY);
      var _ = api.asked();
      api.copy.isStuck = true;
      assertThat(held.get().next().at("/error/code").asText()).isEqualTo("unavailable");
      assertThatThrownBy(begun::next).hasRootCauseInstanceOf(IOException.class);
    }
  }

  @Test
  void aSpillThatHangsDoesNotStopTheEventLoop() throws Exception {
    var isHanging = new CompletableFuture<Boolean>();
    var diskReturns = new CompletableFuture<Boolean>();
    SpillSpace hanging =
        () ->
            new SpillSpace.Area() {
              @Override
              public SpillSpace.@Nullable Extent store(ByteBuffer bytes) {
                isHanging.complete(true);
                var _ = diskReturns.join();
                return null;
              }

              @Override
              public void close() {}
            };
    try (var api = new TestApi(folder, ROOMY, new MemoryBudget(16 << 20, hanging))) {
      api.isOnProvisionalAdmission = true;
      var held = api.query(QUERY);
      TestApi.Asked asked = api.asked();
      Thread.ofPlatform().daemon().start(() -> produce(asked, 100_000));
      try {
        assertThat(isHanging.get(1, TimeUnit.MINUTES)).isTrue();
        api.copy.isStuck = true;
        assertThat(held.get().next().at("/error/code").asText()).isEqualTo("unavailable");
        assertThat(api.asOwner("GET /status", "").status()).isEqualTo(200);
      } finally {
        diskReturns.complete(true);
      }
    }
  }

  @Test
  void aReadOfSpilledRowsThatHangsAndThenFailsEndsOnlyItsOwnAnswer() throws Exception {
    var isHanging = new CompletableFuture<Boolean>();
    var diskFails = new CompletableFuture<Boolean>();
    var disk =
        new NativeSpillSpace() {
          @Override
          protected void beforeRead() {
            isHanging.complete(true);
            var _ = diskFails.join();
            throw MemoryLimitException.nodeIsFull();
          }
        };
    try (var api = new TestApi(folder, ROOMY, new MemoryBudget(16 << 20, disk))) {
      api.isOnProvisionalAdmission = true;
      var answer = api.query(QUERY);
      TestApi.Asked asked = api.asked();
      produce(asked, 100_000);
      asked.listener().verdict(COMPLETE);
      Iterator<JsonNode> lines = answer.get();
      var verdict = new FutureTask<>(() -> last(lines));
      Thread.ofPlatform().daemon().start(verdict);
      try {
        assertThat(isHanging.get(1, TimeUnit.MINUTES)).isTrue();
        assertThat(api.asOwner("GET /status", "").status()).isEqualTo(200);
      } finally {
        diskFails.complete(true);
      }
      assertThat(verdict.get().at("/missing/0/reason").asText()).isEqualTo("limit");
    }
  }

  @Test
  void hangingUpCancelsTheQuery() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      Socket client = api.connectAndQuery();
      TestApi.Asked asked = api.asked();
      client.close();
      eventually(asked.cancelled()::get);
    }
  }

  @Test
  void hangingUpCancelsAProof() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      String body = "{\"query\": \"?- e(N, T).\", \"row\": [1, \"x\"]}";
      Socket client = api.connect(api.head("/why", "Content-Length: " + body.length()) + body);
      TestApi.Asked asked = api.asked();
      client.close();
      eventually(asked.cancelled()::get);
    }
  }

  @Test
  void aProofDoesNotWaitForAPeerThatItDoesNotNeed() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      String body = "{\"query\": \"?- e(N, _).\", \"row\": [1]}";
      try (Socket _ = api.connect(api.head("/why", "Content-Length: " + body.length()) + body)) {
        TestApi.Asked search = api.asked();
        search.listener().rows(List.of(Row.of(Value.of("x"))));
        search.listener().awaitsPeer();
        assertThat(api.asked().question().wantsProof()).isTrue();
        eventually(search.cancelled()::get);
      }
    }
  }

  @Test
  void anAnswerIsUtf8WhateverBytesAnotherMemberSent() throws Exception {
    try (var api = new TestApi(folder, ROOMY);
        Socket client = api.connectAndQuery()) {
      TestApi.Asked asked = api.asked();
      asked.listener().rows(List.of(Row.of(Value.of(1), new Text(new byte[] {'a', (byte) 0xE2}))));
      asked.listener().verdict(COMPLETE);
      assertThat(Utf8.decode(client.getInputStream().readAllBytes())).contains("[1,\"a\uFFFD\"]");
    }
  }

  @Test
  void aVerdictComesEvenIfTheEngineGivesNone() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      JsonNode verdict = last(api.query("{\"query\": \"?- e(N, T).\", \"deadline_ms\": 1}").get());
      assertThat(verdict.at("/missing/0/reason").asText()).isEqualTo("deadline");
      assertThat(api.asked().cancelled()).isTrue();
    }
  }

  @Test
  void aVerdictInPlaceOfALateEngineHasTheVersionsOfItsRowsAndThePeersThatAreDown()
      throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      api.onStart =
          listener -> {
            listener.began(() -> SO_FAR);
            listener.rows(List.of(Row.of(Value.of(1), PADDING)));
            listener.waiting(
                List.of(
                    new Wait("forge", Wait.Reason.UNREACHABLE),
                    new Wait("mill", Wait.Reason.SLOW)));
          };
      JsonNode verdict = last(api.query("{\"query\": \"?- e(N, T).\", \"deadline_ms\": 1}").get());
      assertThat(verdict.get("versions")).isEqualTo(parse("{\"smelt\": 3}"));
      assertThat(verdict.get("missing").findValuesAsText("peer")).containsExactly("acme", "forge");
      assertThat(verdict.get("missing").findValuesAsText("reason"))
          .containsExactly("deadline", "unreachable");
      assertThat(verdict.at("/stats/attempts").asInt()).isEqualTo(SO_FAR.stats().attempts());
    }
  }

  @Test
  void anAnswerThatFillsItsMemoryHasTheVersionsOfItsRows() throws Exception {
    try (var api = new TestApi(folder, ROOMY, 3 << 20);
        Socket laggard = api.connectAndQuery()) {
      TestApi.Asked asked = api.asked();
      asked.listener().began(() -> SO_FAR);
      produce(asked, 200_000);
      assertThat(new String(laggard.getInputStream().readAllBytes(), UTF_8))
          .contains("filled its memory", VERSIONS_SO_FAR);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRevokedTokenGetsVersionsOnlyIfItHasHadRows(int rows) throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      JsonNode dana = api.asOwner("POST /tokens", "{\"name\": \"dana\"}").json();
      String request = requestFor(api, QUERY).replace(api.tokens.owner, dana.get("token").asText());
      try (Socket client = api.connect(request);
          var reply = new Scanner(client.getInputStream(), UTF_8)) {
        TestApi.Asked asked = api.asked();
        asked.listener().began(() -> SO_FAR.withMissing(UNREACHABLE.missing()));
        produce(asked, rows);
        assertThat(reply.findWithinHorizon(rows == 0 ? "columns" : "\"rows\"", 0)).isNotNull();
        api.asOwner("DELETE /tokens/" + dana.get("id").asText(), "");
        assertThat(reply.findWithinHorizon("\"status\".*", 0))
            .contains("the token was revoked", rows == 0 ? "\"versions\":{}" : VERSIONS_SO_FAR)
            .doesNotContain("unreachable");
      }
    }
  }

  @Test
  void aDeadlineCountsTheTimeForWhichTheRequestLayUnread() throws Exception {
    try (var api = new TestApi(folder, ROOMY);
        Socket client = api.connect("")) {
      var isSent = new CompletableFuture<Boolean>();
      var isBlocked = new CompletableFuture<Boolean>();
      api.onAdmit =
          () -> {
            isBlocked.complete(true);
            isSent.join();
          };
      var _ = api.query(QUERY);
      isBlocked.join();
      client.getOutputStream().write(requestFor(api, QUERY).getBytes(UTF_8));
      Thread.sleep(300);
      isSent.complete(true);
      var _ = api.asked();
      assertThat(api.asked().question().waited()).isGreaterThan(Duration.ofMillis(250));
    }
  }

  @Test
  void theVerdictOfAnIncompleteAnswerDoesNotWaitBehindItsUnsentRows() throws Exception {
    String answer = readLate(UNREACHABLE);
    assertThat(answer).doesNotContain("[199999,").contains("unreachable", "not every row was sent");
  }

  @Test
  void aCompleteAnswerIsNotCutShortForItsOwnClientsSlowness() throws Exception {
    assertThat(readLate(COMPLETE)).contains("\"status\":\"complete\"", "[199999,");
  }

  @Test
  void anAnswerThatLosesRowsToABlockedEventLoopIsNotCalledComplete() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      var answer = api.query("{\"query\": \"?- e(N, T).\", \"deadline_ms\": 1000}");
      TestApi.Asked asked = api.asked();
      var isBlocked = new CompletableFuture<Boolean>();
      var isOverdue = new CompletableFuture<Boolean>();
      api.onAdmit =
          () -> {
            isBlocked.complete(true);
            isOverdue.join();
          };
      var _ = api.query(QUERY);
      isBlocked.join();
      produce(asked, 200_000);
      asked.listener().verdict(COMPLETE);
      Thread.sleep(2000);
      isOverdue.complete(true);

      long rows = 0;
      Iterator<JsonNode> lines = answer.get();
      JsonNode line = lines.next();
      for (; lines.hasNext(); line = lines.next()) {
        rows += line.path("rows").size();
      }
      assertThat(rows).isLessThanOrEqualTo(200_000);
      if (rows < 200_000) { // All may come, if this client is slow enough to be waited for.
        assertThat(line.get("status").asText()).isEqualTo("incomplete");
        assertThat(line.get("missing").get(0).get("reason").asText()).isEqualTo("deadline");
        assertThat(line.get("stats").get("rows").asLong()).isEqualTo(rows);
      }
    }
  }

  @Test
  void aFutureVersionOfTheOriginIsGone() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      JsonNode verdict =
          last(api.query("{\"query\": \"?- e(N, T).\", \"as_of\": {\"acme\": 8}}").get());
      assertThat(verdict.get("status").asText()).isEqualTo("incomplete");
      assertThat(verdict.at("/missing/0/reason").asText()).isEqualTo("version_gone");
    }
  }

  @Test
  void aQueryThatWaitsIsChargedForTheOldProgramThatItHolds() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      api.copy.programAtItsVersion = Program.parse("e(1, a). ".repeat(10_000));
      var _ = api.query("{\"query\": \"?- e(N, T).\", \"as_of\": {\"acme\": 3}}");
      TestApi.Asked asked = api.asked();
      assertThat(api.memory.heldBytes()).isGreaterThan(2 << 20);
      asked.listener().verdict(COMPLETE);
    }
  }

  @Test
  void aQueryUnderWayOutlivesTheStartOfAShutdown() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      Iterator<JsonNode> lines = api.query(QUERY).get();
      var drained = CompletableFuture.runAsync(() -> api.server.drain(Duration.ofMinutes(1)));
      eventually(() -> !isHealthy(api));
      api.asked().listener().verdict(COMPLETE);
      assertThat(last(lines).get("status").asText()).isEqualTo("complete");
      drained.get();
    }
  }

  private static boolean isHealthy(TestApi api) {
    try {
      return api.call("GET //healthz", "", "").status() == 200;
    } catch (Exception refused) {
      return false;
    }
  }

  /** The client begins to read a long answer only when its verdict is overdue. */
  private String readLate(Verdict verdict) throws Exception {
    try (var api = new TestApi(folder, ROOMY);
        Socket client =
            api.connect(requestFor(api, "{\"query\": \"?- e(N, T).\", \"deadline_ms\": 3000}"))) {
      TestApi.Asked asked = api.asked();
      produce(asked, 200_000);
      asked.listener().verdict(verdict);
      Thread.sleep(4000);
      return new String(client.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String requestFor(TestApi api, String body) {
    return api.head("/query", "Content-Length: " + body.length()) + body;
  }

  private static void produce(TestApi.Asked asked, int rows) {
    for (int n = 0; n < rows; n++) {
      asked.listener().rows(List.of(Row.of(Value.of(n), PADDING)));
    }
  }

  private static JsonNode last(Iterator<JsonNode> lines) {
    JsonNode line = lines.next();
    while (lines.hasNext()) {
      line = lines.next();
    }
    return line;
  }
}
