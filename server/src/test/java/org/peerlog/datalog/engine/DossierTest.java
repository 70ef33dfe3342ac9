package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.assembly;
import static org.peerlog.datalog.engine.Forms.made;
import static org.peerlog.datalog.engine.Forms.raw;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Form;
import org.peerlog.supply.form.Summary;

/** A part's dossier is whole however long it is, and shows only what its caller may read. */
class DossierTest {
  private static final String BUYER = assembly("wing", "gearbox", "b");
  private static final String MAKER = assembly("gearbox", "secret_cog", "b") + raw("secret_cog");
  private static final String NARROW =
      MAKER.replace("source, component,", "source,") + ".export component to c.";
  private static final String ASK = "?- form__%s@b(gearbox, K, A, B, C, D, E, F).";
  private static final String THOUSAND =
      """
      d(0). d(1). d(2). d(3). d(4). d(5). d(6). d(7). d(8). d(9).
      cog(P) :- d(A), d(B), d(C), P = concat("cog-", text(100 * A + 10 * B + C)).
      component(gearbox, P, c, 2, c) :- cog(P). has_bill(gearbox).
      """;
  private static final String MAKES_ANYTHING =
      """
      .export source, component, evidence, accepted. .mode evidence(+, ?, ?, ?, ?, ?, ?).
      source(none, none, c). component(none, none, c, 1, c). accepted("AS9100").
      evidence(_P, certified, raw, 1, "AS9100", 2020-01-01, 2030-01-01).
      """;

  @ParameterizedTest
  @ValueSource(strings = {"dossier", "outlook", "bill"})
  void aDossierIsOneTupleAndHasLinesOnlyIfComponentIsAsOpenAsEvidence(String name) {
    Peers.Answer open = new Peers("", MAKER).asAuditor(ASK.formatted(name));
    assertThat(open.rows()).singleElement().asString().contains("secret_cog");

    var superseded = new Peers("", MAKER);
    superseded.supersede('b', NARROW);
    String moded = MAKER.replace(".mode component(+, ?,", ".mode component(+, +,");
    moded = moded.replaceAll("(?m)^source\\(A, P, M\\) :-.*", "source(none, none, b).");
    for (Peers peers : new Peers[] {new Peers("", NARROW), superseded, new Peers("", moded)}) {
      Peers.Answer answer = peers.asAuditor(ASK.formatted(name));
      assertThat(answer.missing()).isEmpty();
      assertThat(peers.heardBy('a')).contains("certified").doesNotContain("secret_cog");
    }
  }

  @Test
  void theDisclosureLogNamesEachRelationThatADossierShows() {
    var open = new Forms(BUYER, MAKER);
    var _ = open.ask("upstream", "part", "wing");
    assertThat(open.peers.disclosedByCaller()).contains("a: b evidence 2 2", "a: b component 2 1");
  }

  @Test
  void linesThatOnlyAMakersOwnRulesGiveLeadFromAPartToItsProducts() {
    String routed = RULES + raw("gearbox") + "component(gearbox, plating, b, 1, b).";
    var forms = new Forms(BUYER, routed);
    assertThat(forms.ask("portfolio").columns(0, 6)).containsExactly("plating|wing");
    assertThat(forms.ask("where-used", "part", "plating", "maker", "b").of("wing"))
        .startsWith("contains the part");
    String narrow = routed.replace("source, component,", "source,") + ".export component to a.";
    assertThat(new Forms(BUYER, narrow).ask("where-used", "part", "plating", "maker", "b").rows())
        .hasSize(2);
  }

  @Test
  void whereUsedListsAProductThatOnlyAMakersOwnRuleForSourceLeadsToThePart() {
    String maker = RULES + raw("gearbox") + raw("shim") + "source(gearbox, plating, b).";
    var forms = new Forms(BUYER, maker);
    assertThat(forms.ask("where-used", "part", "plating", "maker", "b").columns(0, 2))
        .contains(
            "wing|may contain the part, in gearbox from b: its maker gives that number as a"
                + " source, though no bill shows it");
    assertThat(usersOfShim(BUYER, maker + raw("plating"))).isEmpty();
  }

  @Test
  void whereUsedListsAProductWithUnknownContentsBelowAMakersOwnRuleForSource() {
    String maker = RULES + raw("gearbox") + raw("shim") + "source(gearbox, plating, c).";
    assertThat(usersOfShim(BUYER, maker, RULES + made("plating")))
        .containsExactly(
            "wing|may contain the part, in gearbox from b: its maker gives plating from c as a"
                + " source, which may contain the part, though no bill shows it");
    assertThat(usersOfShim(BUYER, maker, RULES + raw("plating"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "bom(tail, plating, c, 1)."})
  void whereUsedClimbsFromABillThroughAMakersOwnRuleForSource(String otherProduct) {
    String maker = RULES + raw("gearbox") + raw("shim") + "source(gearbox, plating, c).";
    assertThat(usersOfShim(BUYER + otherProduct, maker, assembly("plating", "shim", "b")))
        .anyMatch(row -> row.startsWith("wing|may contain the part, in gearbox from b"));
  }

  @Test
  void whereUsedClimbsThroughTheOwnRulesOfSeveralMakersInTurn() {
    String maker =
        RULES
            + raw("gearbox")
            + raw("shim")
            + """
            coat(gearbox, plating, c).
            source(A, P, M) :- coat(A, P, M).
            source(A, P, M) :- coat(A, C, S), source@S(C, P, M).
            """;
    String plater = RULES + raw("plating") + "source(plating, bath, c).";
    assertThat(usersOfShim(BUYER, maker, plater)).singleElement().asString().startsWith("wing|may");
    assertThat(usersOfShim(BUYER, maker, plater + raw("bath"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"portfolio", "portfolio-expiring days 9"})
  void aPortfolioNamesTheProductsAboveAMakersOwnRuleForSource(String request) {
    String buyer = BUYER + assembly("tail", "zinc", "c").replace(RULES, "") + raw("fin");
    String maker =
        RULES
            + raw("gearbox")
            + """
            coat(gearbox, plating, c).
            source(A, P, M) :- coat(A, P, M).
            source(A, P, M) :- coat(A, C, S), source@S(C, P, M).
            """;
    String plater = RULES + "bom(plating, zinc, c, 1). source(zinc, bath, c).";
    String[] words = request.split(" ", -1);
    Forms.Result portfolio =
        new Forms(buyer, maker, plater).ask(words[0], Arrays.copyOfRange(words, 1, words.length));

    assertThat(portfolio.missing()).isEmpty();
    assertThat(portfolio.columns(0, 6))
        .containsExactlyInAnyOrder("plating|wing", "zinc|tail, wing", "bath|tail, wing");
  }

  @Test
  void addedSourcesNameOnlyLinksAndNoPartThatSourceHides() {
    String follows =
        RULES + "coat(gearbox, plating, c). source(A, P, M) :- coat(A, C, S), source@S(C, P, M).";
    String names = follows + " source(A, P, M) :- coat(A, P, M).";
    String narrow = names.replace("source, component,", "source,");
    String plater = assembly("plating", "zinc", "c");
    String ask = "?- form__added_source@b(gearbox, P, _).";
    assertThat(new Peers("", follows, plater).asAuditor(ask).rows()).containsOnly("zinc");
    assertThat(new Peers("", names, plater).asAuditor(ask).rows()).containsOnly("plating");
    assertThat(new Peers("", narrow, plater).asAuditor(ask).rows()).containsOnly("plating", "zinc");
  }

  private static List<String> usersOfShim(String... rules) {
    Forms.Result answer = new Forms(rules).ask("where-used", "part", "shim", "maker", "b");
    assertThat(answer.missing()).isEmpty();
    return answer.columns(0, 2).stream().skip(1).toList();
  }

  @Test
  void theRelationThatPacksTheLinesCannotBeCalledByItself() {
    var peers = new Peers("", NARROW);
    assertThat(peers.asAuditor("?- form__packs@b(gearbox, E, L).").missing()).hasSize(1);
    assertThat(peers.heardBy('a')).doesNotContain("secret_cog");
  }

  @Test
  void anOpenDossierLosesItsLinesWhenComponentIsWithdrawn() {
    String waits = "status(P, recalled) :- recall@c(P).";
    var peers = new Peers("", MAKER + waits, ".export recall. recall(other).");
    peers.hold((_, to) -> to == 4);
    var answer = peers.start(ASK.formatted("dossier"), false, false);
    peers.pass(20);
    peers.supersede('b', NARROW + waits);
    peers.release();
    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(peers.heardBy('a')).contains("certified").doesNotContain("secret_cog");
  }

  @Test
  void anOutlookOfAnEarlierVersionLosesItsLinesThoughNewerRulesAreDated() {
    String dated = "certified(P) :- part(P), today < 2001-01-01.";
    var peers = new Peers("", MAKER + raw("shim"), ".export next. next(gearbox).");
    peers.supersede('b', MAKER + dated);
    peers.hold((_, to) -> to == 4);
    String query = "r(shim). r(P) :- next@c(P). ?- r(P), form__outlook@b(P, K, A, B, C, D, E, F).";
    var answer = peers.start(query, false, false);
    peers.pass(20);
    assertThat(answer.rows()).hasSize(1);
    peers.supersede('b', NARROW + dated);
    peers.release();
    assertThat(peers.finish(answer).rows()).anyMatch(row -> row.startsWith("gearbox"));
    assertThat(answer.missing()).containsExactly("b denied");
    assertThat(peers.heardBy('a')).contains("certified").doesNotContain("secret_cog");
  }

  /** The newest rules decide which kind of dossier a maker gives, whatever version is read. */
  @ParameterizedTest
  @CsvSource({"expiring, false", "expiring, true", "upstream, true", "quantities, true"})
  void aMakerWhoseDossiersTurnSparseDuringAFormChangesNoCompleteAnswer(
      String form, boolean isByExports) {
    String maker =
        assembly("gearbox", "shaft", "c") + made("pin") + "bom(pin, rod, c, 1)." + raw("ore");
    String other = assembly("shaft", "pin", "b") + made("rod") + "bom(rod, ore, b, 1).";
    String buyer = BUYER + "bom(wing, axle, d, 1).";
    String third = assembly("axle", "pin", "b");
    String later =
        isByExports
            ? maker.replace("source, component,", "source,") + ".export component to a."
            : maker + "certified(P) :- part(P), today < 2001-01-01.";
    String[] asked =
        form.equals("expiring")
            ? new String[] {"part", "wing", "days", "3"}
            : new String[] {"part", "wing"};
    Forms.Result expected = new Forms(buyer, maker, other, third).ask(form, asked);
    int complete = 0;

    for (int moment = 0; moment < 16; moment++) {
      var forms = new Forms(buyer, maker, other, third);
      var messagesLeft = new AtomicInteger(moment);
      forms.peers.tamper(
          message -> {
            if (messagesLeft.getAndDecrement() == 0) {
              forms.peers.supersede('b', later);
            }
            return message;
          });
      Forms.Result found = forms.ask(form, asked);
      if (found.missing().isEmpty()) {
        complete++;
        assertThat(found.rows())
            .as("after %d messages", moment)
            .containsExactlyInAnyOrderElementsOf(expected.rows());
      }
    }
    assertThat(complete).isPositive();
  }

  @Test
  void datedRulesThatComeAndGoDuringAFormCostItNoAnswer() {
    String dated = "certified(P) :- part(P), today < 2001-01-01.";
    assertThat(missingAfterRetries("expiring", rules -> rules + dated)).isEmpty();
  }

  @Test
  void anExportThatIsWidenedDuringAFormCostsItNoAnswer() {
    assertThat(missingAfterRetries("upstream", DossierTest::narrowed)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"quantities", "expiring"})
  void anExportThatIsWidenedCostsNoOtherFormItsAnswer(String form) {
    assertThat(missingAfterRetries(form, DossierTest::narrowed)).isEmpty();
  }

  @Test
  void aVerdictNamesTheMakerWhoseExportsChangedBetweenAttempts() {
    assertThat(missingAfterRetries("upstream", DossierTest::narrowed, false))
        .containsOnly("b denied");
  }

  private static String narrowed(String rules) {
    return rules.replace("source, component,", "source,") + ".export component to a.";
  }

  private static List<String> missingAfterRetries(String form, UnaryOperator<String> change) {
    return missingAfterRetries(form, change, true);
  }

  /**
   * The first attempt meets changed rules at b, and the second meets those of its version again.
   * Each complete answer must be right.
   */
  private static List<String> missingAfterRetries(
      String form, UnaryOperator<String> change, boolean canStartOver) {
    String maker =
        assembly("gearbox", "shaft", "c") + made("pin") + "bom(pin, rod, c, 1)." + raw("ore");
    String other = assembly("shaft", "pin", "b") + made("rod") + "bom(rod, ore, b, 1).";
    String[] asked =
        form.equals("expiring")
            ? new String[] {"part", "wing", "days", "3"}
            : new String[] {"part", "wing"};
    Forms.Result expected = new Forms(BUYER, maker, other).ask(form, asked);
    List<String> missing = new ArrayList<>();

    for (int moment = 0; moment < 12; moment++) {
      var forms = new Forms(BUYER, maker, other);
      forms.canStartOver = canStartOver;
      var reportsLeft = new AtomicInteger(moment);
      forms.peers.supersede('b', change.apply(maker));
      forms.peers.tamper(
          message -> {
            if (message instanceof Message.Report report
                && !report.peers().isEmpty()
                && reportsLeft.getAndDecrement() == 0) {
              forms.peers.supersede('b', maker);
              var cause = new FaultCause.Outdated(report.peers().getFirst().peer());
              return new Message.Fault(report.query(), report.attempt(), cause);
            }
            return message;
          });
      Forms.Result found = forms.ask(form, asked);

      missing.addAll(found.missing());
      if (found.missing().isEmpty()) {
        assertThat(found.rows()).containsExactlyInAnyOrderElementsOf(expected.rows());
      }
    }
    return missing;
  }

  /** As when one attempt reaches a part by the walk, and the next by the tables. */
  @ParameterizedTest
  @ValueSource(strings = {"upstream", "quantities"})
  void aPartsFullAndSparseDossiersCountAsOne(String name) {
    var full = new Forms(BUYER, MAKER);
    Form form = full.form(name, "part", "wing");
    Set<List<Value>> rows = new LinkedHashSet<>();
    for (Peers peers : List.of(full.peers, new Peers(BUYER, NARROW + ".export component to a."))) {
      rows.addAll(peers.asAuditor(form.queryFor(full.originsRules)).cells);
    }
    var memory = new MemoryBudget(1 << 28).open(new Asker(0, "auditor"));
    Summary summary = requireNonNull(form.summary(Value.of("a"), Dates.TODAY, memory));

    rows.forEach(row -> summary.add(Row.of(row.toArray(Value[]::new))));

    assertThat(summary.rows(List.of()).map(row -> Stream.of(row).map(Value::toString).toList()))
        .containsExactlyInAnyOrderElementsOf(full.ask(name, "part", "wing").rows());
  }

  @Test
  void theOriginAsksForTheLinesOfAMakerThatExportsThemOnlyToIt() {
    var forms = new Forms(BUYER, NARROW + ".export component to a.");
    Forms.Result audit = forms.ask("upstream", "part", "wing");
    assertThat(audit.missing()).isEmpty();
    assertThat(audit.columns(2)).containsExactly("certified", "certified", "certified");
    assertThat(forms.ask("quantities", "part", "wing").of("secret_cog")).containsExactly("1");
    assertThat(forms.ask("expiring", "part", "wing", "days", "9").rows()).isEmpty();
  }

  @Test
  void aBillThatIsTooLongForAPackIsCheckedLineByLine() {
    String maker = RULES + made("gearbox") + THOUSAND;
    var forms = new Forms(BUYER, maker, MAKES_ANYTHING);
    assertThat(forms.ask("upstream", "part", "wing").columns(2))
        .hasSize(1002)
        .containsOnly("certified");
    assertThat(forms.ask("expiring", "part", "wing", "days", "9").rows()).isEmpty();

    String hides = maker.replace("P, M, _, _).", "P, M, _, _), P != \"cog-777\".");
    var hiding = new Forms(BUYER, hides, MAKES_ANYTHING);
    assertThat(hiding.ask("upstream", "part", "wing").of("gearbox"))
        .startsWith("its bill has cog-777 from c, which the audit did not reach");

    assertThat(forms.ask("quantities", "part", "wing").of("cog-777")).containsExactly("2");
    assertThat(hiding.ask("quantities", "part", "wing").of("cog-777")).containsExactly("2");
    String narrow = hides.replace("source, component,", "source,") + ".export component to a.";
    assertThat(
            new Forms(BUYER, narrow, MAKES_ANYTHING).ask("quantities", "part", "wing").of("cog-1"))
        .containsExactly("no total: at least 2, but cog-777 from c was not reached");
  }

  @Test
  void dossiersCrossToAnotherHostInFewerBytes() {
    String maker = RULES + made("gearbox") + THOUSAND;
    var together = new Forms(BUYER, maker, MAKES_ANYTHING);
    var apart = new Forms(BUYER, maker, MAKES_ANYTHING);
    apart.peers.useDirectoryAt(
        _ -> true,
        old ->
            new Directory(
                2,
                old.nodes().stream()
                    .map(node -> new NodeAddress(node.id(), node.name(), node.name(), 0, ""))
                    .toList(),
                old.peers()));

    assertThat(apart.ask("upstream", "part", "wing"))
        .isEqualTo(together.ask("upstream", "part", "wing"));
    String audit = "?- source(wing, P, M), form__dossier@M(P, K, A, B, C, D, E, F).";
    assertThat(apart.peers.asAuditor(audit).verdict().stats().bytes())
        .isLessThan(together.peers.asAuditor(audit).verdict().stats().bytes() / 2);
  }

  @Test
  void evidenceThatIsTooLongForAPackIsJudgedRowByRow() {
    var maker = new StringBuilder(RULES + raw("gearbox"));
    for (int i = 0; i < 200; i++) {
      maker.append(
          "certificate(gearbox, \"a standard numbered %d\", 2030-01-01, 2020-01-01).".formatted(i));
    }
    assertThat(new Forms(BUYER, maker.toString()).ask("upstream", "part", "wing").of("gearbox"))
        .startsWith("certified", "AS9100");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"rubbish\"", "\"\\u0002a\"", "2027-01-01", "3", "-2"})
  void aMalformedDossierIsAFinding(String pack) {
    String maker =
        RULES
            + ".export form__dossier. form__dossier(gearbox, 0, %1$s, %1$s, 0, 0, 0, 0)."
                .formatted(pack);
    Forms.Result audit = new Forms(BUYER, maker).ask("upstream", "part", "wing");
    assertThat(audit.missing()).isEmpty();
    assertThat(audit.columns(0, 6)).contains("gearbox|finding");
  }
}
