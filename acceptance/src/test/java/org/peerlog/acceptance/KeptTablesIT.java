package org.peerlog.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Outcome;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;

/** Kept tables on real nodes, for a product of p0's whose parts p1 and p2 make. */
class KeptTablesIT {
  private static final List<String> PEERS = LocalCluster.peers(3);
  private static final Query AUDIT = Query.ofForm("upstream").with("part", "part-0");
  private static final String EXPIRES = "2999-01-01";

  @Test
  void theNightServesTheDayUntilASupplierWithdrawsItsExports(@TempDir Path scratch)
      throws Exception {
    try (var cluster = LocalCluster.start(scratch, PEERS, 3)) {
      load(cluster);
      assertThat(confirmed(ask(cluster, Query.ofForm("portfolio")))).isZero();

      Answer kept = ask(cluster, AUDIT);
      Answer fresh = ask(cluster, AUDIT.fresh(true));
      assertThat(confirmed(kept)).isGreaterThanOrEqualTo(2);
      assertThat(confirmed(fresh)).isZero();
      assertThat(kept.rows()).hasSize(3).containsExactlyInAnyOrderElementsOf(fresh.rows());
      assertThat(kept.requireComplete().findings()).isZero();

      LocalNode origin = cluster.primaryOf("p0");
      origin.stop();
      cluster.up();
      cluster.owner("p2").write(new Changes().remove("certificate", "part-2", "AS9100", EXPIRES));
      Answer changed = ask(cluster, AUDIT);
      assertThat(changed.requireComplete().findings()).isPositive();
      assertThat(confirmed(changed)).isEqualTo(confirmed(kept) - 1);

      // Only p1's record names the part that p2 makes.
      assertThat(keptBytes(origin)).contains("part-2");
      cluster.owner("p1").installRules(StandardRules.text().replaceAll("(?m)^\\.export.*$", ""));
      assertThat(ask(cluster, AUDIT).outcome()).isInstanceOf(Outcome.Incomplete.class);
      await(() -> !keptBytes(origin).contains("part-2"));
    }
  }

  private static void load(LocalCluster cluster) throws IOException {
    for (int tier = 0; tier < PEERS.size(); tier++) {
      String part = "part-" + tier;
      var facts = new Changes().add("part", part).add("certificate", part, "AS9100", EXPIRES);
      facts =
          tier + 1 < PEERS.size()
              ? facts.add("bom", part, "part-" + (tier + 1), PEERS.get(tier + 1), 1)
              : facts.add("raw", part);
      cluster.owner(PEERS.get(tier)).installRules(StandardRules.text());
      cluster.owner(PEERS.get(tier)).write(tier == 0 ? facts.add("product", part) : facts);
    }
  }

  private static Answer ask(LocalCluster cluster, Query query) throws IOException {
    return cluster.auditor("p0").eachCopy().getFirst().ask(query);
  }

  private static long confirmed(Answer answer) throws IOException {
    return answer.requireComplete().json().at("/stats/confirmed").asLong(-1);
  }

  private static String keptBytes(LocalNode node) throws IOException {
    var all = new StringBuilder();
    try (Stream<Path> files = Files.list(node.data().resolve("kept"))) {
      for (Path file : files.toList()) {
        all.append(Files.readString(file, ISO_8859_1));
      }
    }
    return all.toString();
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    for (Instant limit = Instant.now().plusSeconds(30); !condition.call(); Thread.sleep(50)) {
      assertThat(Instant.now()).isBefore(limit);
    }
  }
}
