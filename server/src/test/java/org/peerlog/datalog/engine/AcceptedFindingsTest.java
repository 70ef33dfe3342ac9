package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.assembly;
import static org.peerlog.datalog.engine.Forms.raw;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Whom a finding names, and what closes it. Today is 2027-01-04. */
class AcceptedFindingsTest {
  private static final String DOOR =
      assembly("door", "diode", "zenith")
          + "outside(zenith). outside(alder). bom(lamp, diode, alder, 1).";
  private static final String BOTH = DOOR + "bom(door, diode, alder, 1).";
  private static final String EXPIRED =
      RULES + "part(pin). raw(pin). certificate(pin, \"AS9100\", 2026-01-01, 2020-01-01).";

  @Test
  void aFindingNamesEverySupplierOfThisProductAndNoOther() {
    assertThat(door(DOOR).of("diode")).startsWith("bought from non-member zenith");
    assertThat(door(BOTH).of("diode")).startsWith("bought from non-member alder, zenith");
    assertThat(
            door(DOOR.replace("door, diode, zenith", "door, diode, a") + raw("diode")).of("diode"))
        .startsWith("its maker buys this number from a non-member");
  }

  @Test
  void theProductsRowSaysHowManyFindingsAreInside() {
    assertThat(door(DOOR).of("door")).endsWith("pass", "contains 1 finding");
    assertThat(door(assembly("door", "pin", "a") + raw("pin")).of("door")).endsWith("pass", "");
    assertThat(door(assembly("door", "pin", "gone")).of("door"))
        .endsWith("contains 1 finding; the audit is incomplete");
  }

  @Test
  void aBuyerVouchesOnlyForTheSupplierWhoseSiteCertificateHolds() {
    String zenith = site("zenith", "EN 9100", "2027-01-04");
    assertThat(door(DOOR + zenith).of("diode"))
        .containsExactly(
            "bought from non-member zenith",
            "EN 9100",
            "2027-01-04",
            "",
            "accepted",
            "a vouches for the site certificate of zenith");
    assertThat(door(BOTH + zenith + site("alder", "AS9100", "2030-01-01")).of("diode"))
        .contains("accepted");
    for (String open :
        List.of(
            BOTH + zenith,
            DOOR + site("alder", "AS9100", "2030-01-01"),
            DOOR + site("zenith", "AS9100", "2027-01-03"),
            DOOR + site("zenith", "ISO 9001", "2030-01-01"),
            DOOR + zenith + "revoked(diode, \"EN 9100\", 2026-01-01).",
            DOOR + zenith + "status(diode, recalled).")) {
      assertThat(door(open).of("diode")).contains("finding");
    }
  }

  @Test
  void aSiteCertificateCoversThePartsThatItsHolderLists() {
    String buyer = assembly("door", "pin", "b") + "bom(door, ghost, b, 1).";
    String maker =
        RULES + "part(pin). raw(pin). raw(ghost)." + site("b", "JIS Q 9100", "2027-02-01");
    assertThat(door(buyer, maker).of("pin")).startsWith("certified", "JIS Q 9100", "2027-02-01");
    assertThat(door(buyer, maker).of("ghost")).startsWith("not listed by its maker");
    assertThat(door(buyer, maker + "revoked(pin, \"JIS Q 9100\", 2026-06-01).").of("pin"))
        .startsWith("revoked on 2026-06-01");
    assertThat(due(buyer, maker).of("pin")).startsWith("2027-02-01", "28", "certified");
  }

  @Test
  void aStandardInTheTableIsAccepted() {
    String buyer = assembly("door", "pin", "b");
    String maker =
        RULES + "part(pin). raw(pin). standard(nadcap)." + site("b", "nadcap", "2030-01-01");
    assertThat(door(buyer, maker).of("pin")).contains("finding");
    assertThat(door(buyer + "standard(nadcap).", maker).of("pin")).contains("pass");
  }

  @Test
  void aWaiverCountsOnlyAtThePeerThatIsAskedAndUntilItsDay() {
    String buyer = assembly("door", "pin", "b");
    String waiver = "waiver(pin, b, replacing, quality, 2027-01-04, \"\", \"\").";
    var forms = new Forms(buyer + waiver, EXPIRED);
    assertThat(forms.ask("upstream", "part", "door").of("pin"))
        .startsWith("expired on 2026-01-01")
        .endsWith("accepted", "waived by quality until 2027-01-04: replacing");
    assertThat(forms.peers.heardBy('b')).doesNotContain("replacing");
    assertThat(door(buyer + waiver.replace("01-04", "01-03"), EXPIRED).of("pin"))
        .contains("finding");
    assertThat(door(buyer + waiver.replace("pin, b", "pin, c"), EXPIRED).of("pin"))
        .contains("finding");
    assertThat(door(buyer, EXPIRED + waiver).of("pin")).contains("finding");
  }

  @Test
  void anAcceptedFindingIsDueWhenItsWaiverOrSiteCertificateEnds() {
    String waived = DOOR + "waiver(diode, zenith, trial, quality, 2027-01-14, \"\", \"\").";
    assertThat(due(waived).of("diode"))
        .startsWith("2027-01-14", "10", "bought from non-member zenith", "accepted");
    assertThat(due(waived + site("zenith", "AS9100", "2027-01-24")).of("diode"))
        .startsWith("2027-01-24");
    assertThat(due(waived + site("zenith", "AS9100", "2030-01-01")).rows()).isEmpty();
  }

  @Test
  void nothingClosesTheFindingOfAMemberThatIsListedInOutside() {
    String buyer =
        assembly("door", "pin", "b")
            + "outside(b). waiver(pin, a, old, quality, 2030-01-01, \"\", \"\")."
            + site("b", "AS9100", "2030-01-01");
    assertThat(door(buyer, EXPIRED).of("pin"))
        .startsWith(
            "bought from member b, which its buyer lists in outside, so nothing inside it was"
                + " audited")
        .contains("finding");
    assertThat(new Forms(buyer, EXPIRED).ask("quantities", "part", "door").of("pin").getFirst())
        .startsWith("no total");
  }

  @Test
  void aMemberInOutsideIsKnownUnderAnotherSpellingToo() {
    String buyer =
        assembly("door", "pin", "\"B.\"")
            + "outside(\"B.\")."
            + site("\"B.\"", "AS9100", "2030-01-01");
    assertThat(door(buyer, EXPIRED).of("pin").getFirst()).startsWith("bought from member B.,");
  }

  @Test
  void aRevocationEndsCertificatesUnderEveryNameOfItsStandard() {
    String pin =
        assembly("door", "pin", "a") + "part(pin). raw(pin). revoked(pin, \"AS9100\", 2026-06-01).";
    String own = "certificate(pin, \"EN 9100\", 2030-01-01, 2020-01-01).";
    for (String certificate : List.of(own, site("a", "JIS Q 9100", "2030-01-01"))) {
      assertThat(door(pin + certificate).of("pin")).startsWith("revoked on 2026-06-01");
    }
    assertThat(door(pin + own.replace("EN 9100", "ISO") + "standard(\"ISO\").").of("pin"))
        .contains("pass");
  }

  @Test
  void aRevocationEndsAllOfASitesCoverWhateverItsStandard() {
    String revoked = "standard(iso). revoked(pin, \"AS9100\", 2026-06-01).";
    String pin = assembly("door", "pin", "a") + "part(pin). raw(pin)." + revoked;
    assertThat(door(pin + site("a", "iso", "2030-01-01")).of("pin"))
        .startsWith("revoked on 2026-06-01");
    String bought = DOOR + revoked.replace("pin", "diode") + site("zenith", "iso", "2030-01-01");
    String later = "certificate(diode, iso, 2030-01-01, 2026-07-01).";
    assertThat(door(bought).of("diode")).contains("finding");
    assertThat(door(bought + later).of("diode")).contains("accepted");
    assertThat(door(bought + later + "revoked(diode, other, 2026-08-01).").of("diode"))
        .contains("finding");
  }

  @Test
  void noOtherFindingHidesARevocation() {
    String pin = assembly("door", "pin", "a") + "raw(pin). revoked(pin, \"AS9100\", 2026-06-01).";
    for (String papers :
        List.of(
            "",
            "part(pin).",
            "part(pin). certificate(pin, \"AS9100\", 2025-01-01, 2020-01-01).",
            "part(pin). certificate(pin, iso, 2030-01-01, 2020-01-01).")) {
      assertThat(door(pin + papers).of("pin")).startsWith("revoked on 2026-06-01");
    }
  }

  @Test
  void aRenewedSiteCertificateDoesNotUndoAPartsRevocation() {
    String renewed = site("a", "AS9100", "2030-01-01").replace("2024-01-01", "2027-01-01");
    String pin =
        assembly("door", "pin", "a")
            + "part(pin). raw(pin). revoked(pin, \"AS9100\", 2026-06-01)."
            + renewed;
    assertThat(door(pin).of("pin")).startsWith("revoked on 2026-06-01");
    assertThat(door(pin + "certificate(pin, \"AS9100\", 2030-01-01, 2026-07-01).").of("pin"))
        .contains("pass");
    String bought =
        DOOR + "revoked(diode, \"AS9100\", 2026-06-01)." + renewed.replace("(a,", "(zenith,");
    assertThat(door(bought).of("diode")).contains("finding");
  }

  @Test
  void aPartIsResoldOnlyIfItsBillHasNothingElse() {
    String buyer = assembly("door", "latch", "b");
    String reseller =
        RULES
            + "outside(zenith). bom(latch, latch, zenith, 1)."
            + site("zenith", "AS9100", "2030-01-01");
    assertThat(door(buyer, reseller).of("latch")).contains("accepted");
    assertThat(door(buyer, reseller + raw("spring") + "bom(latch, spring, b, 2).").of("latch"))
        .contains("finding");
  }

  @Test
  void aWaivedPartShowsThatItsBillIsMissing() {
    String buyer =
        assembly("door", "pin", "b")
            + "waiver(pin, b, stock, dana, 2030-01-01, \"\", \"expired no_bill"
            + " unknown_contents\").";
    Forms.Result audit = door(buyer, EXPIRED.replace("raw(pin).", ""));
    assertThat(audit.of("pin"))
        .startsWith("expired on 2026-01-01; no bill of materials, and not listed as raw")
        .contains("accepted");
    assertThat(audit.dataOf("pin")).containsExactly("expired no_bill unknown_contents|yes");
  }

  @Test
  void aBuyersWordDoesNotCloseALoopThatLeadsToNothing() {
    String loop = DOOR + site("zenith", "AS9100", "2030-01-01") + "bom(diode, door, a, 1).";
    assertThat(door(loop).of("diode")).contains("finding");
    assertThat(door(loop + raw("paint") + "bom(diode, paint, a, 1).").of("diode"))
        .contains("accepted");
  }

  @Test
  void noWaiverHidesAComingChangeOfBill() {
    String buyer =
        assembly("door", "latch", "b") + "waiver(latch, b, old, dana, 2030-01-01, \"\", revoked).";
    String maker = assembly("latch", "pin", "b") + raw("pin");
    for (String change :
        List.of(
            "component(latch, clip, self, 1, self) :- today >= 2027-01-14.",
            "coming_line(latch, clip, b, 2027-01-14).")) {
      for (String fault : List.of("", "revoked(latch, \"AS9100\", 2026-01-01).")) {
        assertThat(due(buyer, maker + change + fault).of("latch"))
            .startsWith("2027-01-13")
            .contains("finding");
      }
    }
  }

  @Test
  void aBillIsAFindingFromTheDayOfALineThatItLacks() {
    String door = assembly("door", "pin", "a") + raw("pin") + raw("clip");
    assertThat(door(door + "coming_line(door, clip, a, 2027-01-05).").of("door"))
        .startsWith("certified", "AS9100", "2030-01-01");
    String late = door + "coming_line(door, clip, a, 2027-01-04).";
    assertThat(door(late).of("door"))
        .startsWith("its bill changed on 2027-01-04 and has not been loaded since");
    assertThat(total(late, "pin")).startsWith("no total");
    assertThat(door(late + "bom(door, clip, a, 1).").of("door")).contains("pass");
  }

  @Test
  void anAcceptedPartIsDueWhenADatedRuleEndsWhatItRestsOn() {
    String iso = DOOR + site("zenith", "iso", "2030-01-01");
    for (String rules :
        List.of(
            iso + "accepted(iso) :- today <= 2027-01-14.",
            iso + "accepted(iso). status(diode, recalled) :- today > 2027-01-14.",
            DOOR
                + "waiver(diode, zenith, trial, dana, 2030-01-01, \"\", \"\") :- today <="
                + " 2027-01-14.")) {
      assertThat(due(rules).of("diode")).startsWith("2027-01-14").contains("accepted");
    }
  }

  @Test
  void aNonMembersRevocationIsShownUntilALaterCertificateLiftsIt() {
    String revoked =
        DOOR + site("zenith", "AS9100", "2030-01-01") + "revoked(diode, \"AS9100\", 2026-06-01).";
    String later = "certificate(diode, \"EN 9100\", 2028-01-01, 2026-07-01).";
    assertThat(door(revoked).of("diode"))
        .startsWith("bought from non-member zenith")
        .containsSequence("finding", "revoked on 2026-06-01");
    assertThat(door(revoked + later).of("diode"))
        .startsWith("bought from non-member zenith", "EN 9100", "2028-01-01")
        .contains("accepted");
    for (String open :
        List.of(
            revoked + later.replace("2026-07-01", "2026-06-01"),
            revoked + later + "revoked(diode, \"AS9100\", 2026-08-01).",
            revoked.replace("2024-01-01, 2030-01-01", "2024-01-01, 2026-12-31") + later)) {
      assertThat(door(open).of("diode")).contains("finding");
    }
  }

  @Test
  void totalsFollowASubcontractedBillAndStopAtAMemberInOutside() {
    String door =
        assembly("door", "rivet", "a") + raw("rivet") + "part(panel). outside(zenith). outside(b).";
    assertThat(total(door + "bom(door, panel, zenith, 2). bom(panel, rivet, a, 10).", "rivet"))
        .isEqualTo("21");
    for (String claim : List.of("raw(panel).", "bom(panel, rivet, a, 10).")) {
      assertThat(total(door + "bom(door, panel, b, 2)." + claim, "rivet"))
          .endsWith("that its buyer lists in outside");
    }
  }

  @Test
  void nothingHasATotalInsideANumberThatIsBothSoldAndBought() {
    String door = assembly("door", "pin", "b") + "bom(door, hinge, b, 1).";
    String maker =
        assembly("pin", "rod", "b")
            + raw("ore")
            + "bom(rod, ore, b, 1). outside(zenith). bom(hinge, pin, zenith, 10).";
    Forms.Result totals = new Forms(door, maker).ask("quantities", "part", "door");
    assertThat(totals.of("hinge")).containsExactly("1");
    assertThat(totals.of("ore").getFirst()).startsWith("no total: pin is both made and bought");
    assertThat(new Forms(door, maker + "product(pin).").ask("quantities", "part", "door").of("ore"))
        .containsExactly("1");
  }

  @Test
  void aPeriodCannotBeNegative() {
    assertThatThrownBy(() -> new Forms(DOOR).form("portfolio-expiring", "days", "-1"))
        .hasMessageContaining("0 or more");
  }

  private static String total(String rules, String part) {
    return new Forms(rules, RULES).ask("quantities", "part", "door").of(part).getFirst();
  }

  private static String site(String holder, String standard, String expires) {
    return "site_certificate(%s, \"%s\", n1, issuer, 2024-01-01, %s)."
        .formatted(holder, standard, expires);
  }

  private static Forms.Result door(String... rules) {
    return new Forms(rules).ask("upstream", "part", "door");
  }

  private static Forms.Result due(String... rules) {
    return new Forms(rules).ask("expiring", "part", "door", "days", "90");
  }
}
