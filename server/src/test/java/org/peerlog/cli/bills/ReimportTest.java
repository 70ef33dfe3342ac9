package org.peerlog.cli.bills;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.cli.InProcessCluster.Result;
import org.peerlog.cli.output.CapturedScreen;
import org.peerlog.client.Changes;
import org.peerlog.client.Check;
import org.peerlog.client.InstallFlag;
import org.peerlog.client.Load;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Section;

/** An import changes what its documents describe, and nothing that others gave or rely on. */
class ReimportTest extends ImportFixture {
  @Test
  void aNewRevisionLeavesNoLineOfTheOldOne() throws IOException {
    imports(product("A", part("GEAR", rivet().times(2), part("SHIM")), part("OLD", part("CAM"))));
    imports(product("A", part("GEAR", rivet().times(5))));
    assertThat(rows("bom")).containsOnly("A GEAR acme 1", "GEAR RIVET rivet-co 5");
    assertThat(importedLines()).containsOnly("A GEAR acme 1 A", "GEAR RIVET rivet-co 5 A");
  }

  @Test
  void aDroppedAssemblyThatIsSoldByItselfKeepsItsBill() throws IOException {
    add("product GEAR");
    imports(product("A", part("GEAR", rivet())));
    imports(product("A", part("PIPE")));
    assertThat(rows("bom")).containsOnly("A PIPE acme 1", "GEAR RIVET rivet-co 1");
  }

  @Test
  void aLineThatTwoDocumentsGiveOutlivesAChangeOfOne() throws IOException {
    imports(product("A", part("GEAR", rivet(), part("SHIM"))));
    imports(product("B", part("GEAR", rivet(), part("SHIM"))));
    assertThat(refuses(AS_OWNER, product("A", part("GEAR", rivet()))))
        .contains("SHIM", "document of B");
    imports(product("A", part("PIPE")));
    assertThat(audit("B")).containsKeys("RIVET", "SHIM");
    imports(product("B", part("GEAR", rivet())));
    assertThat(audit("B")).doesNotContainKey("SHIM");
  }

  @Test
  void twoDocumentsTogetherChangeTheBillThatTheyShare() throws IOException {
    imports(product("A", part("GEAR", part("SHIM"))), product("B", part("GEAR", part("SHIM"))));
    imports(product("A", part("GEAR", rivet())), product("B", part("GEAR", rivet())));
    assertThat(rows("bom")).containsOnly("A GEAR acme 1", "B GEAR acme 1", "GEAR RIVET rivet-co 1");
  }

  @Test
  void aLoadedLineOutlivesTheDocumentThatGaveItToo() throws IOException {
    add("part GEAR", "bom GEAR SHIM acme 1", "bom A GEAR acme 1");
    imports(product("A", part("GEAR", rivet(), part("SHIM"))));
    assertThat(refuses(AS_OWNER, product("A", part("GEAR", rivet())))).contains("1 of SHIM");
    imports(product("A", part("GEAR", part("SHIM"))));
    imports(product("A", part("PIPE")));
    assertThat(rows("bom")).containsOnly("A PIPE acme 1", "GEAR SHIM acme 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDocumentIsASourceOfWhatABoughtPartSharesWithAListedOne(boolean filesHaveMore)
      throws IOException {
    add("outside Alder", "part A", "part KIT", "part WING");
    add("bom A KIT Alder 1", "bom KIT SEAL Alder 1");
    if (filesHaveMore) {
      add("bom KIT PIN Alder 1");
    }
    Json seal = part("SEAL", part("RING").from("Birch")).from("Alder");
    Json document = product("A", part("KIT", seal).from("Alder"));
    assertThat(refuses(AS_OWNER, document)).contains("do not describe: KIT");
    imports(document, "--force");
    List<String> sources = importedLines();
    assertThat(sources).contains("KIT SEAL Alder 1 A", "SEAL RING Birch 1 A");
    assertThat(sources).doesNotContain("KIT PIN Alder 1 A");

    imports(document);
    assertThat(importedLines()).containsExactlyInAnyOrderElementsOf(sources);
    acme.load(bom(Section.replace("bom"), "WING RIVET rivet-co"));
    assertThat(rows("bom")).contains("KIT SEAL Alder 1", "SEAL RING Birch 1");
  }

  @Test
  void linesWithNoRecordedDocumentAreTakenOverByOneForcedImport() throws IOException {
    add("part A", "part GEAR", "bom A GEAR acme 1", "bom A CAM acme 1");
    add("bom GEAR RIVET rivet-co 2", "bom GEAR SHIM acme 1");
    imports(product("A", part("GEAR").times(3)));
    Json revised = product("A", part("GEAR", rivet().times(5), part("SHIM")).times(3));
    assertThat(refuses(AS_OWNER, revised)).contains("2 of RIVET from rivet-co in GEAR");
    imports(revised, "--force");
    imports(product("A", part("GEAR", rivet().times(5)).times(3)));
    assertThat(rows("bom")).containsOnly("A GEAR acme 3", "GEAR RIVET rivet-co 5");
  }

  @Test
  void rulesThatRecordNoDocumentsStillTakeImports() throws IOException {
    acme.installRules(RULES.replace("imported(", "earlier("), InstallFlag.WIDEN);
    try {
      imports(product("A", part("GEAR", rivet())));
      imports(product("A", part("GEAR", rivet()).times(2)));
      Json revised = product("A", part("GEAR", part("SHIM")));
      assertThat(refuses(AS_OWNER, revised)).contains("no recorded document", "rules upgrade");
      imports(revised, "--force");
      assertThat(rows("bom")).containsOnly("A GEAR acme 1", "GEAR SHIM acme 1");
    } finally {
      acme.installRules(RULES, InstallFlag.WIDEN);
    }
  }

  @Test
  void aLineThatWasRemovedByHandComesBack() throws IOException {
    imports(product("A", rivet()));
    acme.write(new Changes().remove("bom", "A", "RIVET", "rivet-co", 1));
    imports(product("A", rivet()));
    assertThat(rows("bom")).containsOnly("A RIVET rivet-co 1");
  }

  @Test
  void aSyncDropsAnImportedLineOnlyByForce() throws IOException {
    imports(product("A", rivet(), part("PIN").from("rivet-co")));
    Load sync = bom(Section.replace("bom"), "A RIVET rivet-co").allowRemovals(true);
    assertThatThrownBy(() -> acme.load(sync)).hasMessageContainingAll("PIN", "the document of A");
    assertThat(audit("A")).containsEntry("PIN", EXPIRED);
    acme.load(sync.force(true));
    acme.load(bom(Section.replace("bom"), "A RIVET rivet-co"));
    assertThat(rows("bom")).containsOnly("A RIVET rivet-co 1");
  }

  @Test
  void aSyncLeavesAnImportedBillThatItsFileDoesNotMention() throws IOException {
    imports(product("FIRMWARE", part("PIN").from("rivet-co")));
    acme.write(new Changes().add("part", "A"));
    for (int night = 0; night < 2; night++) {
      acme.load(bom(Section.replace("bom"), "A FIRMWARE acme"));
    }
    assertThat(rows("bom")).containsOnly("A FIRMWARE acme 1", "FIRMWARE PIN rivet-co 1");

    acme.load(bom(Section.replace("bom"), "A FIRMWARE acme").force(true));
    assertThat(rows("bom")).containsOnly("A FIRMWARE acme 1", "FIRMWARE PIN rivet-co 1");
  }

  @Test
  void aSyncLeavesAnImportedProductAndItsSuppliersListed() throws IOException {
    add("product OLD", "outside Alder");
    imports(product("HATCH", part("TAPE").from("Zenith")));
    acme.load(
        Load.of(
            out -> {
              out.section(Section.replace("product"));
              out.row(1, new Object[] {"NEW"});
              out.section(Section.replace("outside"));
            }));
    assertThat(rows("product")).containsOnly("HATCH", "NEW");
    assertThat(rows("outside")).containsOnly("Zenith");
  }

  @Test
  void anEmptyEntryDoesNotMakeAListedPartRaw() throws IOException {
    add("part HINGE");
    imports(product("A", part("HINGE"), part("SHIM")).empty("HINGE").empty("SHIM"));
    assertThat(rows("raw")).containsOnly("SHIM");
  }

  @Test
  void everyDocumentsProductJoinsAListOfProductsThatIsInUse() throws IOException {
    imports(product("DOOR", part("HINGE")));
    assertThat(rows("product")).isEmpty();
    add("product DOOR");
    imports(product("HINGE", rivet()));
    imports(product("HATCH", rivet()));
    assertThat(rows("product")).containsOnly("DOOR", "HINGE", "HATCH");
  }

  @Test
  void aProductUnderARevisionsNameIsRefused() throws IOException {
    imports(product("DOOR", rivet()));
    assertThat(refuses(AS_OWNER, product("DOOR rev B", rivet())))
        .contains("DOOR rev B beside DOOR");
  }

  @Test
  void aSyncMayDropALineThatItsDocumentHasDropped() throws IOException {
    add("part GEAR", "part B", "bom B GEAR acme 1", "bom GEAR RIVET rivet-co 1");
    imports(product("A", part("GEAR", rivet())));
    imports(product("A", rivet()));
    acme.load(bom(Section.replace("bom"), "A RIVET rivet-co"));
    assertThat(rows("bom")).containsOnly("A RIVET rivet-co 1");
  }

  @Test
  void aLineThatAFileGivesAfterADocumentOutlivesThatDocument() throws IOException {
    imports(product("A", part("GEAR", rivet(), part("SHIM"))));
    assertThat(acme.load(bom(Section.add("bom"), "GEAR RIVET rivet-co")).rows()).isOne();
    assertThat(refuses(AS_OWNER, product("A", part("GEAR", part("SHIM"))))).contains("1 of RIVET");
    imports(product("A", part("GEAR", rivet())));
  }

  @Test
  void aLoadersFirstImportInstallsTheStandardRulesUnlessItIsRefused() throws IOException {
    PeerClient fresh = cluster.owner("fresh");
    String token = fresh.createToken("job", "loader", Duration.ofDays(1)).get("token").asText();
    Path good = write(product("A", part("GEAR"), part("JIG").excluded()));
    Path clashing = write(product("B", part("GEAR", part("JIG"))));
    cluster.run("fresh", "import", "--token", token, good, clashing).expect(2);
    cluster.run("fresh", "import", "--token", token, good, "--dry-run").expect(0);
    assertThat(fresh.status().version()).isZero();
    assertThat(cluster.run("fresh", "import", "--token", token, good).expect(0).out())
        .contains("Installed the standard rules");
    assertThat(fresh.ask("?- bom(_, P, _, _).").rows()).containsOnly(List.of("GEAR"));
  }

  @Test
  void importsAtOnceLeaveOneOfTheirBillsWhole() throws Exception {
    List<Callable<Result>> imports =
        IntStream.rangeClosed(1, 6)
            .<Callable<Result>>mapToObj(
                n -> () -> run(product("A", part("P" + n), rivet().times(n))))
            .toList();
    // The commands share one screen, which this puts back in the end.
    try (var _ = new CapturedScreen();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var each : threads.invokeAll(imports)) {
        each.get().expect(0);
      }
    }
    String n = String.join("", audit("A").keySet()).replaceAll("\\D", "");
    assertThat(rows("bom")).containsOnly("A P" + n + " acme 1", "A RIVET rivet-co " + n);
    assertThat(importedLines()).hasSize(2);
  }

  @Test
  void anImportDoesNotChangeAProductThatItDrops() throws IOException {
    imports(product("PUMP", part("KIT", part("OLD-SEAL"))).empty("OLD-SEAL"));
    Json withoutPump = product("RIG", part("KIT", part("NEW-SEAL"))).empty("NEW-SEAL");
    refuses(withoutPump);
    imports(product("RIG", part("PUMP")));
    refuses(withoutPump);
  }

  @Test
  void anImportDoesNotChangeAProductThatOnlyNamesItsComponent() throws IOException {
    imports(product("A", part("GEAR", part("SHIM"))), product("B", part("GEAR")));
    assertThat(refuses(AS_OWNER, product("A", part("GEAR", rivet())))).contains("not describe: B.");
    imports(product("A", part("PIPE")));
    assertThat(audit("B")).containsKey("SHIM");
  }

  @Test
  void anImportIntoOtherLinksMakesNoPartRaw() throws IOException {
    certify("OLD", "GEAR");
    add("part OLD", "bom OLD GEAR acme 1");
    Json document = product("NEW", part("GEAR")).empty("GEAR");
    refuses(document);
    imports(document, "--links", "draft_bom", "--parts", "draft");
    imports(document, "--links", "draft_bom");
    assertThat(audit("OLD")).containsEntry("GEAR", NO_BILL);
    assertThat(rows("draft_bom")).containsOnly("NEW GEAR acme 1");
  }

  @Test
  void aReportOfVulnerabilitiesMakesNoProductRaw() throws IOException {
    imports(product("PUMP", part("SEAL")));
    refuses(vex(product("PUMP", part("CHIP"))));
    imports(vex(product("PUMP")));
    refuses(vex(product("PUMP").empty("PUMP")));
    assertThat(rows("bom")).containsOnly("PUMP SEAL acme 1");
    assertThat(rows("raw")).isEmpty();
  }

  @Test
  void aBoughtPartIsNotTakenForOursWhenItsSellerAlsoSellsTheProduct() throws IOException {
    add("part BOLT", "raw BOLT");
    certify("BOLT", "A");
    Json document = product("A", part("BOLT").from("DistCo"));
    document.node.withObject("/metadata/component/supplier").put("name", "DistCo");
    document.node.withObject("/metadata/manufacture").put("name", "Rivet Co.");
    refuses(document);
    document.node.withObject("/metadata/manufacture").put("name", "acme");
    Json nameless = part("BOLT");
    nameless.node.withObject("/supplier").putArray("url").add("https://distco.example");
    refuses(product("A", nameless));
    assertThat(refuses(AS_OWNER, document))
        .contains("would count as bought from a non-member: BOLT");
    imports(document, "--force");
    assertThat(audit("A")).containsEntry("BOLT", "bought from non-member DistCo");
  }

  @ParameterizedTest
  @ValueSource(strings = {"other", "joined"})
  void aBillGoesWithTheLastLineFromASupplierInOutside(String supplier) throws IOException {
    listOutside(supplier);
    imports(product("ONE", part("VALVE", rivet()).from("Waves")));
    add("part TWO");
    acme.load(bom(Section.add("bom"), "TWO VALVE " + supplier));
    imports(product("ONE", part("PIPE")), "--skip-check", "assemblies");
    assertThat(audit("TWO")).containsKey("RIVET");
    imports(product("TWO", part("PIPE")));
    imports(product("NEW", part("VALVE")));
    assertThat(audit("NEW")).doesNotContainKey("RIVET");
  }

  @Test
  void anOwnPartDoesNotTakeOverTheLoadedBillOfOneThatWasBought() throws IOException {
    add("outside Waves", "part TWO", "bom TWO VALVE Waves 1", "bom VALVE RIVET rivet-co 1");
    imports(product("TWO", part("PIPE")));
    assertThat(refuses(product("NEW", part("VALVE")))).contains("may be a bought part's: VALVE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"other", "joined"})
  void aPartFromASupplierInOutsideBorrowsNoOtherSuppliersBill(String supplier) throws IOException {
    listOutside(supplier);
    imports(product("ONE", part("VALVE", rivet()).from("Waves")));
    refuses(product("TWO", part("VALVE").from(supplier)));
  }

  @Test
  void nothingBelowALeftOutBillIsSaved() throws IOException {
    Json bought = part("HINGE", part("PIN", rivet()).from("Waves")).from("Doors");
    Json document = product("A", part("HINGE"), bought.with("bom-ref", "bought"));
    imports(document, "--skip-check", "assemblies");
    imports(document, "--skip-check", "assemblies");
    assertThat(rows("bom")).containsOnly("A HINGE acme 1", "A HINGE Doors 1");
  }

  @Test
  void aPartOfWhichNothingIsSavedBlocksNoImport() throws IOException {
    Json bought = part("HINGE", part("PIN", rivet()).from("Waves")).from("Waves");
    Json door = product("DOOR", bought, part("HINGE", part("LEAF")).with("bom-ref", "own"));
    imports(door, "--skip-check", "assemblies");
    imports(door, "--skip-check", "assemblies");
    imports(product("GATE", part("PIN", part("WIRE")).from("Other")));
    imports(door, "--skip-check", "assemblies");
  }

  @Test
  void aBoughtPartsContentsNeverReplaceAnOwnBill() throws IOException {
    add("part PUMP", "bom PUMP SEAL acme 1", "bom VALVE SEAL acme 1");
    imports(
        product("RIG", part("PUMP", part("ROTOR")).from("Waves")),
        "--parts",
        "draft",
        "--force",
        "--skip-check",
        "assemblies");
    refuses(
        product("RIG2", part("VALVE", part("ROTOR")).from("Waves")),
        "--force",
        "--skip-check",
        "assemblies");
    assertThat(rows("bom"))
        .containsOnly("PUMP SEAL acme 1", "VALVE SEAL acme 1", "RIG PUMP Waves 1");
  }

  @Test
  void aBoughtPartDoesNotAdoptAnEqualBillOfOurs() throws IOException {
    add("bom PUMP SEAL acme 1");
    refuses(product("RIG", part("PUMP", part("SEAL").from("acme")).from("Waves")));
  }

  @Test
  void aDroppedBillGoesThoughAMemberHasAPartOfThatNumber() throws IOException {
    imports(product("OTHER", part("VALVE").from("rivet-co")));
    imports(product("OLD", part("VALVE", rivet()).from("Waves")));
    imports(product("OLD", part("PIPE")));
    assertThat(rows("bom")).containsOnly("OTHER VALVE rivet-co 1", "OLD PIPE acme 1");
    imports(product("OLD", part("VALVE", part("SPRING")).from("Waves")), "--force");
  }

  @Test
  void billsOnALoopGoWithTheLastLineThatBuysThem() throws IOException {
    imports(
        product("A", part("BILLET").from("Waves"), part("SCRAP").from("Waves"), rivet())
            .dependency("BILLET", "SCRAP", "RIVET")
            .dependency("SCRAP", "BILLET"));
    imports(product("A", part("PIPE")));
    assertThat(rows("bom")).containsOnly("A PIPE acme 1");
  }

  @Test
  void anExcludedOrExternalComponentIsInNoBill() throws IOException {
    imports(product("A", part("JIG").excluded()));
    imports(product("B", part("JIG").with("isExternal", "true")));
    imports(product("C", part("GEAR", part("JIG").excluded())));
    assertThat(rows("bom")).containsOnly("C GEAR acme 1");
    assertThat(rows("raw")).isEmpty();
  }

  @Test
  void anExcludedComponentLeavesABillOnceTheDocumentSaysWhatIsInIt() throws IOException {
    imports(product("D", part("GEAR", part("JIG"))));
    Json corrected = product("D", part("GEAR", part("JIG").excluded()));
    assertThat(refuses(AS_OWNER, corrected)).contains("JIG in GEAR");
    imports(corrected.empty("GEAR"));
    assertThat(rows("bom")).containsOnly("D GEAR acme 1");
  }

  @Test
  void noStoredBillAtAnyDepthKeepsAnExcludedComponent() throws IOException {
    imports(product("A", part("GEAR", part("JIG"))));
    imports(product("B", part("BOX", part("GEAR"))));
    refuses(product("A", part("GEAR"), part("JIG").excluded()));
    refuses(product("B", part("BOX"), part("JIG").excluded()));
    refuses(product("B", part("JIG").excluded()));
    imports(product("C", part("PIPE"), part("JIG").excluded()), product("D", part("GEAR")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"rivet-co", "Waves"})
  void aNamesakeElsewhereInTheProductHidesNoExclusion(String maker) throws IOException {
    imports(product("A", part("GEAR", part("JIG").from("Waves"))));
    Json namesake = part("JIG").from(maker).with("bom-ref", "other");
    refuses(product("A", part("GEAR", part("JIG").from("Waves").excluded()), namesake));
  }

  @Test
  void anotherFileOfTheImportBringsNoExcludedComponent() throws IOException {
    Json ours = product("A", part("GEAR"), part("JIG").excluded());
    Json other = product("B", part("GEAR", part("JIG")));
    refuses(ours, other);
    imports(other);
    refuses(ours);
  }

  private List<String> importedLines() throws IOException {
    return rows("imported").stream().filter(row -> !row.contains("  ")).toList();
  }

  /** A file of one line, with the quantity 1. */
  private static Load bom(Section section, String line) {
    String[] words = line.split(" ", -1);
    return Load.of(
        out -> {
          out.section(section);
          out.row(1, words[0], words[1], words[2], 1L);
        });
  }

  private static Json rivet() {
    return part("RIVET").from("rivet-co");
  }

  private static Json vex(Json document) {
    document.node.putArray("vulnerabilities").addObject().put("id", "CVE-2027-1");
    return document;
  }

  /** As it was before that supplier joined, if it has. */
  private void listOutside(String supplier) throws IOException {
    Load.Rows rows =
        out -> {
          out.section(Section.add("outside"));
          out.row(1, new Object[] {supplier});
        };
    acme.load(Load.of(rows).skip(Set.of(Check.OUTSIDE)));
  }
}
