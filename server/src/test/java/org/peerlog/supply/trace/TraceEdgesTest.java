package org.peerlog.supply.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.KnownBug;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.InstallFlag;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;
import org.peerlog.client.Verdict;

/** What no {@link World} has: mistaken questions, members' own rules, and many lots. */
class TraceEdgesTest {
  private static final String DAY = "2026-01-01";
  private static final String FAR = "2099-01-01";
  private static final List<String> NAMES =
      IntStream.range(0, 58)
          .mapToObj(number -> "member-" + (char) ('a' + number % 26) + "x".repeat(number / 26))
          .toList();
  private static final Iterator<String> UNUSED = NAMES.iterator();
  private static final String MILLS_OWN =
      """
      stocked("BAR").
      closed("TUBE").
      .export stocked.
      .export closed.
      """;
  private static InProcessCluster cluster;

  private final String name = UNUSED.next();

  @BeforeAll
  static void found(@TempDir Path folder) throws Exception {
    cluster =
        new InProcessCluster(folder, Stream.concat(Stream.of("mill"), NAMES.stream()).toList());
    cluster.owner("mill").installRules(StandardRules.text() + MILLS_OWN);
    cluster
        .owner("mill")
        .write(
            raw(raw(new Changes(), "BAR"), "ROD")
                .add("notice", "N-1", "BAR", "mill", "H-7", "cracks", DAY));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private PeerClient peer() {
    return cluster.owner(name);
  }

  private static Changes raw(Changes changes, String part) {
    return changes.add("part", part).add("raw", part);
  }

  private Changes door(String rules) throws IOException {
    peer().installRules(rules);
    return new Changes()
        .add("part", "DOOR")
        .add("product", "DOOR")
        .add("bom", "DOOR", "BAR", "mill", 1);
  }

  private static Query recall(String part, String lot) {
    return Query.ofForm("recalls").with("part", part).with("lot", lot);
  }

  /** Each row's part, status and note. */
  private List<String> rows(Query form) throws IOException {
    Answer answer = peer().ask(form);
    var _ = answer.requireComplete();
    return answer.rows().stream()
        .map(row -> "%s %s %s".formatted(row.get(3), row.get(9), row.get(11)).strip())
        .toList();
  }

  @Test
  void aLotOrPartThatThePeerDoesNotKnowIsAFindingThatSaysSo() throws IOException {
    peer()
        .write(
            door(StandardRules.text())
                .add("lot_input", "DOOR", "SN-0042", "BAR", "mill", "H-8")
                .add("bom", "DOOR", "ROD", "mill", 1));
    assertThat(rows(recall("DOOR", "sn-0042"))).isEmpty();
    assertThat(rows(recall("DOOR", "SN-42")))
        .anyMatch(row -> row.matches("DOOR unknown .*not this one.*"));
    for (String part : List.of("BAR", "DOORS")) {
      assertThat(rows(recall(part, "H-7")))
          .singleElement()
          .asString()
          .contains("not one of your parts");
    }
  }

  @Test
  void aLotWithASeparateAccentIsTheSameLot() throws IOException {
    peer()
        .write(
            raw(door(StandardRules.text()), "SHIM")
                .add("notice", "N-2", "SHIM", name, "M\u00C4RZ-7", "cracks", DAY));
    for (String lot : List.of("MA\u0308RZ-7", "\uFEFFmärz-7")) {
      assertThat(rows(recall("SHIM", lot))).containsExactly("SHIM affected");
    }
  }

  @Test
  void aLotFromTheMembersOwnRuleIsFoundInAnySpelling() throws IOException {
    String own =
        """
        .decl batch(p: text, l: text, c: text, m: text, w: text).
        lot_input(P, L, C, M, W) :- batch(P, L, C, M, W).
        """;
    peer()
        .write(
            door(StandardRules.text() + own)
                .add("batch", "DOOR", "sn-1", "BAR", "mill", "h-7")
                .add("batch", "DOOR", "SN-2", "BAR", "mill", "H-7")
                .add("lot_input", "DOOR", "sn-3", "BAR", "mill", "H-8"));
    assertThat(rows(Query.ofForm("recalls"))).filteredOn("BAR affected"::equals).hasSize(2);
    assertThat(rows(recall("DOOR", "SN-3"))).isEmpty();
  }

  @Test
  void aLineThatLeadsToItsOwnPartIsNoBill() throws IOException {
    peer().installRules(StandardRules.text());
    peer()
        .write(
            new Changes()
                .add("part", "BOX")
                .add("outside", "Gearwell")
                .add("bom", "BOX", "BOX", "Gearwell", 1));
    assertThat(rows(recall("BOX", "*")))
        .isNotEmpty()
        .allMatch(row -> row.contains("unknown no bill"));
  }

  @Test
  void aReplacedLineStaysInEarlierLotsAloneAndOutlivesItsPartsRows() throws IOException {
    peer()
        .write(
            door(StandardRules.text())
                .add("outside", "Stickwell")
                .add("raw", "TAPE")
                .add("bom", "DOOR", "TAPE", "Stickwell", 1)
                .add("shipment", "DOOR", "S-1", "Air", DAY));
    peer()
        .write(
            new Changes()
                .remove("bom", "DOOR", "BAR", "mill", 1)
                .remove("bom", "DOOR", "TAPE", "Stickwell", 1)
                .remove("raw", "TAPE")
                .remove("outside", "Stickwell")
                .add("bom", "DOOR", "ROD", "mill", 1));
    peer()
        .write(
            new Changes()
                .add("shipment", "DOOR", "S-2", "Air", FAR)
                .add("shipment", "DOOR", "s-1", "Jet", DAY));
    assertThat(rows(recall("DOOR", "S-1"))).hasSize(2).containsOnly("BAR possibly affected");
    assertThat(rows(recall("DOOR", "S-2"))).isEmpty();
    assertThat(rows(recall("DOOR", "*"))).isEmpty();

    peer()
        .write(
            new Changes()
                .allowWithdrawals()
                .remove("shipment", "DOOR", "S-1", "Air", DAY)
                .remove("shipment", "DOOR", "s-1", "Jet", DAY));
    peer().write(new Changes().add("shipment", "DOOR", "S-1", "Air", FAR));
    assertThat(rows(recall("DOOR", "S-1")))
        .as("a lot that was withdrawn and loaded anew")
        .isEmpty();
  }

  /** DOOR holds HINGE, which holds LEAF, which holds the mill's BAR. */
  private Changes hingedDoor() throws IOException {
    peer().installRules(StandardRules.text());
    return new Changes()
        .add("part", "DOOR")
        .add("part", "HINGE")
        .add("part", "LEAF")
        .add("product", "DOOR")
        .add("bom", "DOOR", "HINGE", name, 1)
        .add("bom", "HINGE", "LEAF", name, 1)
        .add("bom", "LEAF", "BAR", "mill", 1);
  }

  private void replaceBarIn(String assembly) throws IOException {
    peer()
        .write(
            new Changes()
                .remove("bom", assembly, "BAR", "mill", 1)
                .add("bom", assembly, "ROD", "mill", 1));
  }

  @Test
  void aMakerWithNoLotsKeepsLostLinesUntilItIsEmptied() throws IOException {
    peer().write(door(StandardRules.text()));
    replaceBarIn("DOOR");
    assertThat(rows(recall("DOOR", "G-7"))).containsExactly("BAR possibly affected");
    assertThat(rows(recall("DOOR", "*"))).isEmpty();
    peer().write(new Changes().remove("product", "DOOR").remove("bom", "DOOR", "ROD", "mill", 1));
    assertThat(rows(recall("DOOR", "G-7"))).contains("BAR possibly affected");
    peer().write(new Changes().remove("part", "DOOR"));
    assertThat(peer().ask("?- lot_spelling(P, K, L).").rows()).isEmpty();
  }

  @Test
  void aShipmentOfAnEarlierDayGivesTheLostLineToItsLotAndAllWithin() throws IOException {
    peer().write(hingedDoor());
    replaceBarIn("LEAF");
    Changes made = new Changes();
    for (String each : List.of("1", "2")) {
      made.add("lot_input", "DOOR", "S-" + each, "HINGE", name, "H-" + each)
          .add("lot_input", "HINGE", "h-" + each, "LEAF", name, "L-" + each);
    }
    peer().write(made);
    assertThat(rows(recall("DOOR", "S-1"))).isEmpty();
    peer()
        .write(
            new Changes()
                .add("shipment", "DOOR", "s-1", "Air", DAY)
                .add("shipment", "DOOR", "S-2", "Air", FAR)
                .add("shipment", "DOOR", "S-3", "Air", DAY));
    assertThat(rows(recall("DOOR", "S-1"))).containsExactly("BAR possibly affected");
    assertThat(rows(recall("DOOR", "S-2"))).isEmpty();
    assertThat(rows(recall("DOOR", "S-3"))).containsExactly("BAR possibly affected");

    Changes mistake = new Changes().allowWithdrawals();
    for (List<Object> row : peer().ask("?- lot_spelling(\"LEAF\", \" lost\", C).").rows()) {
      mistake.remove("lot_spelling", "LEAF", " lost", row.getFirst());
    }
    peer().write(mistake);
    assertThat(rows(Query.ofForm("recalls"))).as("once the loss is withdrawn").isEmpty();
  }

  @Test
  void anInputThatComesLateIsNoLaterThanTheLotThatItWentInto() throws IOException {
    peer().write(hingedDoor().add("shipment", "DOOR", "S-1", "Air", FAR));
    replaceBarIn("LEAF");
    peer()
        .write(
            new Changes()
                .add("lot_input", "DOOR", "S-1", "HINGE", name, "H-1")
                .add("lot_input", "HINGE", "H-1", "LEAF", name, "L-1")
                .add("lot_input", "LEAF", "L-1", "HINGE", name, "H-1")
                .add("lot_input", "DOOR", "S-2", "HINGE", name, "H-2")
                .add("lot_input", "HINGE", "H-2", "LEAF", name, "L-2"));
    assertThat(rows(recall("DOOR", "S-1"))).containsExactly("BAR possibly affected");
    assertThat(rows(recall("DOOR", "S-2"))).isEmpty();
  }

  @Test
  void aResoldLotKeepsItsSellerAndALaterOneIsOldStockUntilThereIsAnother() throws IOException {
    peer()
        .write(
            door(StandardRules.text()).add("raw", "BAR").add("shipment", "BAR", "H-7", "Air", DAY));
    replaceBarIn("DOOR");
    assertThat(rows(recall("BAR", "H-7"))).containsExactly("BAR affected");
    peer().write(new Changes().allowWithdrawals().remove("shipment", "BAR", "H-7", "Air", DAY));
    peer().write(new Changes().add("shipment", "BAR", "H-7", "Air", FAR));
    assertThat(rows(recall("BAR", "H-7"))).containsExactly("BAR affected");
    peer().write(new Changes().add("outside", "Barco").add("bom", "DOOR", "BAR", "Barco", 1));
    assertThat(rows(recall("BAR", "H-7"))).isEmpty();
  }

  @Test
  void aLineOfTheMembersOwnRuleStaysInEarlierLotsAtAnyDepth() throws IOException {
    peer()
        .installRules(
            StandardRules.text()
                + """
                .decl fitted(a: text, p: text, m: text).
                source(A, P, M) :- fitted(A, P, M).
                """);
    peer()
        .write(
            raw(raw(new Changes(), "DOOR"), "HINGE")
                .add("fitted", "DOOR", "HINGE", name)
                .add("fitted", "HINGE", "BAR", "mill")
                .add("shipment", "DOOR", "S-1", "Air", FAR));
    assertThat(rows(recall("DOOR", "S-1"))).containsExactly("BAR possibly affected");
    peer().write(new Changes().remove("fitted", "HINGE", "BAR", "mill"));
    peer().write(new Changes().add("shipment", "DOOR", "S-2", "Air", FAR));
    assertThat(rows(recall("DOOR", "S-1"))).containsExactly("BAR possibly affected");
    assertThat(rows(recall("DOOR", "S-2"))).isEmpty();
  }

  private static final String FITTED =
      """
      .decl fitted(a: text, p: text, m: text).
      source(A, P, M) :- fitted(A, P, M).
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "source(A, P, M) :- fitted(A, P, M).",
        "bom(\"LEAF\", \"BAR\", mill, 1).",
        "source(A, \"BAR\", mill) :- bom(A, \"ROD\", _, _)."
      })
  void aLineThatNewRulesTakeAwayStaysInEarlierLots(String rule) throws IOException {
    String rules = StandardRules.text() + ".decl fitted(a: text, p: text, m: text).\n";
    peer().write(hingedDoor());
    replaceBarIn("LEAF");
    peer().installRules(rules + rule, InstallFlag.WIDEN);
    long version =
        peer()
            .write(
                new Changes()
                    .add("fitted", "LEAF", "BAR", "mill")
                    .add("shipment", "DOOR", "S-1", "Air", FAR));
    assertThat(rows(recall("DOOR", "S-1"))).containsExactly("BAR possibly affected");
    assertThat(peer().installRules(rules + rule + " note(1).", version)).isEqualTo(version + 1);
    assertThatThrownBy(() -> peer().installRules(rules, version)).hasMessageContaining("version");
    assertThat(peer().installRules(rules, version + 1)).isEqualTo(version + 3);
    peer().write(new Changes().add("shipment", "DOOR", "S-2", "Air", FAR));
    assertThat(rows(recall("DOOR", "S-1"))).containsExactly("BAR possibly affected");
    assertThat(rows(recall("DOOR", "S-2"))).isEmpty();
  }

  @Test
  void aLostLineReachesAnAssemblyThatARuleLinksByItsBill() throws IOException {
    peer()
        .installRules(
            StandardRules.text()
                + "source(A, \"GREASE\", self) :- bom(A, \"ROD\", _, _), A != \"GREASE\".");
    peer()
        .write(
            raw(new Changes(), "OIL")
                .add("part", "DOOR")
                .add("part", "GREASE")
                .add("bom", "DOOR", "ROD", "mill", 1)
                .add("bom", "GREASE", "OIL", name, 1)
                .add("bom", "GREASE", "BAR", "mill", 1)
                .add("shipment", "DOOR", "S-1", "Air", FAR));
    peer().write(new Changes().remove("bom", "GREASE", "BAR", "mill", 1));
    assertThat(rows(recall("DOOR", "S-1"))).containsExactly("BAR possibly affected");
  }

  @Test
  void aResoldLotKeepsItsSellerWhenThePartGetsABill() throws IOException {
    peer().write(door(StandardRules.text()).add("raw", "BAR"));
    assertThat(rows(recall("BAR", "H-7"))).containsExactly("BAR affected");
    peer()
        .write(
            new Changes()
                .remove("raw", "BAR")
                .add("part", "BAR")
                .add("bom", "DOOR", "BAR", name, 1)
                .add("bom", "BAR", "ROD", "mill", 1));
    assertThat(rows(recall("BAR", "H-7"))).containsExactly("BAR affected");
    peer().write(new Changes().add("shipment", "BAR", "H-7", "Air", FAR));
    assertThat(rows(recall("BAR", "H-7"))).as("a later lot of its own make").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"line", "replacement", "input", "listing"})
  void aResoldLotKeepsItsSellerBesideANonMember(String way) throws IOException {
    Changes first = door(StandardRules.text()).add("raw", "BAR").add("outside", "Barco");
    Changes second = new Changes();
    switch (way) {
      case "input" -> second.add("lot_input", "DOOR", "S-1", "BAR", "Barco", "B-1");
      case "listing" -> {
        first.add("product", "BAR").add("bom", "DOOR", "BAR", "Barco", 1);
        second.remove("product", "BAR");
      }
      case "line" -> second.add("bom", "DOOR", "BAR", "Barco", 1);
      default ->
          second.add("bom", "DOOR", "BAR", "Barco", 1).remove("bom", "DOOR", "BAR", "mill", 1);
    }
    peer().write(first);
    assertThat(rows(recall("BAR", "H-7"))).contains("BAR affected");
    peer().write(second);
    assertThat(rows(recall("BAR", "H-7"))).contains("BAR affected");
    assertThat(rows(recall("BAR", "*")).contains("BAR possibly affected"))
        .as("whether a new lot may be the mill's")
        .isEqualTo(!way.equals("replacement"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"raw bom", "bom raw"})
  void aResoldLotKeepsItsSellerWhenThePartIsRetiredAndThenMade(String order) throws IOException {
    peer().write(door(StandardRules.text()).add("raw", "BAR").add("bom", "DOOR", "ROD", "mill", 1));
    for (String table : order.split(" ", -1)) {
      peer()
          .write(
              table.equals("raw")
                  ? new Changes().remove("raw", "BAR")
                  : new Changes().remove("bom", "DOOR", "BAR", "mill", 1));
    }
    peer().write(new Changes().add("part", "BAR").add("bom", "BAR", "ROD", "mill", 1));
    assertThat(rows(recall("BAR", "H-7"))).containsExactly("BAR affected");
  }

  @Test
  void aResoldLotKeepsItsSellerWhenARuleSaysThatThePeerMakesIt() throws IOException {
    peer().write(door(StandardRules.text()).add("raw", "BAR"));
    peer()
        .installRules(
            StandardRules.text() + "bom(A, \"BAR\", self, 1) :- product(A).", InstallFlag.WIDEN);
    assertThat(rows(recall("BAR", "H-7"))).contains("BAR affected");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bom(A, P, mill, 1) :- erp(A, P).",
        "bom(A, P, mill, 1) :- erp(X, P), A = upper(X).",
        "bom(\"DOOR\", A, self, 1) :- erp(A, _)."
      })
  void aResoldLotKeepsItsSellerWhenARowOfTheRulesTableMakesThePart(String rule) throws IOException {
    peer().write(door(ERP + rule).add("raw", "BAR"));
    assertThat(rows(recall("BAR", "H-7"))).contains("BAR affected");
    peer().write(new Changes().add("erp", "BAR", "ROD").add("part", "BAR"));
    assertThat(rows(recall("BAR", "H-7"))).contains("BAR affected");
  }

  @Test
  @KnownBug(id = "B3824", cause = "raw is no offer beside a non-member")
  void aRawPartThatAlwaysHadTwoSourcesHasItsSeller() throws IOException {
    peer()
        .write(
            door(StandardRules.text())
                .add("raw", "BAR")
                .add("outside", "Barco")
                .add("bom", "DOOR", "BAR", "Barco", 1));
    assertThat(rows(recall("BAR", "H-7"))).contains("BAR affected");
  }

  private static final String ERP =
      StandardRules.text() + ".decl erp(assembly: text, part: text).\n";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPeerWhoseRulesGiveAllItsTablesIsNotEmpty(boolean installs) throws IOException {
    String rules =
        ERP
            + """
            part(A) :- erp(A, _).
            shipment(A, "S-1", "Air", 2026-01-01) :- erp(A, _).
            bom(A, P, mill, 1) :- erp(A, P)\
            """;
    peer().installRules(rules + ".");
    peer().write(new Changes().add("erp", "DOOR", "BAR").add("erp", "DOOR", "ROD"));
    if (installs) {
      peer().installRules(rules + ", P != \"BAR\".", InstallFlag.WIDEN);
    } else {
      peer().write(new Changes().remove("erp", "DOOR", "BAR").add("part", "SHIM"));
      peer().write(new Changes().remove("part", "SHIM"));
    }
    assertThat(rows(recall("DOOR", "S-1"))).containsExactly("BAR possibly affected");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bom(A, P, mill, 1) :- erp(X, P), A = upper(X).",
        "source(A, \"BAR\", mill) :- starts_with(A, \"DO\")."
      })
  void aLineOfAComputedAssemblyStaysInEarlierLots(String rule) throws IOException {
    peer().installRules(ERP + rule);
    peer()
        .write(
            new Changes()
                .add("part", "DOOR")
                .add("erp", "door", "BAR")
                .add("erp", "door", "ROD")
                .add("shipment", "DOOR", "S-1", "Air", DAY));
    assertThat(rows(recall("DOOR", "S-1"))).contains("BAR possibly affected");
    peer().write(new Changes().remove("erp", "door", "BAR"));
    peer().installRules(ERP, InstallFlag.WIDEN);
    assertThat(rows(recall("DOOR", "S-1"))).contains("BAR possibly affected");
  }

  @Test
  @KnownBug(id = "B3825", cause = "a peer with no stored rows counts as emptied")
  void aPeerWithAllItsFactsInItsRulesKeepsItsLostLines() throws IOException {
    String rules =
        StandardRules.text()
            + """
            part("DOOR"). shipment("DOOR", "S-1", "Air", 2026-01-01). bom("DOOR", "ROD", mill, 1).
            """;
    peer().installRules(rules + "bom(\"DOOR\", \"BAR\", mill, 1).");
    peer().installRules(rules, InstallFlag.WIDEN);
    assertThat(rows(recall("DOOR", "S-1"))).containsExactly("BAR possibly affected");
  }

  private void shipDoorUnder(String rule) throws IOException {
    peer().installRules(ERP + rule);
    peer()
        .write(
            new Changes()
                .add("part", "DOOR")
                .add("bom", "DOOR", "ROD", "mill", 1)
                .add("erp", "DOOR", "BAR")
                .add("shipment", "DOOR", "S-1", "Air", FAR));
    if (!rows(recall("DOOR", "S-1")).equals(List.of("BAR possibly affected"))) {
      throw new IllegalStateException("the rule gives no line");
    }
  }

  private static final String ASKS_MILL =
      "bom(A, P, mill, 1) :- erp(A, P), accepted@mill(\"AS9100\")";

  @ParameterizedTest
  @ValueSource(strings = {".", ", not closed@mill(P)."})
  void aLineWhoseRuleTestsAMemberStaysInEarlierLots(String more) throws IOException {
    shipDoorUnder(ASKS_MILL + more);
    peer().write(new Changes().add("erp", "DOOR", "ROD"));
    assertThat(peer().ask("?- lot_spelling(P, K, L).").rows()).isEmpty();
    peer().write(new Changes().remove("erp", "DOOR", "BAR"));
    peer().write(new Changes().add("shipment", "DOOR", "S-2", "Air", FAR));
    assertThat(rows(recall("DOOR", "S-1"))).containsExactly("BAR possibly affected");
    assertThat(rows(recall("DOOR", "S-2"))).isEmpty();
  }

  @Test
  void aLineStaysInEarlierLotsWhenItsRuleComesToTestSomethingElse() throws IOException {
    shipDoorUnder(ASKS_MILL + ".");
    peer().installRules(ERP + ASKS_MILL.replace("AS9100", "NONE") + ".", InstallFlag.WIDEN);
    assertThat(rows(recall("DOOR", "S-1"))).containsExactly("BAR possibly affected");
  }

  @Test
  @KnownBug(id = "B3823", cause = "a write asks no other peer")
  void aLineThatARuleTakesFromAMemberStaysInEarlierLots() throws IOException {
    shipDoorUnder("bom(A, P, mill, 1) :- erp(A, _), stocked@mill(P).");
    peer().write(new Changes().remove("erp", "DOOR", "BAR"));
    assertThat(rows(recall("DOOR", "S-1"))).containsExactly("BAR possibly affected");
  }

  /** Many lots are merged with the stored ones, and a few among many are looked up. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void aLateInputThatWasNeverOnTheBillIsAsOldAsItsAssembly(int others) throws IOException {
    Changes made =
        hingedDoor()
            .add("part", "GATE")
            .add("bom", "GATE", "ROD", "mill", 1)
            .add("shipment", "GATE", "s-1", "Air", FAR);
    IntStream.range(0, others).forEach(i -> made.add("shipment", "GATE", "A-" + i, "Air", FAR));
    peer().write(made);
    replaceBarIn("LEAF");
    peer().write(new Changes().add("shipment", "GATE", "s-2", "Air", FAR));
    peer()
        .write(
            new Changes()
                .add("lot_input", "GATE", "S-1", "HINGE", name, "H-1")
                .add("lot_input", "GATE", "S-2", "HINGE", name, "H-2"));
    assertThat(rows(recall("GATE", "S-1"))).containsExactly("BAR possibly affected");
    assertThat(rows(recall("GATE", "S-2"))).isEmpty();
  }

  /** The buyer is another member, which has shipped a GATE with one of this peer's doors. */
  private PeerClient buyerOfDoor(Changes more) throws IOException {
    PeerClient buyer = cluster.owner(UNUSED.next());
    buyer.installRules(StandardRules.text());
    buyer.write(
        more.add("part", "GATE")
            .add("bom", "GATE", "DOOR", name, 1)
            .add("shipment", "GATE", "S-1", "Air", DAY));
    return buyer;
  }

  @Test
  @KnownBug(id = "B3513", cause = "lot * has only the present bill")
  void aSuppliersChangeDoesNotClearALotThatDidNotTraceItsAssembly() throws IOException {
    peer().write(door(StandardRules.text()));
    PeerClient buyer = buyerOfDoor(new Changes());
    replaceBarIn("DOOR");
    assertThat(buyer.ask(Query.ofForm("recalls")).rows()).hasSize(1);
  }

  @Test
  @KnownBug(id = "B3964", cause = "only a peer with lots keeps what an install takes away")
  void aMakerWithNoLotsKeepsALineThatNewRulesTakeAway() throws IOException {
    peer().installRules(StandardRules.text() + "bom(\"DOOR\", \"BAR\", mill, 1).");
    peer().write(new Changes().add("part", "DOOR").add("bom", "DOOR", "ROD", "mill", 1));
    PeerClient buyer =
        buyerOfDoor(new Changes().add("lot_input", "GATE", "S-1", "DOOR", name, "D-1"));
    assertThat(buyer.ask(Query.ofForm("recalls")).rows()).hasSize(1);
    peer().installRules(StandardRules.text(), InstallFlag.values());
    assertThat(buyer.ask(Query.ofForm("recalls")).rows()).hasSize(1);
  }

  @Test
  @KnownBug(id = "B3820", cause = "an emptied peer drops its history")
  void aMakerThatIsEmptiedAndLoadedAgainDoesNotClearATracedLot() throws IOException {
    peer().write(door(StandardRules.text()));
    PeerClient buyer =
        buyerOfDoor(new Changes().add("lot_input", "GATE", "S-1", "DOOR", name, "D-1"));
    peer()
        .write(
            new Changes()
                .remove("part", "DOOR")
                .remove("product", "DOOR")
                .remove("bom", "DOOR", "BAR", "mill", 1));
    peer().write(new Changes().add("part", "DOOR").add("bom", "DOOR", "ROD", "mill", 1));
    assertThat(buyer.ask(Query.ofForm("recalls")).rows()).hasSize(1);
  }

  @Test
  @KnownBug(id = "B3822", cause = "only a write keeps a lost line")
  void aLineThatARuleEndsByTheDateStaysInEarlierLots() throws IOException {
    peer()
        .installRules(
            StandardRules.text() + "source(\"DOOR\", \"BAR\", mill) :- today < %s.".formatted(FAR));
    peer().write(raw(new Changes(), "DOOR").add("shipment", "DOOR", "S-1", "Air", DAY));
    assertThat(rows(recall("DOOR", "S-1"))).containsExactly("BAR possibly affected");
    assertThat(rows(recall("DOOR", "S-1").on(LocalDate.parse(FAR)))).isNotEmpty();
  }

  private static Changes notice(Changes changes, String part) {
    return changes.add("notice", "N-9", part, "mill", "H-7", "cracks", DAY);
  }

  @Test
  void aMisspeltNoticeIsRefusedForALineThatARuleGave() throws IOException {
    peer()
        .write(
            door(StandardRules.text() + FITTED)
                .add("fitted", "DOOR", "SEAL-0417", "mill")
                .add("shipment", "DOOR", "S-1", "Air", FAR));
    Changes both = notice(new Changes().remove("fitted", "DOOR", "SEAL-0417", "mill"), "SEAL-417");
    assertThatThrownBy(() -> peer().write(both)).hasMessageContaining("SEAL-0417");
    peer().write(new Changes().remove("fitted", "DOOR", "SEAL-0417", "mill"));
    assertThatThrownBy(() -> peer().write(notice(new Changes(), "SEAL-417")))
        .hasMessageContaining("SEAL-0417");
    peer().write(notice(new Changes(), "SEAL-0417"));
  }

  @Test
  void aMisspeltNoticeIsRefusedForALineThatLeftBeforeTheFirstLot() throws IOException {
    peer().write(door(StandardRules.text()).add("bom", "DOOR", "SEAL-0417", "mill", 1));
    peer().write(new Changes().remove("bom", "DOOR", "SEAL-0417", "mill", 1));
    for (int round = 0; round < 2; round++) {
      assertThatThrownBy(() -> peer().write(notice(new Changes(), "SEAL-417")))
          .hasMessageContaining("SEAL-0417");
      peer().write(new Changes().add("shipment", "DOOR", "S-1", "Air", DAY));
    }
    peer().write(notice(new Changes(), "SEAL-0417"));
  }

  @Test
  void lotsShowNothingOfABillThatTheRulesHoldBack() throws IOException {
    String rules =
        StandardRules.text()
            .replace(
                "bom(A, P, S, Q), not outside(S).",
                "bom(A, P, S, Q), not outside(S), A != \"DOOR\".");
    peer().write(door(rules).add("lot_input", "DOOR", "S-1", "BAR", "mill", "H-7"));
    for (String lot : List.of("*", "S-1")) {
      String holds = "?- form__holds@\"%s\"(\"DOOR\", \"%s\", P, S, L).".formatted(name, lot);
      Answer answer = cluster.owner("mill").ask(holds);
      assertThat(answer.requireComplete().stats().rows()).isZero();
      assertThat(rows(recall("DOOR", lot))).singleElement().asString().startsWith("DOOR unknown");
    }
  }

  @Test
  void thePartStarHasNoDeclarations() throws IOException {
    peer()
        .write(
            door(StandardRules.text())
                .add("outside", "Quiet")
                .add("raw", "COAT")
                .add("bom", "DOOR", "COAT", "Quiet", 1)
                .add("declaration", "*", "Quiet", "origin", "CN", FAR, ""));
    String ask = "?- form__declaration@\"" + name + "\"(\"%s\", \"ORIGIN\", M, _, V, _).";
    assertThat(cluster.owner("mill").ask(ask.replace("%s", "COAT")).rows()).isNotEmpty();
    assertThat(cluster.owner("mill").ask(ask.replace("%s", "*")).rows()).isEmpty();
  }

  @Test
  void aNarrowedExportIsDeniedAndAClosedListTellsOfNoTopic() throws IOException {
    String rules =
        StandardRules.text()
            .replace("certificate_of, evidence, accepted.", "certificate_of, accepted.")
            .replace("restricts, bought_only to self", "bought_only to self");
    peer().write(door(rules).add("restricted", "origin", "XX", "list"));
    for (String topic : List.of("origin", "pfas")) {
      Answer answer = peer().asAuditor().ask(Query.ofForm("screen").with("topic", topic));
      assertThat(Verdicts.require(answer.outcome()).missing())
          .map(Verdict.Missing::reason)
          .map(String::valueOf)
          .isNotEmpty()
          .allMatch("denied"::equalsIgnoreCase);
    }
  }

  @Test
  void theFactsReadFollowTheLotsAndNotTheBillTheNoticesOrOtherShipments() throws IOException {
    int lots = 3_000;
    Changes made = door(StandardRules.text());
    for (int i = 0; i < 300; i++) {
      raw(made, "RIVET-" + i).add("bom", "DOOR", "RIVET-" + i, name, 1);
      made.add("notice", "OLD-" + i, "DOOR", name, "OLD-" + i, "bad", DAY);
    }
    for (int i = 0; i < lots; i++) {
      made.add("shipment", "DOOR", "sn-" + i, "Air", DAY);
      made.add("lot_input", "DOOR", "Sn-" + i, "BAR", "mill", "H-" + i);
    }
    peer().write(made);
    Answer all = peer().ask(Query.ofForm("recalls"));
    assertThat(all.rows()).hasSize(1);
    assertThat(all.requireComplete().stats().factsRead()).isLessThan(30L * lots);
    Answer one = peer().ask(recall("DOOR", "SN-7"));
    assertThat(one.rows()).hasSize(1);
    assertThat(one.requireComplete().stats().factsRead()).isLessThan(lots);
  }
}
