package org.peerlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.server.http.TestApi.COMPLETE;
import static org.peerlog.server.http.TestApi.QUERY;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class CsvAnswerTest {
  private static final List<Row> ONE_ROW = List.of(Row.of(Value.of(1), Value.of("bolt")));

  private TestApi api;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    api = new TestApi(folder, TestApi.ROOMY);
  }

  @AfterEach
  void stop() throws Exception {
    api.close();
  }

  @Test
  void aCompleteAnswerIsAFileOfKnownLengthThatASpreadsheetWillNotRun() throws Exception {
    var reply = api.queryForCsv("{\"query\": \"?- e(N, T).\", \"today\": \"2031-05-06\"}");
    Queries.Client listener = api.asked().listener();
    listener.rows(
        List.of(
            Row.of(requireNonNull(Numeric.parse("-1e-8")), Value.of("é, \"x\"\n")),
            Row.of(Dates.of("2027-04-04"), Value.of(" =1+1")),
            Row.of(Value.of(-3), Value.of(""))));
    listener.verdict(COMPLETE);

    String expected =
        "\uFEFFN,T\r\n-0.00000001,\"é, \"\"x\"\"\n\"\r\n2027-04-04,' =1+1\r\n-3,\"\"\r\n";
    assertThat(reply.get().response().body()).isEqualTo(expected);
    assertThat(reply.get().header("Content-Length"))
        .isEqualTo("" + expected.getBytes(UTF_8).length);
    assertThat(reply.get().header("Peerlog-Today")).isEqualTo("2031-05-06");
  }

  @Test
  void aLongAnswerKeepsEveryRowInOrder() throws Exception {
    var reply = api.queryForCsv(QUERY);
    Queries.Client listener = api.asked().listener();
    listener.rows(
        IntStream.range(0, 50_000).mapToObj(n -> Row.of(Value.of(n), Value.of("t"))).toList());
    listener.verdict(COMPLETE);
    assertThat(reply.get().response().body().lines().skip(1).toList())
        .isEqualTo(IntStream.range(0, 50_000).mapToObj(n -> n + ",t").toList());
  }

  @Test
  void aQueryWithNoColumnsIsTrueOrFalse() throws Exception {
    for (int rows = 0; rows <= 1; rows++) {
      var reply = api.queryForCsv("{\"query\": \"?- e(1, _).\"}");
      Queries.Client listener = api.asked().listener();
      listener.rows(Collections.nCopies(rows, Row.EMPTY));
      listener.verdict(COMPLETE);
      assertThat(reply.get().response().body()).endsWith("Result\r\n" + (rows > 0) + "\r\n");
    }
  }

  @Test
  void anIncompleteAnswerIsAnErrorWithNoRows() throws Exception {
    TestApi.Reply reply = replyIfUnreachable("smelt");
    assertThat(reply.status()).isEqualTo(424);
    assertThat(reply.json().at("/error/missing/0/peer").asText()).isEqualTo("smelt");
    assertThat(reply.response().body()).doesNotContain("bolt");
  }

  @Test
  void aCopyThatStopsServingSendsTheClientToTheOther() throws Exception {
    assertThat(replyIfUnreachable("acme").status()).isEqualTo(503);
  }

  @Test
  void aVersionThatIsGoneIsAnErrorToo() throws Exception {
    var reply = api.queryForCsv("{\"query\": \"?- e(N, T).\", \"as_of\": {\"acme\": 999}}").get();
    assertThat(reply.status()).isEqualTo(424);
    assertThat(reply.json().at("/error/missing/0/reason").asText()).isEqualTo("version_gone");
  }

  @Test
  void anEngineThatGivesNoVerdictIsCancelledAtTheDeadline() throws Exception {
    var reply = api.queryForCsv("{\"query\": \"?- e(N, T).\", \"deadline_ms\": 2000}");
    TestApi.Asked asked = api.asked();
    asked.listener().rows(ONE_ROW);
    assertThat(reply.get().json().at("/error/missing/0/reason").asText()).isEqualTo("deadline");
    assertThat(asked.cancelled()).isTrue();
  }

  @Test
  void rowsAreChargedToTheNodesMemory() throws Exception {
    var reply = api.queryForCsv(QUERY);
    Queries.Client listener = api.asked().listener();
    try (var others = api.memory.open(new Asker(7, "other"))) {
      others.reserve(api.memory.limitBytes() / 3);
      listener.confirmed();
      Row row = Row.of(Value.of(1), Value.of("x".repeat(8000)));
      listener.rows(Collections.nCopies((int) (api.memory.limitBytes() / 8000), row));
    }
    listener.verdict(COMPLETE);
    assertThat(reply.get().status()).isEqualTo(429);
  }

  private TestApi.Reply replyIfUnreachable(String peer) throws Exception {
    var reply = api.queryForCsv(QUERY);
    Queries.Client listener = api.asked().listener();
    listener.confirmed();
    listener.rows(ONE_ROW);
    listener.verdict(incomplete(peer, Missing.Reason.UNREACHABLE));
    return reply.get();
  }

  private static Verdict incomplete(String peer, Missing.Reason reason) {
    return new Verdict(
        List.of(new Missing(peer, reason, "")), Map.of(), COMPLETE.stats(), Map.of());
  }
}
