package org.peerlog.acceptance.abuse;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.client.Changes;
import org.peerlog.client.Cluster;

/** Things that were so large that they stopped a node with a small heap, or harmed its logs. */
@Tag("long")
class SizeLimitsIT {
  private static final String RULES =
      ".decl n(x: int). .decl note(body: text). .decl wide(%s). .export n, note, wide."
          .formatted(Target.list(64, ", ", i -> "c" + i + ": text"));

  private LocalCluster cluster;

  /** Acme is on nodes 1 and 2, and oscar's primary is on node 0. */
  @BeforeEach
  void start(@TempDir Path scratch) throws Exception {
    cluster = LocalCluster.init(scratch, List.of("oscar", "acme"), 3);
    cluster.nodes().forEach(node -> node.useJavaOptions("-Xmx160m"));
    cluster.up();
    cluster.owner("acme").installRules(RULES);
    cluster.owner("acme").write(new Changes().add("n", 1));
  }

  @AfterEach
  void bothOfAcmesCopiesStillAnswer() throws IOException {
    try (LocalCluster used = cluster) {
      assertThat(used.primaryOf("acme").isRunning()).isTrue();
      assertThat(used.replicaOf("acme").isRunning()).isTrue();
      for (var copy : used.owner("acme").eachCopy()) {
        assertThat(copy.ask("?- n(X).").rows()).hasSize(1);
      }
    }
  }

  @Test
  void aLongParameterInEveryColumnIsRefused() throws Exception {
    String body =
        "{\"query\": \"?- n(X), wide@oscar(%s).\", \"parameters\": {\"p\": \"%s\"}}"
            .formatted(Target.list(64, ", ", _ -> "$p"), "x".repeat(3 << 20));

    assertThat(send("POST", "/query", body)).isEqualTo(400);
  }

  @Test
  void aLongFactAndALongProgramAreRefused() throws Exception {
    String text = "x".repeat(2 << 20);

    assertThat(
            List.of(
                send("POST", "/facts", "{\"add\": {\"note\": [[\"%s\"]]}}".formatted(text)),
                send("PUT", "/rules", RULES + " % " + text)))
        .containsExactly(400, 400);
  }

  @Test
  void aReportWithMillionsOfEntriesForAQueryThatDoesNotExistIsDropped() {
    try (var member = new HostileNode(cluster.node(0))) {
      var volley = member.frames(new Random(1)).reportOfFailures(2, 2_000_000);
      var _ = member.send(volley, Duration.ofSeconds(3));
    }
  }

  @Test
  void anAskerWithALongNameIsNotServedOrLogged() throws Exception {
    try (var member = new HostileNode(cluster.node(0))) {
      HostileFrames frames = member.frames(new Random(1));
      var _ = member.send(frames.callsBy("x".repeat(100_000), "acme"), Duration.ofSeconds(1));
      while (disclosures().isEmpty()) {
        var _ = member.send(frames.callsBy("dana", "acme"), Duration.ofMillis(10));
        Thread.sleep(500);
      }
      assertThat(disclosures().contains("xxxx")).isFalse();
    }
  }

  /** The oldest entries at the replica, where the member's calls go; empty if there are none. */
  private String disclosures() throws Exception {
    Cluster.Peer acme = cluster.description().peer("acme");
    String log = request(acme.replica(), "GET", "/disclosures?limit=10", "").body();
    return log.contains("oscar") ? log : "";
  }

  private int send(String method, String path, String body) throws Exception {
    return request(cluster.description().peer("acme").primary(), method, path, body).statusCode();
  }

  private HttpResponse<String> request(Cluster.Node node, String method, String path, String body)
      throws Exception {
    try (var http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(node.url().resolve("/v1/peers/acme" + path))
              .header("Authorization", "Bearer " + cluster.description().peer("acme").ownerToken())
              .method(method, HttpRequest.BodyPublishers.ofString(body))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
