package org.peerlog.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.cli.feed.Workshop.BOM;
import static org.peerlog.cli.feed.Workshop.DOOR;

import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A mapping that does as a refusal says loses no row that could give a finding. */
class FollowedAdviceTest {
  private static final String INPUTS = "part,lot,input,maker,input_lot\n";
  private static final String DECLARATIONS = "part,maker,topic,value,until,document";

  @RegisterExtension final Workshop acme = new Workshop();

  @AfterEach
  void dropTheTracedRows() throws IOException {
    acme.file("lot_input.csv", INPUTS).file("declaration.csv", DECLARATIONS + "\n");
    acme.run("sync", "--allow-withdrawals").expect(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        ",PIN,rivet-co,2 | bom.skip.assembly = \"\"",
        "-,PIN,rivet-co,2 | blank = [\"-\"], bom.skip.assembly = \"\"",
        "DOOR,,Alder,2 | bom.skip.part = \"\"",
        "DOOR,PIN,,2 | bom.skip.supplier = \"\""
      })
  void aLineWithABlankNameCannotBeSkipped(String line, String mapping) throws IOException {
    assertThat(acme.file("bom.csv", DOOR + line + "\n").refusal("sync")).doesNotContain("skip in");
    assertThat(acme.file("bom.csv", DOOR + line + "\n").map(mapping).refusal("sync"))
        .contains("bom.csv:5", "may go with the one above");
  }

  @Test
  void aFurtherLotCannotBeSkippedByAnotherBlankColumn() throws IOException {
    acme.file(
        "lot_input.csv",
        "Plant," + INPUTS + "1,DOOR,S-1,LATCH,rivet-co,H-1\n,,,LATCH,rivet-co,H-2\n");
    assertThat(acme.map("lot_input { only.Plant = 1, skip.Plant = \"\" }").refusal("sync"))
        .contains("part is blank, but the rest");
  }

  @Test
  void aProductsOwnLineAndALineOfTextCanBeSkipped() throws IOException {
    String lines =
        "DOOR,HINGE,acme,2\nDOOR,,,\nDOOR,LATCH,rivet-co,1\n,HINGE,,\nHINGE,00417,acme,4\n";
    acme.file("bom.csv", BOM + ",DOOR,acme,1\n" + lines);
    acme.map("bom.skip { assembly = \"\", part = \"\" }").run("sync").expect(0);
    assertThat(acme.bill()).hasSize(3);
  }

  @Test
  void aLotThatNobodyRecordedBecomesAnyLot() throws IOException {
    String file = INPUTS + "DOOR,S-1,LATCH,rivet-co,n/a\n";
    String message = acme.file("lot_input.csv", file).refusal("load");
    String mapping = message.substring(message.indexOf("lot_input {"), message.indexOf('}') + 1);
    acme.file("lot_input.csv", file).map(mapping).run("load").expect(0);
    assertThat(acme.rows("?- lot_input(_, _, _, _, L).")).containsExactly("*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "only.Status = Valid, skip.Status = Expired",
        "ignore = [Status], columns { until = until, valid_to = until }"
      })
  void aDeclarationThatIsLeftOutDoesNotFallToTheStar(String mapping) throws IOException {
    String file =
        DECLARATIONS
            + ",Status\n"
            + "*,acme,svhc,none,2099-01-01,x,Valid\n"
            + "00417,acme,svhc,lead,2024-01-05,x,Expired\n";
    assertThat(
            acme.file("declaration.csv", file)
                .map("declaration { " + mapping + " }")
                .refusal("sync"))
        .contains("leaves out the declaration of svhc for \"00417\"");
    acme.file("declaration.csv", file)
        .map("declaration.only.Status = [Valid, Expired]")
        .run("sync")
        .expect(0);
    assertThat(acme.rows("?- declaration(\"00417\", _, _, V, _, _).")).containsExactly("lead");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Quantities per hundred", "Base-100", "QTY100", "HINGE x100", "Bill of 00417-100"})
  void aTitleThatMayGiveABaseQuantityIsTakenOnceItIsNamed(String title) throws IOException {
    String message = acme.file("bom.csv", title + "\n\n" + DOOR).refusal("sync");
    String mapping =
        message.lines().filter(line -> line.startsWith("bom.ignore")).findAny().orElseThrow();
    acme.file("bom.csv", title + "\n\n" + DOOR).map(mapping).run("sync").expect(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Bill of 00417, 2026-03-02 08:15", "Paper copy, page 1"})
  void anOrdinaryTitleIsTaken(String title) throws IOException {
    acme.file("bom.csv", title + "\n\n" + DOOR).run("sync").expect(0);
  }

  @Test
  void aLastDayInTheYear00MayBeNoEnd() throws IOException {
    String file =
        DOOR.replace("\n", ",\n").replaceFirst(",\n", ",To\n") + "DOOR,PIN,rivet-co,2,31-DEC-00\n";
    String mapping = "dates = \"dd-MMM-yy\"\nbom.columns.valid_to = To\n";
    assertThat(acme.file("bom.csv", file).map(mapping).refusal("sync"))
        .contains("blank = [\"31-DEC-00\"]");
    acme.file("bom.csv", file).map(mapping + "blank = [\"31-DEC-00\"]").run("sync").expect(0);
    assertThat(acme.bill()).contains("DOOR,PIN,rivet-co,2");
  }
}
