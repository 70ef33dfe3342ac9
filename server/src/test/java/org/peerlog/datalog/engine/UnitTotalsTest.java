package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.assembly;
import static org.peerlog.datalog.engine.Forms.raw;

import org.junit.jupiter.api.Test;
import org.peerlog.client.StandardRules;

/** A wing has 500 g of c's glue, and a gearbox of b's, which has 1 of that glue. */
class UnitTotalsTest {
  private static final String WING =
      assembly("wing", "gearbox", "b") + "bom(wing, glue, c, 500). bom_unit(wing, glue, c, g).";
  private static final String GEARBOX = assembly("gearbox", "glue", "c");
  private static final String IN_KG = GEARBOX + "bom_unit(gearbox, glue, c, kg).";
  private static final String NARROW = IN_KG.replace("source, component,", "source,");
  private static final String GLUE = assembly("glue", "resin", "c") + raw("resin");
  private static final String IN_GRAMS = GEARBOX + "bom_unit(gearbox, glue, c, g).";
  private static final String MIXED =
      "no total: glue has the unit \"g\" in wing from a, but the unit \"kg\" in gearbox from b";

  @Test
  void aPartInTwoUnitsAndAllInsideItHaveNoTotal() {
    assertThat(totals(IN_KG).columns(0, 2))
        .containsExactly("gearbox|1", "glue|" + MIXED, "resin|" + MIXED);
  }

  @Test
  void spellingsOfOneUnitAreAddedUp() {
    assertThat(totals(GEARBOX + "bom_unit(gearbox, glue, c, \"G\").").of("glue"))
        .containsExactly("501");
  }

  @Test
  void aLineWithNoUnitIsNotAddedToGramsUnderAnyReleaseOfTheRules() {
    for (String release : StandardRules.releases()) {
      assertThat(totals(GEARBOX.replace(RULES, release)).of("glue"))
          .containsExactly(
              "no total: glue has no unit in gearbox from b, but the unit \"g\" in wing from a");
    }
  }

  @Test
  void partsInsideHaveNoTotalUnlessTheBillIsForTheUnitThatIsBought() {
    String noTotal =
        "no total: glue has the unit \"g\" in gearbox from b, but c's bill for it is for one ";
    String deep = GLUE + "bom(resin, sap, c, 2)." + raw("sap");
    assertThat(totals(IN_GRAMS, deep + "bill_unit(glue, kg).").columns(0, 2))
        .containsExactly(
            "gearbox|1", "glue|501", "resin|" + noTotal + "kg", "sap|" + noTotal + "kg");
    for (String release : StandardRules.releases()) {
      assertThat(totals(IN_GRAMS, GLUE.replace(RULES, release)).of("resin"))
          .containsExactly(noTotal + "piece, as bill_unit has no row for it");
    }
    assertThat(totals(IN_GRAMS, GLUE + "bill_unit(glue, g). bill_unit(glue, kg).").of("resin"))
        .containsExactly(noTotal + "kg");
  }

  @Test
  void partsInsideAreAddedUpIfTheBillIsForTheUnitThatIsBought() {
    String glue = GLUE + "bill_unit(glue, \"G\").";
    String narrow = glue.replace("source, component,", "source,") + ".export component to a.";
    assertThat(totals(IN_GRAMS, glue).of("resin")).containsExactly("501");
    assertThat(totals(IN_GRAMS, narrow).of("resin")).containsExactly("501");
  }

  @Test
  void piecesOfAPartWhoseBillIsForAKilogramGiveNoTotalInsideIt() {
    var forms = new Forms(assembly("wing", "glue", "c"), RULES, GLUE + "bill_unit(glue, kg).");
    assertThat(forms.ask("quantities", "part", "wing").columns(0, 2))
        .containsExactly(
            "glue|1",
            "resin|no total: glue has no unit in wing from a, but c's bill for it is for one kg");
  }

  @Test
  void theUnitOfALineOfNoneDoesNotMatter() {
    assertThat(totals(IN_KG.replace("glue, c, 1)", "glue, c, 0)")).of("glue"))
        .containsExactly("500");
  }

  @Test
  void twoNonMembersLinesInOneAssemblyKeepTheirOwnUnits() {
    String tape =
        "outside(x). outside(y). bom(gearbox, tape, x, 2). bom(gearbox, tape, y, 3)."
            + " bom_unit(gearbox, tape, x, m).";
    assertThat(totals(GEARBOX + tape).of("tape").getFirst()).startsWith("no total: tape has no");
    assertThat(totals(GEARBOX + tape + " bom_unit(gearbox, tape, y, m).").of("tape"))
        .containsExactly("5");
  }

  @Test
  void unitsComeFromAMakerThatExportsItsLinesOnlyToTheOrigin() {
    assertThat(totals(NARROW + ".export component to a.").of("glue")).containsExactly(MIXED);
  }

  @Test
  void unitsThatAreTooManyForAPackAreCompared() {
    var many = new StringBuilder(IN_KG);
    for (int i = 0; i < 100; i++) {
      many.append(
          " bom(gearbox, %1$s, x, 1). bom_unit(gearbox, %1$s, x, m)."
              .formatted("t".repeat(100) + i));
    }
    assertThat(totals(many + " outside(x).").of("glue")).containsExactly(MIXED);
  }

  @Test
  void anOperatorsOwnQueryForTotalsComparesUnits() {
    String lastLine = "?- line(Assembly, Builder, Part, Maker, Quantity, Supplier).";
    assertThat(new Forms(WING, IN_KG, GLUE).askTotals(lastLine, "wing").of("glue"))
        .containsExactly(MIXED);
  }

  @Test
  void unitsAreShownOnlyToThoseWhoMayReadTheLines() {
    var forms = new Forms(WING, NARROW.replace("kg", "furlong") + ".export component to c.", GLUE);
    assertThat(forms.peers.asAuditor("?- form__unit@b(gearbox, P, S, U).").missing())
        .containsExactly("b denied");
    assertThat(forms.ask("quantities", "part", "wing").missing()).containsExactly("b denied");
    assertThat(forms.peers.heardBy('a')).doesNotContain("furlong");
  }

  private static Forms.Result totals(String gearbox) {
    return totals(gearbox, GLUE);
  }

  private static Forms.Result totals(String gearbox, String glue) {
    Forms.Result totals = new Forms(WING, gearbox, glue).ask("quantities", "part", "wing");
    assertThat(totals.missing()).isEmpty();
    return totals;
  }
}
