package org.peerlog.cli.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A line that is left out by mistake takes its findings out of the audit. */
class LeftOutLinesTest {
  private static final String BILL = "assembly,part,supplier,quantity,Extra\n";
  private static final String PIN = "DOOR,PIN,rivet-co,1";
  private static final String OUTLINE =
      "bom { columns.outline = Item, defaults.assembly = DOOR, skip_inside_members_parts = true }";
  private static final String ITEMS = "Item,part,supplier,quantity\n";

  @RegisterExtension final Workshop acme = new Workshop();

  @ParameterizedTest
  @ValueSource(strings = {"1900-01-01", "1753-01-01 00:00:00.000", "30.12.1899", "1970-01-01"})
  void aPlaceholderForNoEndDoesNotEndALine(String day) throws IOException {
    String bill = BILL + PIN + "," + day + "\n";
    String mapping = "bom.columns.valid_to = Extra\n";
    String advice = "blank = [\"%s\"]".formatted(day);
    assertThat(acme.file("bom.csv", bill).map(mapping).refusal("sync")).contains(":2:", advice);
    acme.file("bom.csv", bill).map(mapping + advice).run("sync").expect(0);
    assertThat(acme.bill()).containsExactly(PIN);
  }

  @ParameterizedTest
  @CsvSource({"Released,RELEASED", "0100,100", "1000,1000.0", "Released,Released\u00a0"})
  void aNearMissOfOnlyIsRefusedUntilTheMappingListsIt(String listed, String field)
      throws IOException {
    String bill = BILL + "DOOR,LATCH,rivet-co,1," + listed + "\n" + PIN + "," + field + "\n";
    String mapping = "bom.only.Extra = \"%s\"\n".formatted(listed);
    assertThat(acme.file("bom.csv", bill).map(mapping).refusal("sync"))
        .contains("bom.csv:3: Extra is", "list this spelling too");
    acme.file("bom.csv", bill).map(mapping + "bom.skip.Extra = \"%s\"".formatted(field));
    acme.run("sync", "--allow-removals").expect(0);
    assertThat(acme.bill()).containsExactly("DOOR,LATCH,rivet-co,1");
  }

  @Test
  void aNearMissOfSkipKeepsNoWithdrawnCertificate() throws IOException {
    acme.file("certificate.csv", "part,standard,expires,Status\nDOOR,AS9100,2099-01-01,WITHDRAWN");
    assertThat(acme.map("certificate.skip.Status = Withdrawn").refusal("sync"))
        .contains(":2: Status is \"WITHDRAWN\", but the mapping file has \"Withdrawn\"");
  }

  @Test
  void aFilteredColumnInAnotherEncodingDropsNoRevocation() throws IOException {
    String file = "part,standard,day,Art\nDOOR,AS9100,2026-01-01,endgültig";
    acme.file("revoked.csv", file, ISO_8859_1);
    assertThat(acme.map("revoked.only.Art = endgültig").refusal("sync"))
        .contains(":2: Art is not UTF-8 text");
  }

  @Test
  void aRowWithABlankFieldThatWasSortedAboveTheHeaderIsNoTitle() throws IOException {
    acme.file("revoked.csv", "DOOR,AS9100,2026-01-01,\npart,standard,day,comment\n");
    assertThat(acme.refusal("sync")).contains("revoked.csv:1: this looks like a row");
  }

  @Test
  void aPhraseAboveTheProductsIsATitleUnlessItNamesAPart() throws IOException {
    String products = "Aft cargo door\nid\nDOOR\n";
    acme.file("part.csv", Workshop.PARTS + "Aft cargo door\n").file("product.csv", products);
    assertThat(acme.refusal("sync")).contains("product.csv", "the header is below it");
    acme.file("product.csv", products).run("sync").expect(0);
    assertThat(acme.rows("?- product(P).")).containsExactly("DOOR");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Plant,,,1000,",
        "Base quantity,100",
        "Bill for 100 doors",
        "K-7731 x12",
        "Per 1.000",
        "Qty/100pcs",
        "per 1k",
        "1e3",
        "Base quantity \uFF11\uFF10\uFF10",
        "Run of 4 Jan 2027\nBasismenge: 0.5\nPage 1 of 3"
      })
  void aNumberInABillsTitleIsRefusedUntilTheAdviceIsPasted(String title) throws IOException {
    String refusal = billBelow(title).refusal("sync");
    assertThat(refusal).contains("has a number", "columns.per");
    billBelow(title).map(lineToPaste(refusal)).run("sync").expect(0);
    assertThat(acme.bill()).containsExactly(PIN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Bill of DOOR, issue A1",
        "Base quantity,1",
        "Printed 2027-01-04T23:59:01Z",
        "Printed,04.01.2027 9:15",
        "As of 1/4/27 or 20270104",
        "Run of 4 January 2027",
        "\"Jan 4, 2027 9:15 PM\""
      })
  void daysTimesAndCodesInATitleNeedNoMapping(String title) throws IOException {
    billBelow(title).run("sync").expect(0);
    assertThat(acme.bill()).containsExactly(PIN);
  }

  @Test
  void anIgnoredTitleMayChangeItsDayButNotItsNumber() throws IOException {
    String pasted = lineToPaste(billBelow("Of 4.1.2027,Lot 100").refusal("sync"));
    billBelow("Of 15.1.2027,Lot 100").map(pasted).run("sync").expect(0);
    for (String title : List.of("Of 15.1.2027,Lot 1000", "Of 15.1.2027,per 50,Lot 100")) {
      assertThat(billBelow(title).map(pasted).refusal("sync")).contains("has a number");
    }
  }

  @Test
  void anIgnoredTitleMayHaveWildcardsButMustHaveMore() throws IOException {
    billBelow("Page 1 of 3").map("bom.ignore = [\"page * of *\"]").run("sync").expect(0);
    assertThat(billBelow("Page 1 of 3").map("bom.ignore = [\"**\"]").refusal("sync"))
        .contains("has a number");
  }

  private Workshop billBelow(String title) throws IOException {
    return acme.file("bom.csv", title + "\n" + BILL + PIN + ",\n");
  }

  private static String lineToPaste(String refusal) {
    return refusal.lines().filter(line -> line.startsWith("bom.ignore")).findFirst().orElseThrow();
  }

  @Test
  void anOutlineNumberUnderAnotherAssemblyIsRefused() throws IOException {
    acme.file("bom.csv", ITEMS + "1,HINGE,acme,2\n2,LATCH,rivet-co,1\n1.1,PIN,rivet-co,1\n");
    assertThat(acme.map(OUTLINE).refusal("sync")).contains("bom.csv:4: 1.1 stands under 2");
  }

  @Test
  void anOutlineNumberMayLoseItsZerosToASpreadsheet() throws IOException {
    acme.file("bom.csv", ITEMS + "1,HINGE,acme,2\n1.1,LEAF,acme,1\n01.10.1,PIN,rivet-co,1\n");
    acme.map(OUTLINE).run("sync").expect(0);
    assertThat(acme.bill()).contains("LEAF,PIN,rivet-co,1");
  }
}
