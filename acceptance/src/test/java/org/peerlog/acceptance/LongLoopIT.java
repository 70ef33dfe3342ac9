package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Cluster;
import org.peerlog.client.PeerClient;

/**
 * Verified paths, with the usual settings, on a loop through 90 peers on 3 nodes. It counts the
 * longest chain of messages that the verdict reports, and never the time.
 */
class LongLoopIT {
  private static final SupplyRing RING = new SupplyRing(LocalCluster.peers(90));

  /** Neighbours on the loop may be served by one node, so not every step is a hop. */
  private static final long MANY_HOPS = 55;

  private static final long FEW_HOPS = 20;

  @Test
  void aLoopTakesFewHopsOnceItIsLearnedAndStillDoesAfterARestart(@TempDir Path scratch)
      throws Exception {
    try (var cluster = LocalCluster.init(scratch, RING.peers(), 3)) {
      for (LocalNode node : cluster.nodes()) {
        Files.writeString(
            node.folder().resolve("node.conf"),
            "\npaths.probe = false\n",
            StandardOpenOption.APPEND);
      }
      cluster.up();
      RING.install(cluster);
      assertThat(hops(cluster, "p0", RING.answer())).isGreaterThan(MANY_HOPS);

      awaitFewHops(cluster, "p0");

      // The hints still describe the whole loop.
      cluster.owner("p59").write(new Changes().remove("bom", "part-p59", "part-p60", "p60"));
      assertThat(hops(cluster, "p0", sourcesUpTo(59))).isLessThanOrEqualTo(FEW_HOPS);
      cluster.owner("p59").write(new Changes().add("bom", "part-p59", "part-p60", "p60"));

      for (LocalNode node : cluster.nodes()) {
        node.stop();
      }
      cluster.up();
      // Nobody has asked about this subject, and no audit has run since the restart.
      assertThat(hops(cluster, "p44", RING.answer())).isLessThanOrEqualTo(FEW_HOPS);

      for (LocalNode node : cluster.nodes().subList(0, 2)) {
        node.stop();
        Files.delete(node.data().resolve("paths"));
        cluster.up();
      }
      for (String origin : List.of("p0", "p1", "p2")) {
        awaitFewHops(cluster, origin);
      }
    }
  }

  @Test
  void probesFindALoopBeforeItsFirstAudit(@TempDir Path scratch) throws Exception {
    try (var cluster = LocalCluster.start(scratch, RING.peers(), 3)) {
      RING.install(cluster);
      awaitLinks(cluster, 2 * RING.peers().size());
      assertThat(hops(cluster, "p7", RING.answer())).isLessThanOrEqualTo(FEW_HOPS);

      // The loop now goes by another part of p31's.
      cluster.owner("p31").write(new Changes().add("bom", "detour", "part-p32", "p32"));
      cluster
          .owner("p30")
          .write(
              new Changes()
                  .remove("bom", "part-p30", "part-p31", "p31")
                  .add("bom", "part-p30", "detour", "p31"));
      awaitLinks(cluster, 2 * RING.peers().size() + 2);

      PeerClient supplier = cluster.owner("p32").eachCopy().getFirst();
      Instant limit = Instant.now().plus(Duration.ofMinutes(2));
      while (learningAt(supplier).isEmpty()) {
        assertThat(Instant.now()).as("the probes are logged").isBefore(limit);
        Thread.sleep(200);
      }
      assertThat(learningAt(supplier))
          .allSatisfy(
              entry -> {
                assertThat(entry.path("relation").asText()).isEqualTo("source");
                assertThat(entry.path("caller").asText()).isIn("p31", "p32");
                assertThat(entry.path("tuples").asInt(-1)).isZero();
              });
    }
  }

  private static List<JsonNode> learningAt(PeerClient copy) throws IOException {
    List<JsonNode> entries = new ArrayList<>(copy.get("/disclosures").findParents("asker"));
    entries.removeIf(entry -> !entry.path("asker").asText().equals("(walk)"));
    return entries;
  }

  /** A link is kept before its path has stopped growing, so this also waits for silence. */
  private static void awaitLinks(LocalCluster cluster, int links) throws Exception {
    Instant limit = Instant.now().plus(Duration.ofMinutes(2));
    double frames;
    do {
      assertThat(Instant.now()).as("the loop is found").isBefore(limit);
      frames = total(cluster, "peerlog_paths_frames_total");
      Thread.sleep(2000);
    } while (total(cluster, "peerlog_paths_links") < links
        || total(cluster, "peerlog_paths_frames_total") > frames);
  }

  private static double total(LocalCluster cluster, String metric) throws IOException {
    double sum = 0;
    for (Cluster.Node node : cluster.description().nodes()) {
      try (InputStream metrics = node.url().resolve("/metrics").toURL().openStream()) {
        sum +=
            new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.startsWith(metric + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(metric.length())))
                .sum();
      }
    }
    return sum;
  }

  private static void awaitFewHops(LocalCluster cluster, String origin) throws Exception {
    Instant limit = Instant.now().plus(Duration.ofMinutes(2));
    while (hops(cluster, origin, RING.answer()) > FEW_HOPS) {
      assertThat(Instant.now()).as("the loop is learned").isBefore(limit);
      Thread.sleep(200);
    }
  }

  private static long hops(LocalCluster cluster, String peer, Set<List<Object>> expected)
      throws IOException {
    Answer answer = cluster.auditor(peer).ask(SupplyRing.audit(peer));
    long hops = answer.requireComplete().stats().hops();
    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(expected);
    System.out.println("The audit at " + peer + " took " + hops + " hops");
    return hops;
  }

  /** The answer at p0 when the loop is broken after that peer. */
  private static Set<List<Object>> sourcesUpTo(int last) {
    var rows = new HashSet<>(RING.answer());
    rows.removeIf(row -> RING.peers().indexOf((String) row.get(1)) > last);
    rows.remove(List.of("part-p0", "p0"));
    return rows;
  }
}
