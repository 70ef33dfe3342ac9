package org.peerlog.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoublePredicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Answer;
import org.peerlog.client.Cluster;
import org.peerlog.client.Outcome;
import org.peerlog.client.Query;
import org.peerlog.client.Verdict;

/** Queries that never end by themselves, asked at p0. On three nodes, p1 or p2 is always remote. */
class RunawayIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final String RULES =
      """
      .export up, digit, big, spin.
      up(0).
      up(Y) :- up(X), Y = X + 1.
      digit(0). digit(1). digit(2). digit(3). digit(4). digit(5). digit(6). digit(7). digit(8). digit(9).
      big(N) :- digit(A), digit(B), digit(C), N = 100 * A + 10 * B + C.
      % It would take years, and next to no memory.
      spin() :- big(A), big(B), big(C), big(D), big(E), A + B + C + D + E < 0.
      """;

  private static final String SPIN = "q() :- spin@p1(). q() :- spin@p2(). ?- q().";

  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path scratch) throws Exception {
    cluster = LocalCluster.init(scratch, LocalCluster.peers(3), 3);
    for (LocalNode node : cluster.nodes()) {
      Files.writeString(
          node.folder().resolve("node.conf"),
          "\nrequest.memory = 32M\n",
          StandardOpenOption.APPEND);
    }
    cluster.up();
    for (String peer : LocalCluster.peers(3)) {
      cluster.owner(peer).installRules(RULES);
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"?- up@p1(X), up@p2(X), X < 0.", "?- big(X), big(Y), big(Z)."})
  void tablesOrRowsWithoutEndAreALimitAndHarmNoOtherQuery(String query) throws Exception {
    assertThat(reasonsAmidOtherQueries(Query.of(query).within(PATIENCE))).containsOnly("limit");
  }

  /** Each row is found twice, and the answer takes several times the memory that requests have. */
  @Test
  void anAnswerLargerThanMemorySpillsToDiskAndIsExact() throws Exception {
    var seen = new BitSet();
    var rows = new AtomicInteger();
    Query query = Query.of("?- big(X), big(Y), digit(_D), _D < 2, Z = _D / 2.").within(PATIENCE);
    Outcome outcome =
        cluster.owner("p0").stream(
            query,
            batch -> {
              rows.addAndGet(batch.size());
              for (List<Object> row : batch) {
                seen.set(
                    1000 * ((Number) row.get(0)).intValue() + ((Number) row.get(1)).intValue());
              }
            });
    assertThat(outcome).isInstanceOf(Outcome.Complete.class);
    assertThat(rows).hasValue(1_000_000);
    assertThat(seen.cardinality()).isEqualTo(1_000_000);
  }

  @Test
  void workWithoutEndMeetsItsDeadlineAndHarmsNoOtherQuery() throws Exception {
    assertThat(reasonsAmidOtherQueries(Query.of(SPIN).within(Duration.ofSeconds(1))))
        .containsOnly("deadline");
  }

  @ParameterizedTest
  @ValueSource(strings = {"query", "why"})
  void hangingUpFreesEveryNodeLongBeforeTheDeadline(String route) throws Exception {
    Cluster.Peer origin = cluster.description().peer("p0");
    URI url = origin.primary().url();
    String body =
        "{\"query\": \"%s\", \"deadline_ms\": %d%s}"
            .formatted(SPIN, 2 * PATIENCE.toMillis(), route.equals("why") ? ", \"row\": []" : "");
    awaitSites(sites -> sites == 0);
    try (var client = new Socket(url.getHost(), url.getPort())) {
      client
          .getOutputStream()
          .write(
              "POST /v1/peers/p0/%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(route, origin.auditorToken(), body.length(), body)
                  .getBytes(UTF_8));
      awaitSites(sites -> sites >= 2);
    }
    awaitSites(sites -> sites == 0);
  }

  private static List<String> reasonsAmidOtherQueries(Query runaway) throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Outcome> outcome = threads.submit(() -> cluster.owner("p0").stream(runaway, _ -> {}));
      do {
        Answer modest = cluster.auditor("p0").ask("?- digit@p1(X), digit@p2(X).");
        modest.requireComplete();
        assertThat(modest.rows()).hasSize(10);
      } while (!outcome.isDone());
      assertThat(outcome.get()).isInstanceOf(Outcome.Incomplete.class);
      awaitSites(sites -> sites == 0);
      return ((Outcome.Incomplete) outcome.get())
          .verdict().missing().stream().map(Verdict.Missing::reason).toList();
    }
  }

  /** Until the number of queries with tables, summed over all nodes, is as wanted. */
  private static void awaitSites(DoublePredicate wanted) throws IOException, InterruptedException {
    Instant limit = Instant.now().plus(PATIENCE);
    for (double sites = sites(); !wanted.test(sites); sites = sites()) {
      assertThat(Instant.now()).as("there are still %s sites", sites).isBefore(limit);
      Thread.sleep(20);
    }
  }

  private static double sites() throws IOException {
    double sum = 0;
    for (Cluster.Node node : cluster.description().nodes()) {
      try (InputStream metrics = node.url().resolve("/metrics").toURL().openStream()) {
        String line =
            new String(metrics.readAllBytes(), UTF_8)
                .lines()
                .filter(each -> each.startsWith("peerlog_query_sites"))
                .findAny()
                .orElseThrow();
        sum += Double.parseDouble(line.substring(line.lastIndexOf(' ')));
      }
    }
    return sum;
  }
}
