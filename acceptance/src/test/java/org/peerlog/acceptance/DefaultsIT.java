package org.peerlog.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Cluster;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.RefusedException;

/** What a node does with no setting changed, in a heap of less than a gibibyte. */
@Tag("long")
class DefaultsIT {
  /** It is in every name, value and rule below, and so must be in nothing that an operator sees. */
  private static final String SECRET = "zirconium";

  @SuppressWarnings("NullAway.Init") // JUnit sets it, before any test.
  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path scratch) throws Exception {
    cluster = LocalCluster.start(scratch, LocalCluster.peers(3), 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void thereIsRoomForAnAnswerOfAMillionRows() throws IOException {
    int rows = 1_000_000;
    String csv =
        IntStream.range(0, rows)
            .mapToObj(n -> "PART-" + n + ",p2\n")
            .collect(Collectors.joining("", "part,maker\n", ""));
    PeerClient maker = cluster.owner("p2");
    maker.installRules(".decl made(part: text, maker: text). .export made.");
    maker.load("made", () -> new ByteArrayInputStream(csv.getBytes(UTF_8)));

    // Asked at the one node that has no copy of p2, so that every row crosses a link.
    Cluster.Peer origin = cluster.description().peer("p0");
    Answer answer =
        cluster
            .description()
            .client("p0", origin.auditorToken(), List.of(origin.replica()))
            .ask(Query.of("?- made@p2(Part, Maker).").within(Duration.ofMinutes(5)));

    answer.requireComplete();
    var parts = new BitSet();
    answer
        .rows()
        .forEach(
            row ->
                parts.set(Integer.parseInt(row.getFirst().toString().substring("PART-".length()))));
    assertThat(answer.rows().size()).isEqualTo(rows);
    assertThat(parts.nextClearBit(0)).isEqualTo(rows);
  }

  @Test
  void logsAndMetricsShowNoTokenQueryRuleOrFact() throws IOException {
    PeerClient owner = cluster.owner("p1");
    PeerClient asker = cluster.auditor("p0");
    owner.installRules(
        secret(
            """
            .decl S_stock(S_id: text, S_count: int). .decl S_hidden(S_id: text).
            .export S_stock, S_broken.
            S_broken(X) :- S_stock(P, _), X = P + 1.
            """));
    owner.write(new Changes().add(secret("S_stock"), secret("S-bar"), 7));
    Query sound = Query.of(secret("?- S_stock@p1(\"S-bar\", N)."));
    assertThat(asker.ask(sound).requireComplete().stats().rows()).isOne();
    assertThat(asker.why(sound, List.of(7)).from()).hasSize(1);
    assertThat(asker.post("/explain", Map.of("query", sound.text())).has("plan")).isTrue();

    // Whatever goes wrong is the likeliest to be logged.
    for (String atom :
        List.of("S_hidden@p1(X)", "S_broken@p1(X)", "S_absent@p1(X)", "stock@S(X)")) {
      assertThatThrownBy(asker.ask(secret("?- " + atom + "."))::requireComplete)
          .hasMessageContaining("incomplete");
    }
    assertRefused(() -> asker.ask(secret("?- S(.")));
    assertRefused(() -> owner.installRules(secret("S(X).")));
    assertRefused(
        () -> owner.write(new Changes().add(secret("S_stock"), secret("S-rod"), secret("S"))));
    assertRefused(
        () ->
            owner.load(
                secret("S_stock"),
                () -> new ByteArrayInputStream(secret("S_id,S_count\nS,S\n").getBytes(UTF_8))));
    assertRefused(() -> owner.get(secret("/S")));
    JsonNode token = owner.createToken("dana", "auditor", Duration.ofDays(1));
    owner.revokeToken(token.path("id").asText());
    List<Cluster.Node> copies = cluster.description().peer("p1").copies();
    for (String refused : List.of(token.path("token").asText(), "plg_" + SECRET)) {
      assertRefused(() -> cluster.description().client("p1", refused, copies).status());
    }

    var seen = new ArrayList<String>();
    for (int i = 0; i < cluster.nodes().size(); i++) {
      seen.add(cluster.node(i).log());
      try (InputStream metrics =
          cluster.description().nodes().get(i).url().resolve("/metrics").toURL().openStream()) {
        seen.add(new String(metrics.readAllBytes(), UTF_8));
      }
    }
    assertThat(String.join("", seen))
        .contains("at p0 by auditor", token.path("id").asText(), "peerlog_http_refusals_total")
        .doesNotContain(SECRET, "plg_");
  }

  private static void assertRefused(ThrowingCallable request) {
    assertThatThrownBy(request).isInstanceOf(RefusedException.class);
  }

  private static String secret(String template) {
    return template.replace("S", SECRET);
  }
}
