package org.peerlog.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @RegisterExtension final Workshop acme = new Workshop();

  @ParameterizedTest
  @ValueSource(strings = {"Unit", "UoM", "Unit of Measure"})
  void onePartInTwoUnitsIsRefusedWithBothLines(String column) throws IOException {
    assertThat(acme.file("bom.csv", bill(column, "g", "kg")).refusal("sync"))
        .containsPattern(
            "bom.csv.*4.*GLUE.* \"kg\" in HINGE, but the unit \"g\" in DOOR on line 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"U/M", "UnitMeasureCode", "Einheit"})
  void unitsUnderAnotherNameAreNotPassedOver(String column) throws IOException {
    assertThat(acme.file("bom.csv", bill(column, "g", "kg")).refusal("sync"))
        .contains(column + " is neither read nor ignored", "\"g\", \"kg\"");
  }

  @ParameterizedTest
  @CsvSource({"Measured in, bom.columns.unit = Measured in", "UoM, bom.ignore = Plant"})
  void unitsAreComparedUnderAMappingFile(String column, String mapping) throws IOException {
    acme.map(mapping).file("bom.csv", bill(column, "", "kg"));
    assertThat(acme.refusal("sync")).contains("\"kg\" in HINGE, but no unit in DOOR on line 3");
  }

  @Test
  void unitsAreComparedAcrossIndentedFiles() throws IOException {
    String header = "Level,part,supplier,quantity,UoM\n";
    acme.map("bom { file = \"*.txt\", columns.level = Level }");
    acme.file("door.txt", header + "0,DOOR,,,EA\n1,GLUE,Alder,500,g\n");
    acme.file("hinge.txt", header + "0,HINGE,,,EA\n1,GLUE,Alder,1,kg\n");
    assertThat(acme.refusal("load")).contains("\"g\" in DOOR on line 3 of door.txt");
  }

  @ParameterizedTest
  @CsvSource({
    "sum, g, false",
    "one, g, false",
    "sum, EA, false",
    "one, EA, false",
    "sum, g, true",
    "one, g, true",
    "sum, EA, true",
    "one, EA, true"
  })
  void aLineThatIsRepeatedInAnotherUnitIsRefused(String repeated, String other, boolean isStored)
      throws IOException {
    String bill = "assembly,part,supplier,quantity,unit\nDOOR,GLUE,Alder,1,kg\nDOOR,GLUE,Alder,1,";
    acme.map("bom.repeated = " + repeated);
    if (isStored) {
      acme.file("bom.csv", bill + "kg\n").run("sync").expect(0);
    }
    assertThat(acme.file("bom.csv", bill + other + "\n").refusal("sync"))
        .contains("GLUE", "--skip-check quantities");
  }

  @Test
  void theMappingFileConvertsUnits() throws IOException {
    acme.map("bom.units { g = \"0.001 kg\" }").file("bom.csv", bill("UoM", "G", "KG"));
    acme.run("sync").expect(0);
    assertThat(acme.totals("DOOR")).containsEntry("GLUE", "2.5").containsEntry("HINGE", "2");
  }

  @ParameterizedTest
  @CsvSource({"kg, KG", "EA, pcs.", "'', Each"})
  void spellingsOfOneUnitAreAddedUp(String first, String second) throws IOException {
    acme.file("bom.csv", bill("Unit", first, second)).run("sync").expect(0);
    assertThat(acme.totals("DOOR")).containsEntry("GLUE", "502");
  }

  @Test
  void twoMakersPartsOfOneNumberMayDifferInUnit() throws IOException {
    acme.file("bom.csv", bill("Unit", "g", "kg").replace("Zenith", "rivet-co"));
    acme.run("sync").expect(0);
    assertThat(acme.bill()).hasSize(3);
  }

  @Test
  void aColumnThatIsIgnoredByNameHoldsNoUnits() throws IOException {
    acme.map("bom.ignore = [Unit]").file("bom.csv", bill("Unit", "North", "South"));
    acme.run("sync").expect(0);
    assertThat(acme.totals("DOOR")).containsEntry("GLUE", "502");
  }

  @ParameterizedTest
  @CsvSource({
    "UoM, bom.units.g = kg, must be a number and a unit",
    "UoM, bom.units.g = \"0 kg\", must be a number and a unit",
    "UoM, part.units.g = \"0.001 kg\", only for bom",
    "Measured in, bom.units.g = \"0.001 kg\", give columns.unit"
  })
  void aConversionThatCannotBeAppliedIsRefused(String column, String mapping, String cause)
      throws IOException {
    acme.map(mapping).file("bom.csv", bill(column, "g", "kg"));
    assertThat(acme.refusal("sync")).contains(cause);
  }

  private static String bill(String column, String first, String second) {
    return """
    assembly,part,supplier,quantity,%s
    DOOR,HINGE,acme,2,EA
    DOOR,GLUE,Alder,500,%s
    HINGE,GLUE,Zenith,1,%s
    """
        .formatted(column, first, second);
  }
}
