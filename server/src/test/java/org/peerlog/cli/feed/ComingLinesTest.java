package org.peerlog.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.cli.feed.Workshop.DOOR;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ComingLinesTest {
  private static final String NOTED = "?- coming_line(A, P, S, Day), not bom(A, P, S, _).";

  @RegisterExtension final Workshop acme = new Workshop();

  @Test
  void theLinesOfASubAssemblysComingRevisionAreNoted() throws IOException {
    String revision =
        """
        1,HINGE,acme,2,2090-01-01,,
        2,PIN,rivet-co,1,,,
        3,WIRE,rivet-co,1,,,
        2,ENDED,acme,1,,2089-12-31,
        2,NOTE,acme,1,,,T
        2,00417,acme,4,,,
        3,SHIM,acme,1,2091-01-01,,
        """;
    assertThat(notedWith(revision))
        .containsOnly("HINGE,PIN,rivet-co,2090-01-01", "00417,SHIM,acme,2091-01-01");
  }

  @Test
  void aComingLineNeedsNoSupplierYet() throws IOException {
    assertThat(notedWith("1,PIN,,1,2090-01-01,,\n0,WING,,,2090-01-01,,\n"))
        .containsOnly("DOOR,PIN,,2090-01-01", "WING,WING,,2090-01-01");
  }

  @Test
  void aLineThatEndsOnTheEveOfItsStartNeverComes() throws IOException {
    assertThat(notedWith("1,A,acme,1,2090-01-01,2089-12-31,\n1,B,acme,1,2090-01-01,1899-12-30,\n"))
        .containsOnly("DOOR,B,acme,2090-01-01");
  }

  @Test
  void aSyncOfBillsWithNoDatesRemovesThemOnlyIfItMay() throws IOException {
    assertThat(notedWith("1,PIN,rivet-co,1,2090-01-01,,\n")).hasSize(1);
    acme.file("bom.csv", DOOR).run("load").expect(0);
    assertThat(acme.rows(NOTED)).hasSize(1);
    assertThat(acme.file("bom.csv", DOOR).run("sync").expect(0).err())
        .contains("coming line of PIN in DOOR stays");
    assertThat(acme.rows(NOTED)).hasSize(1);
    acme.file("bom.csv", DOOR + "DOOR,PIN,rivet-co,1\n").run("sync", "--dry-run").expect(0);
    acme.file("bom.csv", DOOR).run("sync", "--allow-removals").expect(0);
    assertThat(acme.rows(NOTED)).isEmpty();
  }

  @Test
  void aComingLineGoesOnceBillsWithNoDatesHaveIt() throws IOException {
    assertThat(notedWith("1,PIN,rivet-co,1,2090-01-01,,\n1,NUT,acme,1,2090-01-01,,\n")).hasSize(2);
    acme.file("bom.csv", DOOR + "DOOR,PIN,rivet-co,1\n").run("sync").expect(0);
    assertThat(acme.rows("?- coming_line(\"DOOR\", P, _, _), P != \"HINGE\".")).containsOnly("NUT");
  }

  @Test
  void aComingLineMayBeInsideAMembersPartOnlyIfThatIsToBeMadeHere() throws IOException {
    String bill =
        """
        assembly,part,supplier,quantity,From
        DOOR,LATCH,rivet-co,1,
        LATCH,00417,acme,1,2090-01-01
        """;
    String mapping = "bom.columns.valid_from = From";
    assertThat(acme.file("bom.csv", bill).map(mapping).refusal("sync")).contains("is bought from");
    acme.file("bom.csv", bill + "DOOR,LATCH,acme,1,2090-01-01\n").map(mapping);
    acme.run("sync", "--allow-removals").expect(0);
  }

  private List<String> notedWith(String lines) throws IOException {
    acme.map("bom { columns { level = Level, valid_from = From, valid_to = To }, skip.Type = T }");
    String present =
        """
        Level,part,supplier,quantity,From,To,Type
        0,DOOR,,,,,
        1,HINGE,acme,2,,2089-12-31,
        2,00417,acme,4,,,
        """;
    acme.file("bom.csv", present + lines).run("sync").expect(0);
    return acme.rows(NOTED);
  }
}
