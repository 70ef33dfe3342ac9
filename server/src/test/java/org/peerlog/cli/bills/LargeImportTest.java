package org.peerlog.cli.bills;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.peerlog.supply.sbom.Naming;
import org.peerlog.supply.sbom.ReadBills;

class LargeImportTest extends ImportFixture {
  /** It takes seconds, and would take many minutes if its work were quadratic. */
  @Test
  @Timeout(120)
  void aLongChainBelowALoopIsReadInOnePass() {
    int count = 100_000;
    Json document =
        product("TOP", IntStream.range(0, count).mapToObj(n -> part("P" + n)).toArray(Json[]::new));
    document.dependency("P1", "P0");
    IntStream.range(1, count).forEach(n -> document.dependency("P" + (n - 1), "P" + n));
    var bill = new ReadBills(new Naming("acme", Set.of("acme"), true, Map.of(), false, false));
    bill.read("top.json", document.node.toString());
    assertThat(bill.lines().stream().filter(line -> line.startsWith("TOP")))
        .containsOnly("TOP P0 acme 1", "TOP P1 acme 1");
  }

  @Test
  void anImportsBodyMayBeLargerThanOtherBodies() throws Exception {
    String body =
        "{\"products\": [%s{\"id\": \"A\", \"parts\": [{\"id\": \"A\", \"maker\": \"acme\"}]}]}"
            .formatted(" ".repeat(17 << 20));
    assertThat(http("POST", "/import", "application/json", body).statusCode()).isEqualTo(200);
    assertThat(rows("part")).containsOnly("A");
  }

  @Test
  void anUploadMayHaveHundredsOfFiles() throws Exception {
    String head = "--b\r\nContent-Disposition: form-data; name=";
    String body =
        IntStream.range(0, 500)
                .mapToObj(
                    n -> head + "file; filename=part-%1$d.csv\r\n\r\nid\nQ-%1$d\n\r\n".formatted(n))
                .collect(joining())
            + head
            + "map; filename=erp.conf\r\n\r\npart.file = \"part-*.csv\"\r\n--b--\r\n";
    assertThat(
            http("POST", "/files?mode=load", "multipart/form-data; boundary=b", body).statusCode())
        .isEqualTo(200);
    assertThat(rows("part")).hasSize(500);
  }
}
