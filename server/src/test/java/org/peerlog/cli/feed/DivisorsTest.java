package org.peerlog.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DivisorsTest {
  @RegisterExtension final Workshop acme = new Workshop();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1,3|28",
        "2,7|24",
        "0.45359237,12|3.17514659",
        "1,0.3|280",
        "1,3/1,3/1,7|68",
        "1,9|9.333333333333333333"
      })
  void aQuantityThatCannotBeDividedExactlyHasAnExactTotal(String lines, String total)
      throws IOException {
    String pins = ("/" + lines).replace("/", "\nHINGE,PIN,rivet-co,");
    acme.file(
        "bom.csv", "assembly,part,supplier,quantity,Base\nDOOR,HINGE,acme,84,1" + pins + "\n");
    acme.map("bom { columns.per = Base, repeated = sum }").run("sync").expect(0);
    assertThat(acme.totals("DOOR")).containsEntry("PIN", total);
    acme.file("bom.csv", Workshop.BOM + "DOOR,HINGE,acme,84\nHINGE,PIN,rivet-co,0.333\n");
    acme.run("sync").expect(0);
    assertThat(acme.totals("DOOR")).containsEntry("PIN", "27.972");
  }

  @Test
  void theDivisorsOfALargeIndentedBillAreSyncedWithIt() throws IOException {
    String mapping = "bom.columns { level = level, per = Base }";
    var bill =
        new StringBuilder("level,part,supplier,quantity,Base\n0,DOOR,acme,,1\n1,HINGE,acme,12,\n");
    for (int i = 0; i < 40_000; i++) {
      bill.append("2,TAPE-").append(i).append(",Alder,1,3\n");
    }
    acme.file("bom.csv", bill.toString()).map(mapping).run("sync").expect(0);
    assertThat(acme.totals("DOOR").values()).filteredOn("4"::equals).hasSize(40_000);
    acme.file("bom.csv", bill.toString().replace(",1,3", ",1,4"))
        .map(mapping)
        .run("sync", "--allow-removals")
        .expect(0);
    assertThat(acme.rows("?- bom_divisor(A, P, D).")).isEmpty();
  }
}
