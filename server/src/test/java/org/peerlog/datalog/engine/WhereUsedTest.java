package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.assembly;
import static org.peerlog.datalog.engine.Forms.made;
import static org.peerlog.datalog.engine.Forms.raw;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A recall lists each of the asker's assemblies that has the part or might, and is never a pass.
 */
class WhereUsedTest {
  private static final String BUYER =
      assembly("jet", "gearbox", "b") + made("trolley") + "bom(trolley, bolt, c, 8).";
  private static final String BOLTS = RULES + raw("bolt") + raw("nut");

  private static final String RESOLD = "it has that number, and may have been resold";

  @Test
  void thatNumberFromANonMemberMayBeThePart() {
    String door = assembly("door", "bolt", "wesco") + "outside(wesco).";
    assertThat(bolt(new Forms(door, RULES, BOLTS)).of("door"))
        .startsWith(
            "may contain the part, in bolt from a: " + RESOLD, "product", "bolt from wesco");
  }

  @Test
  void thatNumberFromAnotherMemberMayBeThePartUnlessItsBillSaysOtherwise() {
    String door = assembly("door", "bolt", "b");
    assertThat(bolt(new Forms(door, RULES + raw("bolt"), BOLTS)).of("door"))
        .startsWith("may contain the part, in bolt from b: " + RESOLD);
    assertThat(bolt(new Forms(door, assembly("bolt", "nut", "c"), BOLTS)).columns(0))
        .containsExactly("bolt");
  }

  @Test
  void itListsThePartWithItsOwnStatusAndThenTheAskersAssemblies() {
    String revoked = BOLTS + "revoked(bolt, \"AS9100\", 2026-06-01).";
    String more = "bom(fleet, jet, a, 2). bom(stool, nut, c, 1).";
    Forms.Result used = bolt(new Forms(BUYER + more, assembly("gearbox", "bolt", "c"), revoked));
    assertThat(used.missing()).isEmpty();
    assertThat(used.columns(0, 1, 2, 3, 4, 5))
        .containsExactly(
            "bolt|c|revoked on 2026-06-01|part||finding",
            "fleet|a|contains the part|product|jet from a|finding",
            "jet|a|contains the part|assembly|gearbox from b|finding",
            "trolley|a|contains the part|product|bolt from c|finding");
  }

  @Test
  void aCertifiedPartThatGoesIntoNothingIsStillNoPass() {
    assertThat(bolt(new Forms(RULES, RULES, BOLTS)).columns(0, 2, 5))
        .containsExactly("bolt|certified|finding");
  }

  @Test
  void anAssemblyAboveAMissingBillMayContainThePart() {
    assertThat(bolt(new Forms(BUYER, RULES + made("gearbox"), BOLTS)).of("jet"))
        .startsWith(
            "may contain the part, in gearbox from b: no bill of materials, and not listed as raw");
    assertThat(bolt(new Forms(RULES + made("glider"), RULES, BOLTS)).of("glider").getFirst())
        .startsWith("may contain the part, in glider from a");
  }

  @Test
  void anAssemblyAboveABillThatCannotBeReadMayContainThePart() {
    String gearbox = assembly("gearbox", "nut", "c");
    assertThat(bolt(new Forms(BUYER, gearbox, BOLTS)).columns(0))
        .containsExactly("bolt", "trolley");

    Forms.Result denied =
        bolt(new Forms(BUYER, gearbox.replace("source, component,", "source,"), BOLTS));
    assertThat(denied.missing()).containsExactly("b denied");
    assertThat(denied.of("jet").getFirst()).startsWith("may contain");

    Forms.Result left = bolt(new Forms(BUYER.replace("gearbox, b", "gearbox, gone"), RULES, BOLTS));
    assertThat(left.missing()).containsExactly("gone unknown_peer");
    assertThat(left.of("jet").getFirst()).startsWith("may contain");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bom(gearbox, shaft, d, 1).",
        "raw(gearbox). source(gearbox, shaft, d).",
        "bom(gearbox, hub, b, 1). raw(hub). source(hub, shaft, d)."
      })
  void anAssemblyAboveAFailedMakerMayContainThePart(String contents) {
    String gearbox = RULES + made("gearbox") + contents;
    String shafts = RULES + raw("shaft");
    assertThat(bolt(new Forms(BUYER, gearbox, BOLTS, shafts)).columns(0))
        .containsExactly("bolt", "trolley");

    var lost = new Forms(BUYER, gearbox, BOLTS, shafts);
    lost.peers.cut((from, to) -> (from >= 6) != (to >= 6));
    var silent = new Forms(BUYER, gearbox, BOLTS, shafts);
    silent.peers.hold((_, to) -> to >= 6);
    for (Forms forms : new Forms[] {lost, silent}) {
      Forms.Result used = bolt(forms);
      assertThat(used.missing()).singleElement().asString().startsWith("d ");
      assertThat(used.of("trolley")).startsWith("contains the part");
      assertThat(used.of("jet").getFirst()).startsWith("may contain");
    }
  }

  @Test
  void aMemberThatIsListedInOutsideHidesNothing() {
    Forms.Result used =
        bolt(new Forms(BUYER + "outside(b). outside(c).", assembly("gearbox", "bolt", "c"), BOLTS));
    assertThat(used.of("jet").getFirst())
        .startsWith("may contain the part, in gearbox from a: bought from member b");
    assertThat(used.of("trolley")).startsWith("contains the part");
  }

  @Test
  void aNonMembersPartIsFoundByItsSupplierAtAnyTier() {
    String gearbox = assembly("gearbox", "tape", "tapeco") + "outside(tapeco).";
    var forms = new Forms(BUYER + "bom(box, tape, other, 1). outside(other).", gearbox, BOLTS);
    assertThat(forms.ask("where-used", "part", "tape", "maker", "tapeco").columns(0, 2))
        .containsExactly(
            "tape|its maker is not a member",
            "jet|contains the part",
            "box|may contain the part, in tape from a: " + RESOLD);
    assertThat(forms.ask("where-used", "part", "tape", "maker", "Tapeco").of("tape").getFirst())
        .endsWith("check the spelling");
  }

  @Test
  void itCoversAnotherMemberOnlyIfThatOneShares() {
    String customer = assembly("ship", "jet", "a");
    String gearbox = assembly("gearbox", "bolt", "c");
    var apart = new Forms(BUYER, gearbox, BOLTS, customer);
    apart.peers.hold((_, to) -> to >= 6);
    assertThat(bolt(apart).missing()).isEmpty();
    assertThat(bolt(apart).columns(0)).containsExactly("bolt", "jet", "trolley");

    String asks = BUYER + "sharer(d).";
    assertThat(
            bolt(new Forms(asks, gearbox, BOLTS, customer + ".export catalogue to a."))
                .columns(0, 1))
        .containsExactly("bolt|c", "jet|a", "trolley|a", "ship|d");
    assertThat(bolt(new Forms(asks, gearbox, BOLTS, customer)).missing())
        .containsExactly("d denied");
  }

  private static Forms.Result bolt(Forms forms) {
    return forms.ask("where-used", "part", "bolt", "maker", "c");
  }
}
