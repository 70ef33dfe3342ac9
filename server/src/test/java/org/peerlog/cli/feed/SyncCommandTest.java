package org.peerlog.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.cli.feed.Workshop.BOM;
import static org.peerlog.cli.feed.Workshop.DOOR;
import static org.peerlog.cli.feed.Workshop.PARTS;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.peerlog.client.Load;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Section;

class SyncCommandTest {
  @RegisterExtension final Workshop acme = new Workshop();

  @Test
  void aSecondNightChangesAndDropsLinesInOneVersion() throws IOException {
    long before = acme.owner("acme").status().version();
    acme.file("bom.csv", BOM + "DOOR,HINGE,acme,5\nHINGE,00417,acme,4\n");
    assertThat(acme.file("part.csv", PARTS + "CLIP\n").run("sync").expect(0).out())
        .contains("2 rows (1 added, 2 removed) into bom", "now at version " + (before + 1));
    assertThat(acme.owner("acme").status().version()).isEqualTo(before + 1);
    assertThat(acme.totals("DOOR")).containsEntry("00417", "20").doesNotContainKey("LATCH");
    assertThat(acme.rows("?- raw(P).")).containsExactly("00417");
  }

  @Test
  void aBadLastRowOfTheLastFileUndoesAllTheOthers() throws IOException {
    acme.file("part.csv", PARTS + numbered(50_000)).file("bom.csv", DOOR + "DOOR,PIN,rivet-co,x\n");
    assertThat(acme.refusal("load")).contains("bom.csv:5: quantity is \"x\"");
    assertThat(acme.rows("?- part(P).")).hasSize(3);
  }

  @Test
  void removingOverATenthNeedsTheFlag() throws IOException {
    acme.file("part.csv", PARTS + numbered(97)).run("sync").expect(0);
    assertThat(acme.file("part.csv", PARTS + numbered(86)).refusal("sync"))
        .contains("--allow-removals")
        .doesNotContain("--force");
    acme.file("part.csv", PARTS + numbered(86)).run("sync", "--force").expect(2);
    acme.file("part.csv", PARTS).run("sync", "--allow-removals").expect(0);
    assertThat(acme.rows("?- part(P).")).hasSize(3);
  }

  @Test
  void aFileThatBreaksOffInsideABillTakesNoLineOutOfIt() throws IOException {
    String cut = BOM + "HINGE,00417,acme,4\nDOOR,HINGE,acme,2";
    assertThat(acme.file("bom.csv", cut).refusal("sync"))
        .contains("bom.csv: it ends with no line break, inside the bill of DOOR");
    acme.file("bom.csv", cut).run("load").expect(0);
    acme.file("bom.csv", cut).run("sync", "--dry-run", "--allow-removals").expect(0);
    acme.file("bom.csv", cut + "\n").run("sync").expect(0);
  }

  @Test
  void aNewLineDoesNotMakeUpForOneThatWasCutOff() throws IOException {
    String cut = BOM + "HINGE,00417,acme,4\nDOOR,PIN,rivet-co,1\nDOOR,HINGE,acme,2";
    assertThat(acme.file("bom.csv", cut).refusal("sync")).contains("inside the bill of DOOR");
  }

  @Test
  void aBillThatBreaksOffLosesLinesUnderANewNumberToo() throws IOException {
    acme.file("part.csv", "id\nKIT\nKIT-B\n").run("load").expect(0);
    acme.file("bom.csv", DOOR + twelveLines("KIT,BOLT")).run("sync").expect(0);
    for (String cut :
        List.of("KIT-B,BOLT0,rivet-co,1\nKIT-B,BOLT1,rivet-co,1", "KIT-B,NUT,rivet-co,1")) {
      assertThat(acme.file("bom.csv", DOOR + cut).refusal("sync")).contains("bill of KIT-B");
    }
    String other = "KIT-B,NUT0,rivet-co,1\nKIT-B,NUT1,rivet-co,1";
    acme.file("bom.csv", DOOR + other).run("sync", "--dry-run").expect(0);
    acme.file("bom.csv", DOOR + twelveLines("KIT-B,BOLT").strip()).run("sync").expect(0);
  }

  @Test
  void aFileThatBreaksOffTakesNoWholeBillOutOfABoughtAssembly() throws IOException {
    String door = DOOR + "HINGE,KIT,Alder,1";
    acme.file("outside.csv", "supplier\nAlder\n");
    acme.file("bom.csv", door + "\nKIT,SEAL,rivet-co,1\n").run("sync").expect(0);
    assertThat(acme.file("bom.csv", door).refusal("sync")).contains("bill of KIT");
    assertThat(acme.file("bom.csv", door + "\n").refusal("sync")).contains("of SEAL in KIT");
    acme.file("bom.csv", door + "\n").run("sync", "--allow-removals").expect(0);
  }

  @Test
  void aShortListOfProductsIsTakenOnlyIfTheOtherFilesAgree() throws IOException {
    acme.file("part.csv", "id\nDOOR\nHINGE\n00417\n" + kits("K", 20));
    acme.file("product.csv", "id\n" + kits("K", 20)).run("sync").expect(0);
    assertThat(acme.file("product.csv", "id\n" + kits("K", 10)).refusal("sync"))
        .contains("10 of the 20 products");
    acme.file("product.csv", "id\n" + kits("K", 11)).run("sync", "--dry-run").expect(0);
    acme.file("product.csv", "id\nK0\n").run("sync", "--dry-run", "--allow-removals").expect(0);
    acme.file("part.csv", "id\nDOOR\nHINGE\n00417\nK0\n");
    acme.file("product.csv", "id\nK0\n").run("sync").expect(0);
  }

  private static String kits(String start, int count) {
    return IntStream.range(0, count).mapToObj(n -> start + n + "\n").collect(Collectors.joining());
  }

  @Test
  void aFileThatIsNotGroupedByAssemblyBreaksOffInsideEveryBill() throws IOException {
    String cut = BOM + "HINGE,00417,acme,4\nDOOR,HINGE,acme,2\nHINGE,LATCH,rivet-co,1";
    assertThat(acme.file("bom.csv", cut).refusal("sync")).contains("inside the bill of DOOR");
    acme.file("bom.csv", cut + "\nDOOR,LATCH,rivet-co,3").run("sync").expect(0);
  }

  @Test
  void anIndentedBillWithNoLastLineBreakMayShortenAFinishedBill() throws IOException {
    acme.file("bom.csv", BOM + "HINGE,PIN,rivet-co,1\n").run("load").expect(0);
    String lines = "0,DOOR,acme,1\n1,HINGE,acme,2\n2,00417,acme,4\n1,LATCH,rivet-co,1";
    acme.file("bom.csv", "level,part,supplier,quantity\n" + lines);
    acme.map("bom.columns.level = level").run("sync").expect(0);
    assertThat(acme.bill()).hasSize(3);
  }

  @Test
  void anotherBillsNewLinesMakeUpForALargeLossOnlyIfThePartsMovedThere() throws IOException {
    acme.file("bom.csv", DOOR + twelveLines("DOOR,BOLT")).run("sync").expect(0);
    assertThat(acme.file("bom.csv", DOOR + twelveLines("HINGE,NUT")).refusal("sync"))
        .contains("12 of the 15 rows");
    acme.file("bom.csv", DOOR + twelveLines("HINGE,BOLT")).run("sync").expect(0);
    acme.file("bom.csv", DOOR + twelveLines("HINGE,NUT")).run("sync").expect(0);
  }

  private static String twelveLines(String start) {
    return IntStream.range(0, 12)
        .mapToObj(number -> start + number + ",rivet-co,1\n")
        .collect(Collectors.joining());
  }

  @Test
  void anIndentedBillBreaksOffInsideEveryAssemblyAboveItsLastLine() throws IOException {
    acme.file(
        "bom.csv", "level,part,supplier,quantity\n0,DOOR,acme,1\n1,HINGE,acme,2\n2,00417,acme,4");
    assertThat(acme.map("bom.columns.level = level").refusal("sync")).contains("bill of DOOR");
  }

  @Test
  void aFileWithNoLastLineBreakMayChangeThatLineAndShortenOtherBills() throws IOException {
    acme.file("bom.csv", BOM + "DOOR,HINGE,acme,2\nHINGE,00417,acme,5").run("sync").expect(0);
    assertThat(acme.bill()).hasSize(2);
  }

  @Test
  void aDryRunListsChangesAndSurprisesAndSavesNothing() throws IOException {
    long before = acme.owner("acme").status().version();
    acme.file("bom.csv", DOOR.replace("LATCH", "LATCH-2") + "DOOR,TAPE,Birch,1\n");
    var result = acme.run("sync", "--dry-run").expect(0);
    assertThat(result.out())
        .contains("2 to add, 1 to remove", "- DOOR, LATCH, rivet-co, 1", "+ DOOR, TAPE, Birch, 1");
    assertThat(result.err())
        .contains(
            "bom.csv:3: warning: rivet-co does not list LATCH-2",
            "bom.csv:5: warning: supplier \"Birch\" is neither a member nor in `outside`");
    assertThat(acme.owner("acme").status().version()).isEqualTo(before);
  }

  @Test
  void aLoadersTokenIsEnough() throws IOException {
    String token =
        acme.owner("acme").createToken("night", "loader", Duration.ofDays(1)).get("token").asText();
    String bill = DOOR + "DOOR,PIN,rivet-co,1\n";
    assertThat(
            acme.file("bom.csv", bill).run("sync", "--dry-run", "--token", token).expect(0).err())
        .contains("a loader's token may not ask");
    acme.file("bom.csv", bill).run("sync", "--token", token).expect(0);
    acme.file("bom.csv", BOM + "Hinge,PIN,rivet-co,1\n").run("load", "--token", token).expect(2);
    assertThat(acme.bill()).hasSize(4);
  }

  @Test
  void aNewPeerGetsTheStandardRulesOnlyWithALoadThatIsSaved() throws IOException {
    acme.file("part.csv", "id\nA \n").runAt("newcomer", "sync").expect(2);
    acme.file("parts.csv", "id\nA\n").runAt("newcomer", "sync").expect(2);
    acme.file("part.csv", "id\nA\n").runAt("newcomer", "sync", "--dry-run").expect(0);
    assertThat(acme.owner("newcomer").status().version()).isZero();
    assertThat(acme.file("part.csv", "id\nA\n").runAt("newcomer", "sync").expect(0).out())
        .contains("Installed the standard rules");
    assertThat(acme.rows("?- status@newcomer(\"A\", S).")).containsExactly("no certificate");
  }

  @Test
  void aFirstLoadDoesNotReplaceRulesThatAreInstalledMeanwhile() throws IOException {
    PeerClient peer = acme.owner("late-rules");
    String own = ".decl part(id: text).";
    Load.Rows rows =
        out -> {
          out.section(Section.add("part"));
          for (int n = 1; n % 1_000 != 0 || peer.get("/load").path("loads").isEmpty(); n++) {
            out.row(n, "P" + n); // Until the node has begun, at version 0.
          }
          peer.installRules(own);
        };
    assertThat(peer.load(Load.of(rows)).installedRules()).isFalse();
    assertThat(peer.rules()).isEqualTo(own);
  }

  private static String numbered(int count) {
    return IntStream.range(0, count).mapToObj(n -> "P" + n + "\n").collect(Collectors.joining());
  }
}
