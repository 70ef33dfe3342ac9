package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.assembly;
import static org.peerlog.datalog.engine.Forms.made;
import static org.peerlog.datalog.engine.Forms.raw;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.KnownBug;

/** No reason hides another from a waiver. Today is 2027-01-04. */
class EveryReasonTest {
  private static final String DOOR = assembly("door", "pin", "b");
  private static final String UNLESS_LISTED =
      "bom(wing, pump, b, 1). outside(S) :- bom(_, _, S, _), S != self, not listed@c(S).";
  private static final String SPARE =
      """
      outside("Alder"). bom(wing, pump, "Alder", 1). raw(pump). product(pump).
      waiver(pump, a, why, who, 2030-01-01, "", "").
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          VALID REVOKED                                | revoked not_listed
          VALID                                        | not_listed
          EXPIRED                                      | expired not_listed
          part(nut).                                   | no_certificate not_listed
          certificate(pin, iso, 2030-01-01, 2020-01-01). | standard_not_accepted not_listed
          certificate(pin, "AS9100", 2030-01-01, 2028-01-01). | not_yet_valid not_listed
          part(pin). EXPIRED REVOKED                   | expired revoked
          part(pin). VALID REVOKED                     | revoked
          part(pin). BOUGHT                            | no_certificate made_and_bought
          part(pin). BOUGHT EXPIRED                    | expired made_and_bought
          part(pin). BOUGHT VALID                      | made_and_bought
          part(pin). BOUGHT VALID status(pin, held).   | maker_objects made_and_bought
          """)
  void aRowHasEveryReasonThatHolds(String facts, String reasons) {
    String maker =
        facts
            .replace("VALID", "certificate(pin, \"AS9100\", 2030-01-01, 2020-01-01).")
            .replace("EXPIRED", "certificate(pin, \"AS9100\", 2026-01-01, 2020-01-01).")
            .replace("REVOKED", "revoked(pin, \"AS9100\", 2026-06-01).")
            .replace("BOUGHT", "outside(x). bom(kit, pin, x, 1).");
    var forms = new Forms(DOOR, RULES + "raw(pin)." + maker);
    assertThat(forms.ask("upstream", "part", "door").dataOf("pin"))
        .containsExactly(reasons + "|yes");
  }

  @Test
  void noWaiverAcceptsASpareFromAMemberThatIsListedInOutside() {
    String buyer =
        assembly("wing", "pump", "b")
            + "outside(b). raw(pump). product(wing). product(pump)."
            + "waiver(pump, a, why, who, 2030-01-01, \"\", \"\").";
    var forms = new Forms(buyer, RULES + raw("pump"));
    assertThat(forms.ask("upstream", "part", "pump").columns(6, 8))
        .containsExactly("finding|member_in_outside unknown_contents");
    assertThat(forms.ask("products").columns(0, 1)).containsExactly("pump|fail", "wing|fail");
  }

  /** Any of five suppliers may sell the spare, and be listed in `outside`. Two have joined. */
  @Test
  void aSpareIsAcceptedJustIfNoneOfItsSuppliersInOutsideHasJoined() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 40; round++) {
      var buyer =
          new StringBuilder(RULES + made("wing") + SPARE + "outside(b). bom(wing, nut, b, 1).");
      boolean hasJoined = false;
      for (String supplier : List.of("b", "\"C\"", "c", "birch", "zinc")) {
        boolean isOutside = !supplier.equals("c");
        if (random.nextInt(3) == 0) {
          buyer.append("bom(wing, pump, %s, 1).".formatted(supplier));
          buyer.append(isOutside ? "outside(%s).".formatted(supplier) : "");
          hasJoined |= supplier.equals("b") || supplier.equals("\"C\"");
        }
      }
      var forms = new Forms(buyer.toString(), RULES + raw("pump"), RULES + raw("pump"));
      assertThat(forms.ask("upstream", "part", "pump").columns(6))
          .as(buyer.substring(RULES.length()))
          .containsExactly(hasJoined ? "finding" : "accepted");
      assertThat(forms.ask("products").columns(0, 1))
          .containsExactly(hasJoined ? "pump|fail" : "pump|pass");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          bom(wing, pump, b, 1). outside(S) :- listed@c(S).                      | finding
          outside(b). bom(wing, pump, S, 1) :- listed@c(S).                      | finding
          bom(wing, pump, birch, 1). outside(birch). outside(S) :- listed@c(S).  | accepted
          bom(wing, pump, S, 1) :- listed@c(S).                                  | accepted
          """)
  void aSparesSuppliersMayRestOnAnotherPeer(String rules, String result) {
    Forms forms = spareWith(rules);
    assertThat(forms.ask("upstream", "part", "pump").columns(6)).containsExactly(result);
    assertThat(forms.ask("expiring", "part", "pump", "days", "9").rows().isEmpty())
        .isEqualTo(result.equals("accepted"));
    assertThat(forms.ask("products").columns(0, 1))
        .containsExactly(result.equals("accepted") ? "pump|pass" : "pump|fail");
  }

  @Test
  void aMemberThatAnotherPeerKeepsOutOfOutsideIsNotSaidToBeInIt() {
    assertThat(spareWith(UNLESS_LISTED).ask("upstream", "part", "pump").columns(6))
        .containsExactly("accepted");
  }

  @Test
  void aSpareWhoseSuppliersCannotBeToldSaysSoAndDoesNotPass() {
    Forms forms = spareWith(UNLESS_LISTED + "uses(nut, a, wing).");
    Forms.Result audit = forms.ask("upstream", "part", "pump");
    assertThat(audit.columns(6)).containsExactly("finding");
    assertThat(audit.dataOf("pump").getFirst()).startsWith("unknown_contents|");
  }

  private static Forms spareWith(String rules) {
    return new Forms(
        RULES + made("wing") + SPARE + rules, RULES + raw("pump"), ".export listed. listed(b).");
  }

  @Test
  @KnownBug(id = "B3840", cause = "a spare's evidence names only its first supplier")
  void norDoesACustomersWaiverAcceptSuchASpare() {
    String customer =
        assembly("jet", "pump", "b") + "waiver(pump, b, why, who, 2030-01-01, \"\", \"\").";
    String seller = RULES + SPARE + "outside(c). bom(wing, pump, c, 1).";
    var forms = new Forms(customer, seller, RULES + raw("pump"));
    assertThat(forms.ask("upstream", "part", "jet").columns(0, 6)).contains("pump|finding");
  }

  @Test
  void aResoldPartWithNoBillHasUnknownContents() {
    String dealer = RULES + "outside(x). bom(pin, pin, x, 1).";
    assertThat(new Forms(DOOR, dealer).ask("upstream", "part", "door").dataOf("pin"))
        .containsExactly("non_member not_vouched_for unknown_contents|yes");
    assertThat(new Forms(DOOR, dealer + "raw(pin).").ask("upstream", "part", "door").dataOf("pin"))
        .containsExactly("non_member not_vouched_for|yes");
  }

  @Test
  void aLoopThroughANonMembersPartLeavesNoTotal() {
    String bills =
        assembly("wing", "pin", "a")
            + made("pin")
            + raw("rivet")
            + "outside(x). bom(wing, rivet, a, 6). bom(pin, plated, x, 1). bom(plated, pin, a, 1).";
    assertThat(new Forms(bills).ask("quantities", "part", "wing").columns(2))
        .isNotEmpty()
        .noneMatch(total -> total.matches("\\d+"));
  }
}
