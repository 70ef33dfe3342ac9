package org.peerlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.store.Write;

/** What RFC 9110 and RFC 6750 ask of every route. */
@Timeout(120)
class HttpSemanticsTest {
  private static final byte[] CSV = "n,t\n2,two\n".getBytes(UTF_8);

  private final TestApi api;

  HttpSemanticsTest(@TempDir Path folder) throws Exception {
    api = new TestApi(folder, TestApi.ROOMY);
    api.onStart = listener -> listener.verdict(TestApi.COMPLETE);
  }

  @AfterEach
  void close() throws IOException {
    api.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          400 | Content-Range: bytes 100-109/110
          412 | If-Match: "7"
          412 | If-None-Match: *
          412 | If-Unmodified-Since: Sat, 29 Oct 1994 19:43:31 GMT
          415 | Content-Encoding: gzip
          """)
  void noWritePassesOverAHeaderThatChangesItsMeaning(int status, String header) throws Exception {
    List<String> writes = requests().filter(request -> !request.startsWith("GET")).toList();
    assertThat(writes).contains("PUT /facts/e", "PUT /rules", "POST /facts", "DELETE /tokens/id");
    for (String request : writes) {
      TestApi.Reply reply = api.withHeader(request, header, CSV);
      assertThat(reply.status()).as(request).isEqualTo(status);
      assertThat(reply.response().body()).containsAnyOf(header.split(":", 2)[0], "compressed");
    }
    assertThat(api.copy.writes).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "If-Match: *",
        "If-None-Match: \"7\"",
        "Content-Encoding: identity",
        "Content-Type: text/csv; header=present; charset=\"UTF-8\""
      })
  void aHeaderThatChangesNothingIsTaken(String header) throws Exception {
    assertThat(api.withHeader("PUT /facts/e", header, CSV).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"windows-1252", "ISO-8859-1", "UTF-16", "utf-8"})
  void textIsReadInItsCharset(String name) throws Exception {
    String type = "Content-Type: text/plain; Charset=" + name;
    byte[] file = "n,t\n2,Türkiye\n".getBytes(Charset.forName(name));
    assertThat(api.withHeader("PUT /facts/e?dry_run=true", type, file).json().toString())
        .contains("[2,\"Türkiye\"]");
    String rules = ".decl e(n: int, t: text). p(\"Türkiye\").";
    var _ = api.withHeader("PUT /rules", type, rules.getBytes(Charset.forName(name)));
    assertThat(api.copy.writes)
        .singleElement()
        .isInstanceOfSatisfying(
            Write.Rules.class, write -> assertThat(write.source()).isEqualTo(rules));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ISO-8859-1", "windows-1252", "GBK"})
  void utf8UnderAnotherLabelIsRefused(String name) throws Exception {
    String type = "Content-Type: text/plain; charset=" + name;
    String file = "n,t\n" + "1,plain\n".repeat(5_000) + "2,Türkiye\n";
    for (TestApi.Reply reply :
        List.of(
            api.withHeader("PUT /facts/e", type, file.getBytes(UTF_8)),
            api.withHeader("PUT /rules", type, "p(\"Türkiye\").".getBytes(UTF_8)))) {
      assertThat(reply.status()).isEqualTo(400);
      assertThat(reply.response().body()).contains("charset=UTF-8");
    }
    assertThat(api.copy.writes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "text/csv; charset=none, 415",
    "application/gzip, 415",
    "text/csv; charset=utf-32, 400"
  })
  void aBodyThatIsNoTextIsRefused(String type, int status) throws Exception {
    for (String request : List.of("PUT /facts/e", "PUT /rules", "POST /rules/check")) {
      TestApi.Reply reply = api.withHeader(request, "Content-Type: " + type, CSV);
      assertThat(reply.status()).as(request).isEqualTo(status);
      assertThat(reply.response().body()).containsAnyOf("charset", "compressed");
    }
  }

  @Test
  void headIsGetWithNoBody() throws Exception {
    Stream<String> open = Stream.of("GET //", "GET //metrics", "GET //openapi.json");
    for (String request : Stream.concat(open, requests()).toList()) {
      if (request.startsWith("GET") && !request.equals("GET /backup")) {
        TestApi.Reply head = api.asOwner(request.replace("GET", "HEAD"), "");
        TestApi.Reply get = api.asOwner(request, "");
        assertThat(head.status()).as(request).isEqualTo(get.status());
        assertThat(head.header("Content-Type")).isEqualTo(get.header("Content-Type"));
      }
    }
    try (var socket = api.connect(api.head("/backup", "Accept: */*").replace("POST", "HEAD"))) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 200")
          .doesNotContainIgnoringCase("content-length")
          .endsWith("\r\n\r\n");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GET /query | POST
          DELETE /rules | PUT, GET, HEAD
          PATCH /facts/e | POST, PUT
          POST //metrics | GET, HEAD
          PUT // | GET, HEAD
          """)
  void anotherMethodIsToldWhichAreAllowed(String request, String allowed) throws Exception {
    TestApi.Reply reply = api.asOwner(request, "");
    assertThat(reply.status()).isEqualTo(405);
    assertThat(reply.header("Allow")).isEqualTo(allowed);
  }

  @Test
  void everyReplyIsDatedAndOnlyFilesMayBeCached() throws Exception {
    for (String request : List.of("GET /status", "POST /query", "GET /nothing", "GET //")) {
      TestApi.Reply reply = api.asOwner(request, request.startsWith("GET") ? "" : TestApi.QUERY);
      Instant date =
          DateTimeFormatter.RFC_1123_DATE_TIME.parse(reply.header("Date"), Instant::from);
      assertThat(Duration.between(date, Instant.now()).abs()).isLessThan(Duration.ofMinutes(5));
      assertThat(reply.header("Cache-Control"))
          .isEqualTo(request.endsWith("//") ? "no-cache" : "no-store");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          text/csv;q=0 | application/x-ndjson
          text/csv; q=0.000, application/json | application/json
          text/csv;q=0.5, application/json | application/json
          application/json;q=0.5, TEXT/CSV | text/csv
          text/csv; charset=utf-8, application/json | text/csv
          text/html, text/csv;q=0.1 | text/csv
          text/csv;q=0.1, */* | application/x-ndjson
          application/json, text/plain, */* | application/json
          text/html, *; q=.2, ;=, q=x, /;q=y | application/x-ndjson
          """)
  void anAnswerHasTheTypeThatIsMostWanted(String accept, String type) throws Exception {
    byte[] query = TestApi.QUERY.getBytes(UTF_8);
    assertThat(api.withHeader("POST /query", "Accept: " + accept, query).header("Content-Type"))
        .startsWith(type);
  }

  @Test
  void theChallengeSaysWhetherATokenWasWrong() throws Exception {
    assertThat(api.call("GET /status", "", "").header("WWW-Authenticate"))
        .isEqualTo("Bearer realm=\"peerlog\"");
    assertThat(api.call("GET /status", "wrong", "").header("WWW-Authenticate"))
        .isEqualTo("Bearer realm=\"peerlog\", error=\"invalid_token\"");
  }

  @Test
  void anAnswerOfUnknownLengthToAnHttp10ClientEndsWithItsConnection() throws Exception {
    api.onStart = listener -> listener.waiting(List.of());
    String head = api.head("/query", "Content-Length: " + TestApi.QUERY.length());
    String request = head.replace("HTTP/1.1", "HTTP/1.0").replace("close", "keep-alive");
    try (var socket = api.connect(request + TestApi.QUERY)) {
      socket.setSoTimeout(20_000);
      TestApi.Asked asked = api.asked();
      assertThat(socket.getInputStream().read()).isPositive();
      asked.listener().verdict(TestApi.COMPLETE);
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsIgnoringCase("connection: close")
          .contains("\"status\":\"complete\"");
    }
  }

  private Stream<String> requests() {
    return api.server.routes().stream()
        .map(
            route ->
                route.method() + " " + route.path().replace(":relation", "e").replace(":", ""));
  }
}
