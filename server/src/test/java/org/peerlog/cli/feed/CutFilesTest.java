package org.peerlog.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.cli.feed.Workshop.BOM;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.KnownBug;

/** A file of bills that was cut anywhere is refused, and ordinary deletions are not. */
class CutFilesTest {
  private static final String START = "HINGE,00417,acme,4\nDOOR,HINGE,acme,2\n";
  private static final String LATCH = "DOOR,LATCH,rivet-co,1\n";
  private static final String PIN = "DOOR,PIN,rivet-co,120\n";
  private static final String WHOLE = BOM + START + LATCH + PIN;
  private static final String MANIFEST = "manifest = manifest.csv";

  @RegisterExtension final Workshop acme = new Workshop();

  @BeforeEach
  void syncTheWholeFile() throws IOException {
    acme.file("bom.csv", WHOLE).run("sync").expect(0);
  }

  @Test
  void noStartOfTheLastFileIsTaken() throws IOException {
    for (int length = BOM.length(); length < WHOLE.length() - 1; length++) {
      assertThat(acme.file("bom.csv", WHOLE.substring(0, length)).run("sync", "--dry-run").code())
          .as(WHOLE.substring(0, length))
          .isEqualTo(2);
    }
  }

  @Test
  void aCutFileWithOtherChangesOrAnotherNameIsRefused() throws IOException {
    String cut = BOM + START.replace(",4", ",5") + LATCH;
    assertThat(acme.file("bom.tuesday.csv", cut).refusal("sync"))
        .contains("of PIN in DOOR", "--allow-removals");
    acme.file("bom.csv", cut).run("sync", "--allow-removals").expect(0);
    assertThat(acme.file("bom.csv", BOM + START).refusal("sync")).contains("of LATCH in DOOR");
  }

  /** Tonight's whole file has new lines anywhere, and may begin with another. */
  @Test
  void aCutAfterAnOldLineIsRefusedWhateverElseHasChanged() throws IOException {
    var random = new Random(1);
    for (int night = 0; night < 12; night++) {
      List<String> lines = new ArrayList<>(WHOLE.lines().skip(1).toList());
      if (random.nextBoolean()) {
        Collections.swap(lines, 0, 1);
      }
      for (int added = random.nextInt(1, 4); added > 0; added--) {
        String assembly = random.nextBoolean() ? "DOOR" : "HINGE";
        lines.add(random.nextInt(lines.size()), assembly + ",BOLT-" + added + ",rivet-co,1");
      }
      String file = BOM;
      for (String line : lines) {
        file += line + "\n";
        if (!line.contains("BOLT")) {
          assertThat(acme.file("bom.csv", file).run("sync", "--dry-run").code())
              .as(file)
              .isEqualTo(file.endsWith(PIN) ? 0 : 2);
        }
      }
    }
  }

  @Test
  @KnownBug(id = "B3841", cause = "it has the bytes of a file whose last line was replaced")
  void aCutAfterANewLineIsRefused() throws IOException {
    String cut = BOM + START + LATCH + "DOOR,BOLT,rivet-co,1\n";
    assertThat(acme.file("bom.csv", cut).run("sync", "--dry-run").code()).isEqualTo(2);
  }

  @Test
  void anIndentedFileMayNotLoseARepeatedSubAssembly() throws IOException {
    String map = "bom { columns.level = Level, repeated = sum }";
    String start =
        """
        Level,part,supplier,quantity
        0,DOOR,,
        1,HINGE,acme,2
        2,00417,acme,4
        0,FLAP,,
        1,LATCH,rivet-co,1
        """;
    acme.file("part.csv", Workshop.PARTS + "FLAP\n").run("sync").expect(0);
    acme.file("bom.csv", start + "1,HINGE,acme,1\n2,00417,acme,4\n")
        .map(map)
        .run("sync", "--allow-removals")
        .expect(0);
    assertThat(acme.file("bom.csv", start).map(map).refusal("sync")).contains("of HINGE in FLAP");
    String firstUse = start.substring(0, start.indexOf("0,FLAP"));
    assertThat(acme.file("bom.csv", firstUse).map(map).refusal("sync"))
        .contains("may have been cut short");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        START + PIN,
        START + LATCH + "DOOR,BOLT,rivet-co,1\n",
        PIN + START + LATCH,
        "HINGE,PIN,rivet-co,60\n" + START + LATCH,
        START + LATCH + "DOOR,PIN,rivet-co,12\n",
        START + LATCH + "DOOR,PIN,rivet-co,60"
      })
  void anOrdinaryChangeNeedsNoFlag(String lines) throws IOException {
    acme.file("bom.csv", BOM + lines).run("sync").expect(0);
  }

  /**
   * Each night some lines are replaced, deleted or ended, and one may gain an ended twin. The last
   * line stays in the file, though it may end too.
   */
  @Test
  void aFileIsWholeJustIfItReachesTheLastOnesLastRow() throws IOException {
    var random = new Random(2);
    List<String> old = WHOLE.lines().skip(1).toList();
    dated(String.join(",\n", old) + ",\n").run("sync").expect(0);
    for (int night = 0; night < 16; night++) {
      String start = START.replace("\n", ",\n");
      start += List.of("", "DOOR,BOLT,rivet-co,1,\n").get(random.nextInt(2));
      start += "DOOR,CAP,rivet-co,1,2020-01-01\n";
      start += "DOOR,LATCH,rivet-co,1,2020-01-01\n".repeat(random.nextInt(2));
      start += "DOOR,LATCH,rivet-co,2,\n".repeat(random.nextInt(2));
      String whole = start + PIN.strip() + (random.nextBoolean() ? ",\n" : ",2020-01-01\n");
      whole += "DOOR,TAG,rivet-co,1,2020-01-01\n".repeat(random.nextInt(2));
      whole = "DOOR,SEAL,rivet-co,1,\n" + whole;
      assertThat(dated(whole).run("sync", "--dry-run").code()).as(whole).isEqualTo(0);
      String cut = start.replace("DOOR,BOLT,rivet-co,1,\n", "");
      assertThat(dated(cut).run("sync", "--dry-run").code()).as(cut).isEqualTo(2);
    }
  }

  @Test
  void anEndedRowOfTheLastLineDoesNotStandForIt() throws IOException {
    String start = (START + LATCH).replace("\n", ",\n") + "DOOR,PIN,rivet-co,60,2020-01-01\n";
    dated(start + "DOOR,PIN,rivet-co,120,\n").run("sync").expect(0);
    assertThat(dated(start).refusal("sync")).contains("of PIN in DOOR");
  }

  private Workshop dated(String lines) throws IOException {
    return acme.file("bom.csv", BOM.strip() + ",to\n" + lines).map("bom.columns.valid_to = to");
  }

  @Test
  void theLastSubAssemblyMayBeSwappedForOneThatIsUsedElsewhere() throws IOException {
    String map = "bom { columns.level = Level, repeated = sum }";
    String hinge = "1,HINGE,acme,2\n2,00417,acme,4\n";
    String lock = "1,LOCK,acme,1\n2,PIN,rivet-co,1\n";
    String start = "Level,part,supplier,quantity\n0,DOOR,,\n" + hinge + lock + "0,FLAP,,\n";
    acme.file("part.csv", Workshop.PARTS + "FLAP\nLOCK\n").run("sync").expect(0);
    acme.file("bom.csv", start + hinge).map(map).run("sync", "--allow-removals").expect(0);
    acme.file("bom.csv", start + lock).map(map).run("sync").expect(0);
  }

  @Test
  void aCountVouchesForTheRowsButNotForTheLastField() throws IOException {
    acme.file("bom.csv", WHOLE.substring(0, WHOLE.length() - 2));
    acme.file("manifest.csv", "file,rows\nbom.csv,4\n").map(MANIFEST);
    assertThat(acme.refusal("sync")).contains("(DOOR, PIN, rivet-co, 12), is just the start");
    acme.file("bom.csv", BOM + START + LATCH);
    acme.file("manifest.csv", "file,rows\nbom.csv,3\n").map(MANIFEST).run("sync").expect(0);
  }

  @Test
  void aCutNameIsRefusedInAnyTable() throws IOException {
    assertThat(acme.file("outside.csv", "supplier\nAlder\nZen").refusal("sync")).contains("(Zen)");
  }

  @Test
  void aReorderedFileChangesNoLineButIsTheLastFile() throws IOException {
    List<String> bill = acme.bill();
    assertThat(acme.file("bom.csv", BOM + PIN + START + LATCH).run("sync").expect(0).out())
        .contains("(0 added, 0 removed)");
    assertThat(acme.bill()).isEqualTo(bill);
    assertThat(acme.file("bom.csv", BOM + PIN + START).refusal("sync"))
        .contains("of LATCH in DOOR");
  }

  @Test
  void theSameFileChangesNothing() throws IOException {
    List<String> kept = acme.rows("?- imported(A, P, S, Q, D).");
    acme.file("bom.csv", WHOLE).run("sync").expect(0);
    assertThat(acme.rows("?- imported(A, P, S, Q, D).")).isEqualTo(kept);
  }
}
