package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.StandardRules;

/** A supplier's outage between runs of the monitor, on real nodes. */
@Tag("long")
class MonitorIT {
  @Test
  void aDeadSupplierResolvesNothingAndHidesNoOtherSuppliersLapse(@TempDir Path scratch)
      throws Exception {
    try (var cluster = LocalCluster.init(scratch, List.of("acme", "wheel", "pump"), 4)) {
      for (LocalNode node : cluster.nodes()) {
        node.start();
      }
      cluster.awaitServing();
      certify(
          cluster, "acme", "2099-01-01", "bom(acme, wheel, wheel, 1). bom(acme, pump, pump, 1).");
      certify(cluster, "wheel", "2099-01-01", "raw(wheel).");
      certify(cluster, "pump", "2020-01-01", "raw(pump).");
      assertThat(monitor(cluster, "1m").expect(0).out()).contains(": 1 new\n", "pump from pump");

      certify(cluster, "wheel", "2020-01-01", "raw(wheel).");
      certify(cluster, "pump", "2099-01-01", "raw(pump).");
      cluster.primaryOf("pump").kill();
      cluster.replicaOf("pump").kill();
      assertThat(monitor(cluster, "5s").expect(3).out())
          .contains(": INCOMPLETE, 1 new\n", "wheel from wheel: expired", "pump: unreachable");

      cluster.primaryOf("pump").start();
      cluster.replicaOf("pump").start();
      cluster.awaitServing();
      assertThat(monitor(cluster, "1m").expect(0).out())
          .contains(": 1 resolved\n", "pump from pump");
    }
  }

  /** Each member is named for the one part that it makes. */
  private static void certify(LocalCluster cluster, String part, String until, String more)
      throws IOException {
    String facts =
        "part(%1$s). certificate(%1$s, \"AS9100\", %2$s, 2019-01-01).".formatted(part, until);
    cluster.owner(part).installRules(StandardRules.text() + facts + more);
  }

  private static Launcher.Result monitor(LocalCluster cluster, String deadline) throws Exception {
    Path folder = cluster.folder();
    return Launcher.run(
        "monitor",
        "--cluster",
        folder,
        "--at=acme",
        "--state",
        folder.resolve("monitor"),
        "--deadline=" + deadline);
  }
}
