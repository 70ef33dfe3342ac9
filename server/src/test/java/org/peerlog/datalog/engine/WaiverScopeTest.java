package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.assembly;
import static org.peerlog.datalog.engine.Forms.made;
import static org.peerlog.datalog.engine.WaiverModel.DAYS;
import static org.peerlog.datalog.engine.WaiverModel.PRODUCTS;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Findings;

/**
 * A finding is accepted in a product only if one waiver that counts there accepts all its reasons.
 * Today is 2027-01-04.
 */
class WaiverScopeTest {
  private static final String EARLIER_RULES = StandardRules.releases().get(2);
  private static final String DOOR = assembly("door", "pin", "b");
  private static final String PIN = "part(pin). raw(pin).";
  private static final String EXPIRED = "certificate(pin, \"AS9100\", 2026-01-01, 2020-01-01).";
  private static final String VALID = "certificate(pin, \"AS9100\", 2030-01-01, 2020-01-01).";
  private static final String REVOKED = "revoked(pin, \"AS9100\", 2026-06-01).";

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("forms.seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyFormAgreesWithTheModel(int seed) {
    var model = new WaiverModel(new SplittableRandom(seed));
    Forms forms = model.forms();
    Forms.Result portfolio = forms.ask("portfolio");
    Forms.Result ahead = forms.ask("portfolio-expiring", "days", "" + DAYS);
    assertThat(portfolio.rows()).doesNotHaveDuplicates().noneMatch(row -> row.get(6).isEmpty());
    for (String product : PRODUCTS) {
      Forms.Result audit = forms.ask("upstream", "part", product);
      Forms.Result due = forms.ask("expiring", "part", product, "days", "" + DAYS);
      List<String> expected = new ArrayList<>();
      for (String part : model.leavesOf(product)) {
        String result = model.result(part, product, 0);
        assertThat(audit.of(part).get(4)).as("%s in %s", part, audit).isEqualTo(result);
        if (!result.equals("pass")) {
          expected.add(part + "|" + result + "|" + String.join(" ", model.reasons(part, 0)));
        }
        List<String> own = daysLeft(due.rows(), part, 3, 5);
        assertThat(daysLeft(rowsOf(ahead, product), part, 4, 7)).isEqualTo(own);
        if (result.equals("accepted")) {
          int last = model.lastDayOfOneWaiver(part, product);
          assertThat(own)
              .as("%s in %s", part, due)
              .isEqualTo(last > DAYS ? List.of() : List.of("accepted " + last));
        }
      }
      assertThat(forms.ask("upstream.findings", "part", product).columns(0, 7, 9))
          .containsExactlyInAnyOrderElementsOf(expected);
      assertThat(rowsOf(portfolio, product))
          .map(row -> row.get(0) + "|" + row.get(7) + "|" + row.get(9))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        VALID,
        EXPIRED,
        "",
        "certificate(pin, iso, 2030-01-01, 2020-01-01).",
        VALID + "certificate(pin, iso, 2030-01-01, 2020-01-01). standard(iso)."
      })
  void noOtherFaultHidesARevocationFromAWaiver(String certificates) {
    String maker = RULES + PIN + certificates + REVOKED;
    assertThat(door(DOOR + waiver("", ""), maker).of("pin")).contains("finding");
    String reasons = door(DOOR, maker).dataOf("pin").getFirst().replace("|yes", "");
    assertThat(reasons).contains("revoked");
    assertThat(door(DOOR + waiver("", reasons), maker).of("pin")).contains("accepted");
  }

  @Test
  void aWaiverOfARevocationEndsWithTheCertificateThatWillLiftIt() {
    String maker = RULES + PIN + REVOKED + "certificate(pin, \"AS9100\", 2027-03-01, 2027-02-01).";
    Forms.Result due = ask("expiring part door days 90", DOOR + waiver("", "revoked"), maker);
    assertThat(daysLeft(due.rows(), "pin", 3, 5)).containsExactly("accepted 56");
  }

  @Test
  void twoWaiversDoNotAddUp() {
    String maker = RULES + "part(pin)." + EXPIRED;
    String two = waiver("", "expired") + waiver("door", "no_bill unknown_contents");
    assertThat(door(DOOR + two, maker).of("pin")).contains("finding");
    assertThat(door(DOOR + waiver("", " unknown_contents  expired no_bill"), maker).of("pin"))
        .contains("accepted");
  }

  @Test
  void aMakerThatCannotBeReadIsNotWaivedUnlessTheWaiverSaysSo() {
    String door = assembly("door", "pin", "gone") + waiver("", "").replace(" b,", " gone,");
    assertThat(door(door).of("pin")).contains("finding");
  }

  @Test
  void aWaivedPartIsNotSettledWhileItsBillMayShowAnotherReason() {
    String maker = RULES + "part(pin). bom(pin, wire, c, 1)." + EXPIRED;
    String secretive =
        maker.replace(".export source, component,", ".export component to self. .export source,");
    Forms.Result audit = door(DOOR + waiver("", ""), secretive, RULES + Forms.raw("wire"));
    assertThat(audit.dataOf("pin")).containsExactly("expired|no");
  }

  @Test
  void theRulesOfTheLastReleaseStillWaiveButNotARevocation() {
    String door = DOOR.replace(RULES, EARLIER_RULES) + "waiver(pin, b, stock, dana, 2030-01-01).";
    for (String form : List.of("portfolio", "upstream part door", "expiring part door days 9999")) {
      assertThat(ask(form, door, EARLIER_RULES + PIN + EXPIRED).of("pin"))
          .containsSequence("accepted", "waived by dana until 2030-01-01: stock");
      assertThat(ask(form, door, EARLIER_RULES + PIN + VALID + REVOKED).of("pin"))
          .contains("finding");
    }
  }

  @Test
  void theGroundsOfAnAcceptedRowAreTrueAndNameItsOwnWaiver() {
    String both = DOOR + made("hatch") + "bom(hatch, pin, b, 1).";
    String scoped = both + waiver("door", "") + waiver("hatch", "expired");
    String earlier =
        both.replace(RULES, EARLIER_RULES) + "waiver(pin, b, stock, dana, 2030-01-01).";
    for (String buyer : List.of(scoped, earlier)) {
      var forms = new Forms(buyer, RULES + PIN + EXPIRED);
      for (List<String> row : forms.ask("portfolio").rows()) {
        Value[] cells =
            forms
                .fill(forms.form("portfolio"))
                .summary()
                .rows(List.of())
                .filter(each -> each[6].toString().equals(row.get(6)))
                .findFirst()
                .orElseThrow();
        String grounds =
            ((Findings) forms.fill(forms.form("portfolio")).summary()).grounds(cells, List.of());
        assertThat(grounds)
            .contains(buyer.equals(scoped) ? "2030-01-01, \"" + row.get(6) : "2030-01-01)");
        assertThat(forms.peers.asAuditor(String.valueOf(grounds)).cells).hasSize(1);
      }
    }
  }

  @Test
  void aPartThatIsWaivedForOneSupplierSaysForWhichItIsOpen() {
    String door =
        assembly("door", "tape", "alpha")
            + "outside(alpha). outside(beta). bom(door, tape, beta, 1)."
            + waiver("", "").replace("pin, b", "tape, alpha");
    assertThat(door(door).of("tape"))
        .endsWith("finding", "still open for beta; waived by dana until 2030-01-01: stock");
  }

  private static List<List<String>> rowsOf(Forms.Result portfolio, String product) {
    return portfolio.rows().stream()
        .filter(row -> List.of(row.get(6).split(", ", -1)).contains(product))
        .toList();
  }

  private static List<String> daysLeft(List<List<String>> rows, String part, int days, int result) {
    return rows.stream()
        .filter(row -> row.getFirst().equals(part))
        .map(row -> row.get(result) + " " + row.get(days))
        .toList();
  }

  private static String waiver(String product, String reasons) {
    return "waiver(pin, b, stock, dana, 2030-01-01, \"%s\", \"%s\").".formatted(product, reasons);
  }

  private static Forms.Result door(String... rules) {
    return ask("upstream part door", rules);
  }

  private static Forms.Result ask(String form, String... rules) {
    List<String> words = List.of(form.split(" ", -1));
    return new Forms(rules)
        .ask(words.getFirst(), words.subList(1, words.size()).toArray(String[]::new));
  }
}
