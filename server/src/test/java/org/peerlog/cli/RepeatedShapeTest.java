package org.peerlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepeatedShapeTest {
  private static final String PRICES = "price(nut, 3). price(bolt, 4).";

  @Test
  void aKeptPlanServesEachSubjectButNoOtherAskerOrRules(@TempDir Path folder) throws Exception {
    try (var cluster = new InProcessCluster(folder.resolve("cluster"), List.of("a", "b"))) {
      cluster.owner("a").installRules(".export price. " + PRICES);
      assertThat(price(cluster, "nut", true).expect(0).out().lines()).endsWith("3");
      assertThat(price(cluster, "bolt", true).expect(0).out().lines()).endsWith("4");

      cluster.owner("a").installRules(PRICES.replace("4", "5"));
      assertThat(price(cluster, "bolt", false).expect(0).out().lines()).endsWith("5");
      assertThat(price(cluster, "bolt", true).expect(3).out()).doesNotContain("5");

      assertThat(cluster.run("a", "query", "?- price(\"x\", P), nothing(P).").expect(2).err())
          .contains("19");
    }
  }

  private static InProcessCluster.Result price(
      InProcessCluster cluster, String part, boolean isAuditor) {
    String query = "?- price(\"" + part + "\", P).";
    return isAuditor
        ? cluster.run("a", "query", "--format", "csv", "--auditor", query)
        : cluster.run("a", "query", "--format", "csv", query);
  }
}
