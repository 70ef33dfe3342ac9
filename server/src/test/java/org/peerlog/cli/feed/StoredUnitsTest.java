package org.peerlog.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.client.StandardRules;

/** A line's unit outlasts the command that gave it. */
class StoredUnitsTest {
  private static final String BOM = "assembly,part,supplier,quantity,unit\n";

  @RegisterExtension final Workshop acme = new Workshop();

  @ParameterizedTest
  @CsvSource({"g, kg, Alder", "g, kg, Zenith", "g, EA, Alder", "EA, kg, Alder"})
  void aSecondLoadInAnotherUnitIsRefused(String first, String second, String supplier)
      throws IOException {
    acme.file("bom.csv", BOM + "DOOR,GLUE,Alder,500," + first).run("load").expect(0);
    acme.file("bom.csv", BOM + "HINGE,GLUE,%s,1,%s".formatted(supplier, second));
    assertThat(acme.refusal("load")).containsPattern("bom.csv:2: GLUE has .* in HINGE, .* in DOOR");
  }

  @Test
  void aStoredLineCannotBeLoadedAgainInAnotherUnit() throws IOException {
    acme.file("bom.csv", BOM + "DOOR,GLUE,Alder,1,g").run("load").expect(0);
    assertThat(acme.file("bom.csv", BOM + "DOOR,GLUE,Alder,1,kg").refusal("load"))
        .contains("bom.csv:2: GLUE has the unit \"kg\" in DOOR, but the unit \"g\" in DOOR");
  }

  @Test
  void aSecondLoadInTheSameUnitOrConvertedToItIsAddedUp() throws IOException {
    acme.file("bom.csv", BOM + "HINGE,GLUE,Alder,1,KG").run("load").expect(0);
    acme.map("bom.units.g = \"0.001 kg\"").file("bom.csv", BOM + "DOOR,GLUE,Alder,500,g");
    acme.run("load").expect(0);
    assertThat(acme.totals("DOOR")).containsEntry("GLUE", "2.5");
  }

  @Test
  void linesWithAndWithoutAUnitAreNotSummedIntoOne() throws IOException {
    acme.map("bom { file = \"*.txt\", repeated = sum }");
    acme.file("a.txt", BOM + "DOOR,GLUE,Alder,500,g");
    acme.file("b.txt", Workshop.BOM + "DOOR,GLUE,Alder,1");
    assertThat(acme.refusal("load")).contains("no unit", "the unit \"g\"");
  }

  @Test
  void syncReplacesTheUnitsWithTheLines() throws IOException {
    acme.file("bom.csv", BOM + "DOOR,GLUE,Alder,1,g\nHINGE,GLUE,Alder,2,g").run("load").expect(0);
    acme.file("bom.csv", BOM + "DOOR,GLUE,Alder,1,kg\nDOOR,PAD,Alder,1,EA\n").run("sync").expect(0);
    assertThat(units()).containsExactly("DOOR,GLUE,Alder,kg");
    acme.file("bom.csv", Workshop.BOM + "DOOR,GLUE,Alder,1\n")
        .run("sync", "--allow-removals")
        .expect(0);
    assertThat(units()).isEmpty();
  }

  @Test
  void aNewLineDoesNotTakeTheUnitOfOneThatWasRemoved() throws IOException {
    acme.file("bom_unit.csv", "assembly,part,supplier,unit\nDOOR,GLUE,Alder,g");
    acme.run("load").expect(0);
    acme.file("bom.csv", BOM + "DOOR,GLUE,Alder,1,EA").run("load").expect(0);
    assertThat(units()).isEmpty();
  }

  @Test
  void everyLineOfALongFileKeepsItsUnit() throws IOException {
    var bill = new StringBuilder(BOM);
    for (int i = 0; i < 60_000; i++) {
      bill.append("DOOR,P%d,Alder,1,%s\n".formatted(i, List.of("g", "EA", "m").get(i % 3)));
    }
    acme.file("bom.csv", bill.toString()).run("sync").expect(0);
    assertThat(acme.rows("?- N = count { P : bom(\"DOOR\", P, _, _) }.")).containsExactly("60000");
    assertThat(units()).hasSize(40_000).contains("DOOR,P0,Alder,g", "DOOR,P59999,Alder,m");
  }

  @Test
  void twoBuyersOfOnePartInDifferentUnitsGetNoTotal() throws IOException {
    acme.file("bom.csv", BOM + "DOOR,PIN,rivet-co,500,g").run("load").expect(0);
    acme.file("bom.csv", BOM + "LATCH,PIN,rivet-co,1,kg").runAt("rivet-co", "sync").expect(0);
    try {
      assertThat(acme.run("query", "--form", "quantities", "DOOR").expect(6).out())
          .contains("no total: PIN has the unit")
          .doesNotContain("501");
    } finally {
      acme.file("bom.csv", BOM).runAt("rivet-co", "sync", "--allow-removals").expect(0);
    }
  }

  @Test
  void aFileGivesTheUnitThatABillIsFor() throws IOException {
    String bills = BOM + "DOOR,GLUE,acme,0.5,kg\nGLUE,RESIN,Alder,600,g";
    acme.file("bom.csv", bills).run("load").expect(0);
    assertThat(acme.run("query", "--form", "quantities", "DOOR").expect(6).out())
        .contains("bill_unit has no row");
    try {
      acme.file("bill_unit.csv", "part,unit\nGLUE,KG").run("load").expect(0);
      assertThat(acme.totals("DOOR")).containsEntry("RESIN", "300");
    } finally {
      acme.file("bill_unit.csv", "part,unit").run("sync").expect(0);
    }
  }

  @Test
  void earlierRulesRefuseUnitsAndStoreThemOnceUpgraded() throws IOException {
    String peer = "earlier-rules";
    acme.file("old.dl", StandardRules.releases().reversed().get(1))
        .runAt(peer, "rules", "install")
        .expect(0);
    String first = BOM + "DOOR,PIN,rivet-co,500,g";
    String second = BOM + "HINGE,PIN,rivet-co,1,g";
    for (String command : List.of("load", "sync", "load --skip-check quantities")) {
      Object[] words = command.split(" ", -1);
      assertThat(acme.file("bom.csv", first).runAt(peer, words).expect(2).err())
          .contains("bom.csv:2: PIN has the unit \"g\"", "peerlog rules upgrade")
          .doesNotContain("skip-check");
    }
    acme.file("bom.csv", BOM + "DOOR,LATCH,rivet-co,2,EA").runAt(peer, "load").expect(0);

    acme.runAt(peer, "rules", "upgrade").expect(0);
    acme.file("bom.csv", first).runAt(peer, "load").expect(0);
    acme.file("bom.csv", second.replace(",g", ",kg")).runAt(peer, "load").expect(2);
    acme.file("bom.csv", second).runAt(peer, "load").expect(0);
  }

  private List<String> units() throws IOException {
    return acme.rows("?- bom_unit(A, P, S, U).");
  }
}
