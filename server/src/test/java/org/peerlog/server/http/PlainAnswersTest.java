package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.client.Cluster;
import org.peerlog.client.StandardRules;

@SuppressWarnings("NullAway.Init") // Set before the tests.
class PlainAnswersTest {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();

  private static InProcessCluster cluster;
  private static Cluster.Peer acme;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    cluster = new InProcessCluster(folder, List.of("acme"));
    cluster.owner("acme").installRules(StandardRules.text() + "part(\"é;1+ &\").");
    try (Cluster addresses = Cluster.read(folder)) {
      acme = addresses.peer("acme");
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 50_000})
  void anAnswerOfAnySizeIsOneDocument(int rows) throws Exception {
    String query = "n(0). n(X) :- n(Y), Y < %d, X = Y + 1. ?- n(X), X > 0.".formatted(rows);
    JsonNode answer = post(JSON.createObjectNode().put("query", query).toString());
    assertThat(answer.path("rows")).hasSize(rows);
    assertThat(answer.path("columns").toString()).isEqualTo("[\"X\"]");
    assertThat(answer.path("status").asText()).isEqualTo("complete");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{'query': '?- p@nobody(X).'}", "{'query': '?- 1 = 1.', 'as_of': {'acme': 99}}"})
  void anIncompleteDocumentSaysSo(String body) throws Exception {
    JsonNode answer = post(body.replace('\'', '"'));
    assertThat(answer.path("status").asText()).isEqualTo("incomplete");
    assertThat(answer.path("missing")).hasSize(1);
  }

  @Test
  void aFormIsAskedByItsAddress() throws Exception {
    JsonNode answer =
        JSON.readTree(
            send(to(
                    "/forms/expiring?part=%C3%A9;1%2B+%26&days=9&today=2030-01-02&deadline_ms=9000"))
                .body());
    assertThat(answer.at("/rows/0/0").asText()).isEqualTo("é;1+ &");
    assertThat(answer.at("/rows/0/4").asText()).isEqualTo("no certificate");
    assertThat(answer.path("today").asText()).isEqualTo("2030-01-02");
    assertThat(answer.path("findings").asInt()).isOne();
  }

  @Test
  void aFormsAddressGivesCsvToo() throws Exception {
    assertThat(send(to("/forms/portfolio").header("Accept", "text/csv")).body())
        .startsWith("\uFEFFPart,Maker,");
  }

  @Test
  void theFormsAreListedWithTheirParameters() throws Exception {
    assertThat(send(to("/forms")).body())
        .contains("\"name\":\"portfolio\"", "{\"name\":\"days\",\"type\":\"int\"}");
  }

  @ParameterizedTest
  @CsvSource({
    "upstreem?part=a, not among",
    "upstream, takes the parameters [part]",
    "upstream?part=a&tody=2030-01-01, takes the parameters [part]",
    "upstream?part=a&part=b, part twice",
    "upstream?part=%E9, UTF-8",
    "upstream?part=a&today=1.1.2030, today",
    "upstream?part=a&deadline_ms=soon, deadline_ms",
    "expiring?part=a&days=many, whole number for days"
  })
  void aMistakeInAnAddressIsNamed(String address, String cause) throws Exception {
    HttpResponse<String> response = send(to("/forms/" + address));
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains(cause);
  }

  private static JsonNode post(String body) throws Exception {
    HttpResponse<String> response =
        send(
            to("/query")
                .header("Accept", "application/json, */*")
                .POST(BodyPublishers.ofString(body)));
    assertThat(response.headers().firstValue("Content-Type")).hasValue("application/json");
    return JSON.readTree(response.body());
  }

  private static HttpRequest.Builder to(String path) {
    return HttpRequest.newBuilder(acme.copies().getFirst().url().resolve("/v1/peers/acme" + path))
        .header("Authorization", "Bearer " + acme.auditorToken());
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(request.build(), BodyHandlers.ofString());
    }
  }
}
