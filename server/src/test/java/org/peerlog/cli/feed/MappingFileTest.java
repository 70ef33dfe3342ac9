package org.peerlog.cli.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.cli.feed.Workshop.BOM;
import static org.peerlog.cli.feed.Workshop.DOOR;
import static org.peerlog.cli.feed.Workshop.PARTS;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MappingFileTest {
  private static final String INDENTED =
      "bom.columns.level = Level\nbom.defaults.supplier = self\n";
  private static final String LEVELS = "Level,part,supplier,quantity\n";

  @RegisterExtension final Workshop acme = new Workshop();

  @Test
  void anErpExportLoadsWithItsOwnNamesNumbersAndVendors() throws IOException {
    acme.write("vendors.csv", "vendor,supplier\n100234,rivet-co\n100777,Alder\n");
    acme.write("makers.csv", "Material,Vendor,MPN\n5001,100234,LATCH\n5002,100234,PIN\n");
    acme.map(
        """
        encoding = windows-1252, numbers = "1.234,5", trim = true
        bom {
          file = "CS12*.txt"
          columns { level = Stufe, part = Material, supplier = Lieferant, quantity = "Menge (Stück)" }
          defaults { assembly = DOOR, supplier = self }
          only { Typ = [L] }, skip { Typ = [T] }
          repeated = sum
        }
        vendors.file = vendors.csv
        parts { file = makers.csv, columns { part = Material, supplier = Vendor, maker_part = MPN } }
        """);
    acme.file(
        "CS12-0504.txt",
        """
        Stückliste DOOR

        Stufe;Material;Typ;Lieferant;Menge (Stück)
        .1;HINGE   ;L;;2,000
        ..2;00417;L;;1.200,500
        ..2;5002;L;100234;1
        ..2;5002;L;;2
        .1;;T;;
        .1;5001;L;;1
        .1;TAPE;L;100777;0,25
        """,
        ISO_8859_1);
    acme.run("sync").expect(0);
    assertThat(acme.totals("DOOR"))
        .containsAllEntriesOf(
            Map.of("HINGE", "2", "00417", "2401", "PIN", "6", "LATCH", "1", "TAPE", "0.25"));
    assertThat(acme.audit("DOOR"))
        .containsEntry("PIN", "expired on 2024-03-31")
        .containsEntry("LATCH", "certified")
        .containsEntry("TAPE", "bought from non-member Alder");
  }

  /** The shape of a database's dump: no header, a row for each product itself, and history. */
  @ParameterizedTest
  @CsvSource({"2025-01-31, 4", "2025-02-01, 6"})
  void onlyTheLinesThatAreValidOnTheDayAreLoaded(String today, String pins) throws IOException {
    acme.map(
        """
        bom {
          header = [Id, Parent, Child, Start, End, supplier, quantity]
          columns { assembly = Parent, part = Child, valid_from = Start, valid_to = End }
          skip { Parent = "" }
          blank = NULL, numbers = "1234.5", ignore = [Id]
        }
        """);
    acme.file(
        "bom.csv",
        """
        1\t\tDOOR\t2020-01-01 00:00:00.000\tNULL\tacme\t1.000
        2\tDOOR\tPIN\t2020-01-01 00:00:00.000\t2025-01-31 00:00:00.000\trivet-co\t4.000
        3\tDOOR\tPIN\t2025-02-01 00:00:00.000\tNULL\trivet-co\t6.000
        """);
    assertThat(acme.run("sync", "--today", today).expect(0).err()).contains("leaving 2 lines out");
    assertThat(acme.bill()).containsExactly("DOOR,PIN,rivet-co," + pins);
  }

  @Test
  void aLineForALaterDayIsNotedUntilAFileGivesIt() throws IOException {
    acme.map(INDENTED + "bom.columns.valid_from = From");
    String bill =
        "Level,part,quantity,From\n0,DOOR,,\n1,HINGE,2,\n2,00417,4,\n1,00417,1,2025-02-01\n";
    acme.file("bom.csv", bill);
    acme.run("sync", "--today", "2025-01-31").expect(0);
    assertThat(acme.audit("DOOR"))
        .containsEntry("DOOR", "its bill changed on 2025-02-01 and has not been loaded since");
    acme.map(INDENTED + "bom.columns.valid_from = From");
    acme.file("bom.csv", bill);
    acme.run("sync").expect(0);
    assertThat(acme.audit("DOOR")).containsEntry("DOOR", "certified");
  }

  @Test
  void aLineThatHasEndedTakesAllBelowItAlong() throws IOException {
    acme.map(INDENTED + "bom.columns.valid_before = Until\ndates = \"M/d/yyyy\"");
    acme.file(
        "bom.csv",
        """
        Level,part,quantity,Until
        0,DOOR,,
        1,OLD-HINGE,2,2/1/2025
        2,OLD-PIN,1,
        1,HINGE,2,2/2/2025
        2,00417,4,
        """);
    acme.run("sync", "--today", "2025-02-01").expect(0);
    assertThat(acme.bill()).containsExactlyInAnyOrder("DOOR,HINGE,acme,2", "HINGE,00417,acme,4");
  }

  @Test
  void aSubAssemblyUnderSeveralUsesHasOneBill() throws IOException {
    acme.file("part.csv", PARTS + "HATCH\n").map(INDENTED + "bom.repeated = sum");
    acme.file(
        "bom.csv",
        LEVELS
            + "0,HATCH,,\n1,HINGE,,1\n2,00417,,2\n2,00417,,2\n1,DOOR,,1\n2,HINGE,,2\n3,00417,,2\n"
            + "3,00417,,2\n0,DOOR,,1\n1,HINGE,,2\n");
    acme.run("sync").expect(0);
    assertThat(acme.totals("HATCH")).containsEntry("00417", "12").containsEntry("HINGE", "3");
  }

  @Test
  void outlineNumbersGiveTheLevels() throws IOException {
    acme.map("bom { columns.outline = Item, defaults { assembly = DOOR, supplier = self } }");
    acme.file("bom.csv", "Item,part,quantity\n1,HINGE,2\n1.1,00417,4\n2,00417,1\n");
    acme.run("sync").expect(0);
    assertThat(acme.totals("DOOR")).containsEntry("00417", "9");
  }

  @Test
  void whatIsInsideAMembersPartIsLeftOutOnlyIfTheMappingSaysSo() throws IOException {
    String bill = LEVELS + "0,DOOR,,\n1,LATCH,rivet-co,1\n2,SPRING,,1\n";
    assertThat(acme.file("bom.csv", bill).map(INDENTED).refusal("sync"))
        .contains("bom.csv:4:", "skip_inside_members_parts");
    acme.file("product.csv", "id\nDOOR\nLATCH\n").file("bom.csv", bill).map(INDENTED);
    assertThat(acme.refusal("sync")).contains("bom.csv:4:", "skip_inside_members_parts");
    acme.file("bom.csv", bill).map(INDENTED + "bom.skip_inside_members_parts = true");
    acme.run("sync", "--allow-removals").expect(0);
    assertThat(acme.bill()).containsExactly("DOOR,LATCH,rivet-co,1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1,HINGE,,2/2,00417,,4|:2: no line above this one names the product",
        "0,DOOR,,/2,00417,,4|:3: the level is more than one below",
        "0,DOOR,,/0.1,HINGE,,2|:3: Level is \"0.1\"",
        "0,DOOR,,/1,HINGE,,2/2,00417,,4/0,HINGE,,/1,00417,,8|:5: HINGE has other lines here",
        "0,DOOR,,/1,HINGE,,2/1,HINGE,,2|:4: this repeats line 3"
      })
  void levelsThatCouldBeMisreadAreRefused(String lines, String cause) throws IOException {
    acme.file("bom.csv", LEVELS + lines.replace('/', '\n')).map(INDENTED);
    assertThat(acme.refusal("sync")).contains(cause);
  }

  @Test
  void aQuantityForManyAssembliesIsDivided() throws IOException {
    acme.file("bom.csv", "assembly,part,supplier,quantity,Base\nDOOR,PIN,rivet-co,250,100\n");
    acme.map("bom.columns.per = Base").run("load").expect(0);
    assertThat(acme.totals("DOOR")).containsEntry("PIN", "2.5");
  }

  @Test
  void oneFileFillsSeveralRelations() throws IOException {
    acme.map(
        """
        part { file = items.csv, columns.id = Item, ignore = [Made] }
        raw { file = items.csv, columns.part = Item, only.Made = no }
        """);
    acme.file("items.csv", "Item,Made\nDOOR,yes\nHINGE,yes\nCLIP,no\n").run("sync").expect(0);
    assertThat(acme.rows("?- part(P).")).containsExactlyInAnyOrder("DOOR", "HINGE", "CLIP");
    assertThat(acme.rows("?- raw(P).")).containsExactly("CLIP");
  }

  @Test
  void aLineThatIsCutShortIsNotTakenForOneToLeaveOut() throws IOException {
    acme.file("part.csv", "id,Plant\nDOOR,1000\nHINGE\n").map("part.only.Plant = 1000");
    assertThat(acme.refusal("sync")).contains("part.csv:3: the line ends before Plant");
  }

  @Test
  void aPartWithTwoSourcesNeedsItsSupplierOnTheLine() throws IOException {
    acme.write("parts.csv", "part,supplier,maker_part\n5002,rivet-co,PIN\n5002,Alder,P2\n");
    acme.file("bom.csv", BOM + "DOOR,5002,,1\n").map("parts.file = parts.csv");
    assertThat(acme.refusal("load"))
        .contains("bom.csv:2:", "several for 5002: PIN from rivet-co, P2 from Alder");
    acme.file("bom.csv", BOM + "DOOR,5002,Alder,1\n").map("parts.file = parts.csv");
    acme.run("sync").expect(0);
    assertThat(acme.bill()).containsExactly("DOOR,P2,Alder,1");
  }

  @Test
  void onlyALineThatIsMarkedAsMadeNeedsNoSupplier() throws IOException {
    String bill = BOM.strip() + ",Make/Buy\nDOOR,HINGE,,2,Make\nHINGE,00417,,4,";
    String mapping = "bom.made { \"Make/Buy\" = Make }";
    assertThat(acme.file("bom.csv", bill + "Buy\n").map(mapping).refusal("sync"))
        .contains("bom.csv:3: supplier is blank");
    acme.file("bom.csv", bill + "Make\n").map(mapping).run("sync").expect(0);
    assertThat(acme.bill()).containsOnly("DOOR,HINGE,acme,2", "HINGE,00417,acme,4");
  }

  @Test
  void aRegistersRevokedRowsAreReadAsRevocations() throws IOException {
    acme.file(
            "site_certificate.csv", Workshop.SITES + "acme,AS9100,1,Skycert,2024-01-01,2099-01-01")
        .run("sync")
        .expect(0);
    String register =
        """
        part,standard,issued,expires,Status
        DOOR,AS9100,2024-01-01,2099-06-30,Valid
        HINGE,AS9100,2024-01-01,2099-06-30,Gesperrt
        """;
    String valid =
        "certificate { file = register.csv, only.Status = Valid, skip.Status = Gesperrt }";
    assertThat(acme.file("register.csv", register).map(valid).refusal("sync"))
        .contains("the certificate of HINGE", "a section for revoked");
    acme.file("register.csv", register);
    acme.map(
        valid
            + """

            revoked {
              file = register.csv, columns.day = issued, ignore = [expires]
              only.Status = Gesperrt, skip.Status = Valid
            }
            """);
    acme.run("sync").expect(0);
    assertThat(acme.audit("DOOR").get("HINGE")).contains("revoked");
  }

  @Test
  void aVendorNumberWithTwoNamesIsRefused() throws IOException {
    acme.write("vendors.csv", "vendor,supplier\n7,rivet-co\n7,Alder\n");
    assertThat(acme.file("bom.csv", DOOR).map("vendors.file = vendors.csv").refusal("sync"))
        .contains("vendors.csv:3: 7 is Alder here, but rivet-co");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "boms.repeated = sum|erp.conf: 1: boms is not known",
        "bom.columns.valid_until = End|valid_until is not known",
        "bom.columns.valid_to = End|the header lacks End",
        "bom.repeated = add|repeated must be sum or one",
        "part.repeated = sum|repeated is only for bom",
        "dates = \"d/M/yyy\"|dates must be made of",
        "numbers = German|numbers must be",
        "encoding = ansi|encoding must be",
        "vendors {}|vendors needs file",
        "bom {|erp.conf: 1"
      })
  void aMistakeInTheMappingIsRefused(String mapping, String cause) throws IOException {
    assertThat(acme.file("bom.csv", DOOR).map(mapping).refusal("sync")).contains(cause);
  }
}
