package org.peerlog.cli.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.cli.feed.Workshop.BOM;
import static org.peerlog.cli.feed.Workshop.CERTIFICATE;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as people save them load with no mapping file, or are refused with the cause. */
class OrdinaryFilesTest {
  @RegisterExtension final Workshop acme = new Workshop();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Assembly,Part,Supplier,Quantity\nDOOR,PIN,rivet-co,2.5\n",
        "part,quantity,supplier,assembly\nPIN,2.5,rivet-co,DOOR",
        "assembly,part,description,supplier,quantity\nDOOR,PIN,\"Pin, steel\",rivet-co,2.5\n",
        "assembly;part;supplier;quantity\r\nDOOR;PIN;rivet-co;2.5\r\n",
        "\ufeffsep=;\r\n\"assembly\";part;supplier;quantity\r\nDOOR;PIN;rivet-co;2,50\r\n",
        "assembly\tpart\tsupplier\tquantity\tnote\nDOOR\tPIN\trivet-co\t2.5\t1/4\" pin, steel\n",
        "assembly,part,supplier,quantity,\r\nDOOR,PIN,rivet-co,2.5,\r\n,,,,\r\n,,,,\r\n",
        "Bill,,,\n\nPlant,1\n assembly , part,supplier,quantity\n\nDOOR,PIN,rivet-co, 2.5\n",
        ",assembly,part,supplier,quantity\r,DOOR,PIN,rivet-co,2.5\r",
        BOM + "DOOR,LATCH,rivet-co,1\n\ufeff" + BOM + "DOOR,PIN,rivet-co,2.5\n",
        "assembly,part,supplier,quantity,Valid To\nDOOR,PIN,rivet-co,2.5,\n"
      })
  void aBillLoadsHoweverItWasSaved(String text) throws IOException {
    acme.file("BOM.CSV", text).run("load").expect(0);
    assertThat(acme.totals("DOOR")).containsEntry("PIN", "2.5").containsEntry("LATCH", "1");
    assertThat(acme.bill()).hasSize(4);
  }

  @Test
  void ignoredColumnsAreNamed() throws IOException {
    acme.file(
        "bom.csv", "Position,assembly,part,supplier,quantity,Note\n1,DOOR,PIN,rivet-co,2,A7\n");
    assertThat(acme.run("load").expect(0).err()).contains("ignoring the columns Position, Note");
  }

  @Test
  void aFileOfOneColumnMayEndInABlankLine() throws IOException {
    acme.file("bom.csv", BOM + "DOOR,TAPE,Birch,1\n").file("outside.csv", "supplier\nBirch\n\n");
    acme.run("load").expect(0);
    assertThat(acme.audit("DOOR")).containsEntry("TAPE", "bought from non-member Birch");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2024-03-31",
        "2024-03-31 00:00:00",
        "2024-03-31T00:00:00.000Z",
        "2024-03-31 23:59:59",
        "2024/3/31",
        "20240331",
        "31.03.2024",
        "31-MAR-2024"
      })
  void aDayWithOneMeaningIsReadAndIssuedMayBeBlank(String day) throws IOException {
    acme.file("bom.csv", BOM + "DOOR,STOP,acme,1\nDOOR,CLIP,acme,1\n");
    acme.file("part.csv", "id\nSTOP\nCLIP\n").file("raw.csv", "part\nSTOP\nCLIP\n");
    acme.file(
        "certificate.csv",
        "part,standard,expires,issued\nSTOP,AS9100,2099-06-30,\nCLIP,AS9100,%s,2021-04-01\n"
            .formatted(day));
    acme.run("load").expect(0);
    assertThat(acme.audit("DOOR"))
        .containsEntry("STOP", "certified")
        .containsEntry("CLIP", "expired on 2024-03-31");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"03/04/2027", "31.03.99", "2027-02-30", "46477", "2027-03-31T23:00:00Z", ""})
  void aDayWithTwoMeaningsOrNoneIsRefused(String day) throws IOException {
    assertThat(acme.file("certificate.csv", CERTIFICATE + "DOOR,AS9100," + day).refusal("load"))
        .contains("certificate.csv:2: expires is", day);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "assembly;part;supplier;quantity|DOOR;PIN;rivet-co;1.000|:2: quantity is \"1.000\"",
        "assembly,part,supplier,quantity|DOOR,PIN,rivet-co,\"1,000\"|:2: quantity is \"1,000\"",
        "assembly,part,supplier,quantity|DOOR,PIN,rivet-co,AR|:2: quantity is \"AR\"",
        "assembly,part,supplier,quantity,|DOOR,PIN,rivet-co,2,5|:2: column 5 is beyond the header",
        "assembly,part,supplier,quantity,note|DOOR,PIN,rivet-co,2,5,|:2: the line has more than 5",
        "assembly,part,supplier,quantity|DOOR,PIN,riv|:2: the line ends before quantity",
        "assembly,part,supplier,quantity|DOOR,\"PIN,rivet-co,1|:2: field 2: a quote is never"
            + " closed",
        "assembly,part,supplier,quantity|,PIN,rivet-co,1|:2: assembly is blank",
        "assembly,part,Part,supplier,quantity|DOOR,PIN,7,rivet-co,1|:2: column 3 (Part) is neither",
        "assembly,part,vendor,quantity|DOOR,PIN,rivet-co,1|:1: the header lacks supplier",
        "DOOR,PIN,rivet-co,1|assembly,part,supplier,quantity|:1: this looks like a row",
        "assembly,part,supplier,quantity,valid_to|DOOR,PIN,rivet-co,4,2025-01-31|:2: valid_to is",
        "assembly,part,supplier,quantity,StartDate|DOOR,PIN,rivet-co,4,2099-01-31|:2: StartDate is",
        "''|''|there is no header"
      })
  void aBillThatCouldBeMisreadIsRefusedWithItsCause(String first, String second, String cause)
      throws IOException {
    assertThat(acme.file("bom.csv", first + "\n" + second + "\n").refusal("sync")).contains(cause);
  }

  @Test
  void twoStrayQuotesDoNotSwallowTheRowsBetweenThem() throws IOException {
    acme.file(
        "bom.csv",
        """
        assembly;part;text;supplier;quantity
        DOOR;LATCH;"big latch;rivet-co;1
        DOOR;PIN;pin 1/4";rivet-co;1
        """);
    assertThat(acme.refusal("sync"))
        .contains("bom.csv:2: a quote on this line is closed on a later");
  }

  @Test
  void paddedNamesAreRefusedUntilTheMappingTrimsThem() throws IOException {
    String padded = BOM + "DOOR, PIN   , rivet-co, 2\n";
    assertThat(acme.file("bom.csv", padded).refusal("load"))
        .contains("bom.csv:2: part", "trim = true");
    acme.file("bom.csv", padded).map("trim = true").run("load").expect(0);
    assertThat(acme.totals("DOOR")).containsEntry("PIN", "2");
  }

  @ParameterizedTest
  @CsvSource({
    "certificate, Status, REVOKED",
    "certificate, Cert status, R",
    "certificate, Revoked on, 2026-01-01",
    "certificate, Suspended, yes",
    "certificate, Issue date, 2098-01-01",
    "certificate, Remarks, Withdrawn",
    "bom, Status, Obsolete",
    "bom, Deletion flag, X",
    "bom, Base quantity, 100"
  })
  void aColumnIsRefusedUntilItIsEmptyOrItsLineIsPasted(
      String relation, String column, String telling) throws IOException {
    boolean isBill = relation.equals("bom");
    String start =
        (isBill ? BOM : CERTIFICATE).strip()
            + ","
            + column
            + (isBill ? "\nDOOR,PIN,rivet-co,2," : "\nDOOR,AS9100,2098-12-31,");
    String refusal = acme.file(relation + ".csv", start + telling).refusal("load");
    String pasted = "%s.ignore = [\"%s\"]".formatted(relation, column);
    assertThat(refusal).contains(":2: " + column + " is ", '"' + telling + '"', "of 1 mistake");
    assertThat(refusal.lines()).contains(pasted);
    acme.file(relation + ".csv", start).run("load").expect(0);
    acme.file(relation + ".csv", start + telling).map(pasted);
    acme.run("load").expect(0);
  }

  @Test
  void aWorkbookIsToBeSavedAsCsv() throws IOException {
    assertThat(acme.file("bom.xlsx", "PK\3\4\24\0\"").refusal("load"))
        .contains("bom.xlsx: this is a workbook", "as CSV");
  }

  @Test
  void anotherEncodingIsRefusedUntilTheMappingNamesIt() throws IOException {
    String suppliers = "supplier\nMüller\n";
    assertThat(acme.file("outside.csv", suppliers, ISO_8859_1).refusal("sync"))
        .contains("outside.csv:2: supplier is not UTF-8", "encoding = windows-1252");
    assertThat(acme.file("outside.csv", suppliers, UTF_16).refusal("sync"))
        .contains("encoding = UTF-16");
    acme.file("outside.csv", suppliers, ISO_8859_1).map("encoding = windows-1252");
    acme.run("sync").expect(0);
    assertThat(acme.file("outside.csv", "supplier\nElm").map("encoding = UTF-16").refusal("sync"))
        .contains("If this file is not UTF-16");
    acme.file("outside.csv", suppliers, UTF_16).map("encoding = UTF-16").run("load").expect(0);
    assertThat(acme.rows("?- outside(S).")).containsExactly("Müller");
  }

  @Test
  void textInAnOwnRelationIsSavedAsItIsButForTheFormOfItsAccents() throws IOException {
    acme.owner("own-rules").installRules(".decl note(id: text, n: int = 7).");
    acme.file("note.csv", "n,id,Plant\n,\" A\u0308\n\",7\n3.0,\n");
    assertThat(acme.runAt("own-rules", "sync").expect(0).err()).contains("the columns Plant");
    assertThat(acme.owner("own-rules").ask("?- note(I, N).").rows())
        .containsExactlyInAnyOrder(List.of(" Ä\n", 7L), List.of("", 3L));
  }
}
