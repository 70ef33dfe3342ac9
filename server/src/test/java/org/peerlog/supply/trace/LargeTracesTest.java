package org.peerlog.supply.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;

/** As objects, these parts, starts and findings would take more than the requests' memory. */
@Tag("long")
class LargeTracesTest {
  private static final int KITS = 600;
  private static final int MANY = 100 * KITS;
  private static InProcessCluster cluster;

  @BeforeAll
  static void found(@TempDir Path folder) throws Exception {
    cluster = new InProcessCluster(folder, List.of("acme"), "request.memory = 20MiB\n");
    PeerClient acme = cluster.owner("acme");
    acme.installRules(StandardRules.text());
    acme.write(
        new Changes()
            .add("part", "JET")
            .add("product", "JET")
            .add("part", "PIN")
            .add("raw", "PIN")
            .add("notice", "N-1", "PIN", "acme", "*", "cracks", "2020-01-01")
            .add("declaration", "*", "acme", "origin", "DE", "2099-01-01", "")
            .add("restricted", "origin", "DE", "list"));
    for (int batch = 0; batch < KITS; batch += 5) {
      var made = new Changes();
      for (int kit = batch; kit < batch + 5; kit++) {
        made.add("part", "KIT-" + kit).add("bom", "JET", "KIT-" + kit, "acme", 1);
        for (int i = 100 * kit; i < 100 * kit + 100; i++) {
          made.add("raw", "R-" + i).add("bom", "KIT-" + kit, "R-" + i, "acme", 1);
          made.add("shipment", "PIN", "SN-" + i, "Air", "2026-01-01");
        }
      }
      acme.write(made);
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aScreenInWhichEveryPartIsAFindingIsComplete() throws IOException {
    assertThat(findings(Query.ofForm("screen").with("topic", "origin"))).isEqualTo(MANY + KITS + 1);
  }

  @Test
  void aRecallInWhichEverySerialNumberIsAFindingIsComplete() throws IOException {
    assertThat(findings(Query.ofForm("recalls"))).isEqualTo(MANY);
  }

  private static int findings(Query form) throws IOException {
    var answer = cluster.owner("acme").ask(form.within(Duration.ofMinutes(10)));
    var _ = answer.requireComplete();
    return answer.rows().size();
  }
}
