package org.peerlog.cli.bills;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.peerlog.client.Changes;
import org.peerlog.client.Load;
import org.peerlog.client.Section;

/** Files and documents each replace only their own rows. */
class SourcesTest extends ImportFixture {
  @Test
  void theSameDocumentTwiceMakesNoListedPartRaw() throws IOException {
    add("part GEARBOX");
    imports(withEmptyGearbox());
    imports(withEmptyGearbox());
    assertThat(rows("raw")).isEmpty();
  }

  @Test
  void aSyncThatListsAPartOverrulesTheDocumentThatCalledItEmpty() throws IOException {
    imports(withEmptyGearbox());
    acme.load(sync("part GEARBOX"));
    assertThat(rows("raw")).isEmpty();
  }

  @Test
  void aSyncKeepsThePartsOfAnImportedBill() throws IOException {
    imports(withEmptyGearbox());
    acme.load(sync("part BOLT", "raw BOLT", "bom"));
    assertThat(rows("part")).containsOnly("DOOR", "GEARBOX", "BOLT");
    assertThat(rows("raw")).containsOnly("GEARBOX", "BOLT");
  }

  @Test
  void aPartLeavesRawWhenItsDocumentStopsCallingItEmpty() throws IOException {
    imports(withEmptyGearbox());
    imports(product("DOOR", part("GEARBOX")));
    assertThat(rows("raw")).isEmpty();
    imports(withEmptyGearbox(), "--force");
    imports(product("DOOR", pin()));
    imports(product("WING", part("GEARBOX")));
    assertThat(rows("raw")).isEmpty();
  }

  @Test
  void aRawPartOfUnknownSourceDoesNotOutliveItsDocumentsWordInSilence() throws IOException {
    importWithoutStatements();
    imports(withEmptyGearbox());
    imports(withEmptyGearbox());
    Json revision = product("DOOR", part("GEARBOX"));
    assertThat(refuses(revision)).contains("call them raw: GEARBOX", "--force");
    imports(revision, "--force");
    assertThat(rows("raw")).isEmpty();
    imports(revision);
  }

  @Test
  void aRawPartOfUnknownSourceIsTheFilesOnceTheyGiveIt() throws IOException {
    importWithoutStatements();
    imports(withEmptyGearbox());
    add("raw GEARBOX");
    imports(withEmptyGearbox());
    imports(product("DOOR", part("GEARBOX")));
    assertThat(rows("raw")).containsOnly("GEARBOX");
  }

  @Test
  void aRawPartOfUnknownSourceIsInDoubtAtItsDocumentsFirstImport() throws IOException {
    importWithoutStatements();
    Json naming = product("DOOR", part("GEARBOX"));
    assertThat(refuses(naming)).contains("call them raw: GEARBOX");
    acme.load(sync("raw GEARBOX"));
    imports(naming);
    imports(naming);
    assertThat(rows("raw")).containsOnly("GEARBOX");
  }

  @Test
  void aRawPartOfUnknownSourceStaysInDoubtAfterItsDocumentDropsIt() throws IOException {
    importWithoutStatements();
    imports(product("DOOR", pin()));
    assertThat(refuses(product("WING", part("GEARBOX")))).contains("call them raw: GEARBOX");
  }

  /** Leaves the rows that release 0.2.0 does. */
  private void importWithoutStatements() throws IOException {
    add(
        "part DOOR",
        "part GEARBOX",
        "raw GEARBOX",
        "bom DOOR GEARBOX acme 1",
        "imported DOOR GEARBOX acme 1 DOOR");
  }

  @Test
  void aBlankSupplierBorrowsNeitherARawPartNorABill() throws IOException {
    add("part SHIM", "raw SHIM");
    imports(product("HINGE", pin()));
    for (String number : new String[] {"SHIM", "HINGE"}) {
      assertThat(refuses(product("DOOR", part(number).from(""))))
          .contains("with those numbers: " + number, "--skip-check makers");
    }
    imports(product("DOOR", part("SHIM").from("")), "--skip-check", "makers");
  }

  @Test
  void aBlankSupplierNeedsNoOptionForAPartThatWasListedAsRawAfterwards() throws IOException {
    imports(product("DOOR", part("SHIM").from("")));
    add("raw SHIM");
    imports(product("DOOR", part("SHIM").from("").times(2)));
  }

  @Test
  void aBlankSupplierBorrowsNothingFromALaterDocument() throws IOException {
    Json door = product("DOOR", part("SHIM").from(""));
    Json wing = product("WING", part("SHIM")).empty("SHIM");
    imports(door);
    imports(door);
    assertThat(refuses(wing, "--force")).contains("numbers: SHIM", "--skip-check makers");
    assertThat(refuses(wing, door)).contains("numbers: SHIM");
    assertThat(refuses(product("SHIM", pin()))).contains("numbers: SHIM");
    imports(wing, product("DOOR", part("SHIM")));
    assertThat(rows("imported")).noneMatch(row -> row.contains("no known maker"));
  }

  @Test
  void aBlankSupplierIsRememberedForAsLongAsItsLineStays() throws IOException {
    Json wing = product("WING", part("SHIM")).empty("SHIM");
    imports(product("DOOR", part("HINGE", part("SHIM").from(""))));
    imports(product("DOOR", part("HINGE")));
    assertThat(refuses(wing, "--force")).contains("--skip-check makers");
    imports(product("DOOR", pin()));
    imports(wing);
  }

  @Test
  void whatIsBelowAnAssemblyThatIsOnlyNamedStaysRaw() throws IOException {
    imports(product("DOOR", part("HINGE", part("SHIM"))).empty("SHIM"));
    imports(product("DOOR", part("HINGE")));
    acme.load(sync("part", "raw", "bom"));
    assertThat(rows("raw")).containsOnly("SHIM");
  }

  @Test
  void aDocumentThatCallsARawPartIncompleteDisagreesWithTheFiles() throws IOException {
    add("part GEARBOX", "raw GEARBOX");
    Json door = product("DOOR", part("GEARBOX"));
    door.node
        .putArray("compositions")
        .addObject()
        .put("aggregate", "incomplete")
        .putArray("assemblies")
        .add("GEARBOX");
    assertThat(refuses(door)).contains("calls them raw: GEARBOX", "--force");
    imports(door, "--force");
    assertThat(rows("raw")).isEmpty();
  }

  @Test
  void aRowThatWasAlsoWrittenByHandOutlivesItsDocument() throws IOException {
    imports(product("DOOR", part("GEARBOX"), part("HINGE", pin())).empty("GEARBOX"));
    add("raw GEARBOX", "bom HINGE PIN rivet-co 1");
    imports(product("DOOR", part("GEARBOX")));
    assertThat(rows("raw")).containsOnly("GEARBOX");
    assertThat(rows("bom")).contains("HINGE PIN rivet-co 1");
  }

  @Test
  void aSyncBringsBackNoRowThatWasRemovedByHand() throws IOException {
    add("product HATCH");
    imports(withEmptyGearbox());
    acme.write(new Changes().remove("raw", "GEARBOX").remove("product", "DOOR"));
    acme.load(sync("product HATCH", "part HATCH", "raw"));
    assertThat(rows("raw")).isEmpty();
    assertThat(rows("product")).containsOnly("HATCH");
  }

  @Test
  void aForcedSyncRemovesOnlyWhatItsRefusalListed() throws IOException {
    add("product DOOR");
    imports(product("DOOR", pin()), product("WING", pin()));
    Load night = sync("product DOOR", "part DOOR", "bom DOOR PIN rivet-co 2");
    assertThatThrownBy(() -> acme.load(night)).hasMessageContaining("from the bill of DOOR");
    acme.load(night.force(true));
    assertThat(rows("bom")).containsOnly("DOOR PIN rivet-co 2", "WING PIN rivet-co 1");
    assertThat(rows("product")).containsOnly("DOOR", "WING");
  }

  @Test
  void aProductKeepsItsDocumentThoughAForcedSyncChangesAllItsLines() throws IOException {
    add("product DOOR");
    Json wing = product("WING", part("LATCH").from("rivet-co"));
    imports(wing);
    acme.load(sync("product DOOR", "part WING", "bom WING PIN rivet-co 1").force(true));
    assertThat(rows("product")).containsOnly("DOOR", "WING");
    assertThat(refuses(wing)).contains("came from elsewhere");
  }

  @Test
  void aProductKeepsItsDocumentThoughAForcedImportChangesAllItsLines() throws IOException {
    imports(product("HINGE", pin()));
    imports(product("DOOR", part("HINGE", pin().times(2))), "--force");
    imports(product("DOOR", part("PIPE")));
    acme.load(sync("product DOOR"));
    assertThat(rows("bom")).contains("HINGE PIN rivet-co 2");
    assertThat(rows("product")).containsOnly("DOOR", "HINGE");
  }

  @Test
  void aDroppedPartLeavesRawWhenALoadedLineUsesIt() throws IOException {
    imports(withEmptyGearbox());
    imports(product("DOOR", pin()));
    add("part WING", "bom WING PIN rivet-co 1");
    assertThat(rows("raw")).containsOnly("GEARBOX");
    add("bom WING GEARBOX acme 1");
    assertThat(rows("raw")).isEmpty();
  }

  @Test
  void aForcedImportTakesOverNoBillThatItsRefusalDidNotList() throws IOException {
    add("part HINGE", "part GEAR", "bom HINGE PIN rivet-co 1", "bom GEAR LATCH rivet-co 1");
    imports(product("DOOR", part("HINGE", pin()), part("GEAR", part("CAM"))), "--force");
    imports(product("DOOR", pin()));
    assertThat(rows("bom")).containsOnly("DOOR PIN rivet-co 1", "HINGE PIN rivet-co 1");
  }

  @Test
  void neitherASyncNorTheSameDocumentDropsALineThatWasLoadedIntoAnImportedBill()
      throws IOException {
    Json door = product("DOOR", part("LATCH").from("rivet-co"));
    imports(door);
    add("bom DOOR PIN rivet-co 1");
    acme.load(sync("bom"));
    assertThat(refuses(door)).contains("came from elsewhere", "--force");
    assertThat(audit("DOOR")).containsEntry("PIN", EXPIRED);
  }

  @Test
  void aLoadedBillOfANonMembersPartOutlivesARevisionThatLacksIt() throws IOException {
    add("part DOOR", "outside Forge", "bom DOOR PANEL Forge 1", "bom PANEL PIN rivet-co 4");
    imports(product("DOOR", part("PIPE")));
    imports(product("DOOR", part("PANEL").from("Forge")).empty("PANEL"));
    assertThat(audit("DOOR")).containsEntry("PIN", EXPIRED);
  }

  @Test
  void theFirstListOfProductsGetsTheImportedOnes() throws IOException {
    imports(product("WING", pin()), product("FLAP"));
    acme.load(sync("product DOOR"));
    assertThat(rows("product")).containsOnly("DOOR", "WING", "FLAP");
    acme.load(sync("product"));
    assertThat(rows("product")).isEmpty();
    add("product DOOR");
    assertThat(rows("product")).containsOnly("DOOR", "WING", "FLAP");
  }

  @Test
  void aSyncChangesTheUnitOfAnImportedLineOnlyByForce() throws IOException {
    imports(product("DOOR", pin().times(500).property("unit", "g")));
    Load night = sync("bom DOOR PIN rivet-co 500");
    assertThatThrownBy(() -> acme.load(night)).hasMessageContaining("the unit of PIN");
    acme.load(night.force(true));
    assertThat(rows("bom_unit")).isEmpty();
  }

  @Test
  void aPutKeepsNoImportedRowInSilence() throws Exception {
    add("product HATCH", "part HATCH");
    imports(product("DOOR", pin()));
    assertThat(put("product", "id\nHATCH\n")).contains("\"needs\":\"force\"", "DOOR");
    assertThat(put("product?force=true", "id\nHATCH\n")).contains("\"removed\":1");
    String header = "assembly,part,supplier,quantity\n";
    assertThat(put("bom", header)).contains("\"needs\":\"force\"", "DOOR");
    assertThat(put("bom?force=true", header)).contains("\"removed\":1");
    assertThat(rows("bom")).isEmpty();
  }

  /** Release 0.2.0 recorded the sources of lines, and nothing else. */
  @Test
  void aDocumentOfTheLastReleaseKeepsItsRows() throws IOException {
    add(
        "product HATCH",
        "product DOOR",
        "part DOOR",
        "part GEARBOX",
        "outside Forge",
        "bom DOOR GEARBOX acme 1",
        "bom DOOR TAPE Forge 1",
        "imported DOOR GEARBOX acme 1 DOOR",
        "imported DOOR TAPE Forge 1 DOOR");
    acme.load(sync("product HATCH", "part HATCH", "outside", "bom"));
    assertThat(rows("product")).containsOnly("HATCH", "DOOR");
    assertThat(rows("part")).containsOnly("HATCH", "DOOR", "GEARBOX");
    assertThat(rows("outside")).containsOnly("Forge");
    assertThat(rows("bom")).hasSize(2);
  }

  private static Json withEmptyGearbox() {
    return product("DOOR", part("GEARBOX")).empty("GEARBOX");
  }

  private static Json pin() {
    return part("PIN").from("rivet-co");
  }

  /** Each file is a relation and at most one row, with spaces between the values. */
  private static Load sync(String... files) {
    Load.Rows rows =
        out -> {
          for (String file : files) {
            String[] words = file.split(" ", -1);
            out.section(Section.replace(words[0]));
            if (words.length > 1) {
              out.row(1, (Object[]) Arrays.copyOfRange(words, 1, words.length));
            }
          }
        };
    return Load.of(rows).allowRemovals(true);
  }

  @Test
  void aPutThatBreaksOffInsideABillTakesNoLineOutOfIt() throws Exception {
    add("part DOOR", "bom DOOR RIVET rivet-co 12", "bom DOOR PIN rivet-co 1");
    String cut = "assembly,part,supplier,quantity\nDOOR,RIVET,rivet-co,1";
    assertThat(put("bom", cut)).contains("inside the bill of DOOR");
    assertThat(rows("bom")).hasSize(2);
    assertThat(put("bom", cut + "\n")).contains("\"removed\":2");
  }

  private String put(String address, String csv) throws Exception {
    return http("PUT", "/facts/" + address, "text/csv", csv).body();
  }
}
