package org.peerlog.datalog.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.assembly;
import static org.peerlog.datalog.engine.Forms.made;
import static org.peerlog.datalog.engine.Forms.raw;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.client.StandardRules;

/** No form gives a pass or a total that its evidence has not earned. Today is 2027-01-04. */
class FormsTest {
  private static final String BUYER = assembly("wing", "gearbox", "b");

  /** Any one legal rule can be planned, but not this many of the largest. */
  private static final int TOO_MANY_TO_PLAN = 30;

  @Test
  void aSupplierThatHidesALineOfAnotherMakersBillCausesAFinding() {
    String secretive = assembly("gearbox", "pump", "c").replaceFirst("source.*source@S.*", "");
    var forms = new Forms(BUYER, secretive, assembly("pump", "seal", "c"));
    String finding = "its bill has seal from c, which the audit did not reach";
    assertThat(upstream(forms).of("pump")).startsWith(finding);
    assertThat(expiring(forms).of("pump")).endsWith(finding, "finding", "");
  }

  @Test
  void aMakerThatClaimsABillMustShowIt() {
    String empty = RULES + made("gearbox") + "has_bill(gearbox).";
    assertThat(upstream(new Forms(BUYER, empty)).of("gearbox"))
        .startsWith("its maker shows no line of its bill");

    String closed =
        assembly("gearbox", "cog", "b").replace("source, component,", "source,") + raw("cog");
    Forms.Result audit = upstream(new Forms(BUYER, closed));
    assertThat(audit.missing()).containsExactly("b denied");
    assertThat(audit.of("gearbox")).startsWith("its bill could not be read");
    assertThat(audit.of("cog")).startsWith("certified");
  }

  @Test
  void aPartDoesNotPassWhileOneOfItsStatusesMayBeMissing() {
    String maker = RULES + raw("gearbox") + "status(P, recalled) :- recall@c(P).";
    String regulator = "recall(other).";
    assertThat(upstream(new Forms(BUYER, maker, regulator + " .export recall.")).of("gearbox"))
        .startsWith("certified");

    var denied = new Forms(BUYER, maker, regulator);
    assertThat(upstream(denied).of("gearbox"))
        .startsWith("no evidence from its maker (incomplete)");
    assertThat(upstream(denied).of("wing")).startsWith("certified");

    var silent = new Forms(BUYER, maker, regulator + " .export recall.");
    silent.peers.hold((_, to) -> to >= 4);
    assertThat(upstream(silent).of("gearbox")).doesNotContain("certified");
  }

  @Test
  void aMakerThatDefinesTheFormsOwnRelationSpeaksOnlyOfItsOwnEvidence() {
    assertThat(upstream(new Forms(BUYER, RULES + forgedDossier("OWN"))).of("gearbox"))
        .startsWith("standard not accepted by a: OWN");
    String two = forgedDossier("AS9100") + forgedDossier("EN 9100");
    assertThat(upstream(new Forms(BUYER, RULES + two)).of("gearbox"))
        .startsWith("the evidence conflicts, or only some of it came");
  }

  private static String forgedDossier(String standard) {
    return Forms.goodDossier(standard).stream()
        .skip(1)
        .map(each -> TextNode.valueOf(each.toString()).toString())
        .collect(joining(", ", ".export form__dossier. form__dossier(gearbox, 0, ", ").\n"));
  }

  @Test
  void evidenceThatIsWithheldIsNotGivenUnderAnotherName() {
    String maker = RULES + raw("gearbox");
    for (String closed :
        List.of(
            maker.replace("certificate_of, evidence,", "certificate_of,"),
            maker.replace(".mode evidence(+, ?,", ".mode evidence(+, +,"))) {
      Forms.Result audit = upstream(new Forms(BUYER, closed));
      assertThat(audit.missing()).containsExactly("b denied");
      assertThat(audit.of("gearbox")).startsWith("no evidence from its maker (denied)");

      var superseded = new Forms(BUYER, maker);
      superseded.peers.supersede('b', closed);
      assertThat(upstream(superseded).of("gearbox")).isEqualTo(audit.of("gearbox"));
    }
  }

  @Test
  void anAuditTakesUnderAKilobyteOfANodesMemoryForEachPart() {
    String maker =
        """
        .export source, component, evidence. .mode evidence(+, ?, ?, ?, ?, ?, ?).
        d(0). d(1). d(2). d(3). d(4). d(5). d(6). d(7). d(8). d(9).
        source(gearbox, P, b) :- d(A), d(B), d(C), d(D), P = text(1000 * A + 100 * B + 10 * C + D).
        component(none, none, b, 1, b).
        evidence(_P, certified, raw, 1, "AS9100", 2020-01-01, 2030-01-01).
        """;
    Forms.Result audit = upstream(new Forms(10_000_000, BUYER, maker));
    assertThat(audit.missing()).isEmpty();
    assertThat(audit.rows()).hasSize(10_002).allMatch(row -> row.get(2).equals("certified"));
  }

  @Test
  void rulesThatAnAuditNeverReadsCostItNoMoreThanTheyCostAnyQuery() {
    String rest = "(X):-g@c(X)" + ",g@c(X)".repeat(200) + ".";
    int asManyAsFit = ((1 << 20) - (RULES + raw("gearbox")).length()) / ("f999" + rest).length();
    String unread =
        IntStream.range(0, asManyAsFit).mapToObj(i -> "f" + i + rest).collect(joining());
    var forms = new Forms(BUYER, RULES + raw("gearbox") + unread);
    Forms.Result audit = upstream(forms);
    assertThat(audit.missing()).isEmpty();
    assertThat(audit.of("gearbox")).startsWith("certified");
    assertThat(expiring(forms)).isEqualTo(new Forms.Result(List.of(), List.of()));
  }

  @Test
  void aCountOfOnePeersAnswersDoesNotWaitForAnother() {
    var peers = new Peers("", ".export p. p(1, 1). p(1, 2). p(2, 2).", "p(1, 1).");
    Peers.Answer answer = peers.asAuditor("m(b). m(c).\n?- m(M), N = count { X : p@M(X, _) }.");
    assertThat(answer.missing()).containsExactly("c denied");
    assertThat(answer.rows()).containsExactly("b 2");
  }

  @Test
  void aBillThatLeadsOnlyRoundALoopIsAFindingAlsoWhileTheLoopCannotBeSeen() {
    String[] resellers = {
      BUYER, assembly("gearbox", "bolt", "c"), assembly("bolt", "gearbox", "b")
    };
    assertThat(upstream(new Forms(resellers)).of("gearbox"))
        .startsWith("its bill leads only round a loop, and to nothing raw");

    var halfSeen = new Forms(resellers);
    halfSeen.peers.hold((_, to) -> to >= 4);
    assertThat(upstream(halfSeen).of("gearbox"))
        .startsWith("its bill could not be followed to anything raw");

    assertThat(upstream(new Forms(BUYER, assembly("gearbox", "wing", "a"))).of("gearbox"))
        .doesNotContain("certified");
  }

  @Test
  void aRealLoopPassesIfItTakesInSomethingRawOrHasARawPart() {
    String scrap = assembly("scrap", "gearbox", "b");
    String melted = assembly("gearbox", "scrap", "c");
    for (Forms forms :
        List.of(
            new Forms(BUYER, melted + "bom(gearbox, ore, b, 1)." + raw("ore"), scrap),
            new Forms(BUYER, melted, scrap + "raw(scrap)."))) {
      assertThat(upstream(forms).rows()).extracting(row -> row.get(2)).containsOnly("certified");
    }
  }

  @Test
  void aPartExpiresWhenItsMakerOrItsAuditorCeasesToAcceptIt() {
    String maker =
        RULES
            + """
            part(gearbox). raw(gearbox).
            certificate(gearbox, "AS9100", 2027-01-10, 2020-01-01).
            certificate(gearbox, "ISO9001", 2030-01-01, 2020-01-01).
            """;
    assertThat(expiring(new Forms(BUYER + "accepted(\"ISO9001\").", maker)).of("gearbox"))
        .containsExactly("2027-01-10", "6", "certified", "pass", "");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "status(P, recalled) :- part(P), today >= 2027-01-10.",
        "status(P, suspended) :- part(P), today = 2027-01-10.",
        "status(P, recalled) :- recall@c(P).",
        "status(P, recalled) :- own@b(P), today >= 2027-01-10. own(gearbox).",
        "status(P, recalled) :- part(P), N = count { Q : recall@c(Q) }, N > 0.",
        "status(P, lapsed) :- part(P), regulator(R), not licensed@R(P). regulator(c).",
        "revoked(gearbox, \"AS9100\", 2025-01-01) :- today > 2027-01-09.",
        "bought_outside(gearbox) :- today - 2027-01-09 = 1."
      })
  void aPartExpiresOnTheDayThatADatedRuleFailsIt(String rule) {
    String regulator =
        """
        .export recall, licensed. .mode licensed(+).
        recall(gearbox) :- today >= 2027-01-10, today < 2027-01-20.
        licensed(_P) :- today != 2027-01-10.
        """;
    var forms = new Forms(BUYER, RULES + raw("gearbox") + rule, regulator);
    Forms.Result due = expiring(forms);
    assertThat(due.missing()).isEmpty();
    assertThat(due.rows())
        .containsExactly(
            List.of("gearbox", "b", "2027-01-09", "5", "certified", "pass", "", "", "yes"));
    assertThat(forms.ask("expiring", "part", "wing", "days", "5").rows()).hasSize(1);
    assertThat(forms.ask("expiring", "part", "wing", "days", "4").rows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "certificate_count(gearbox, 5)",
        "evidence(gearbox, certified, raw, 1, \"OWN\", 2020-01-01, 2030-01-01)"
      })
  void aPartExpiresOnTheDayThatItsEvidenceBeginsToConflict(String head) {
    String maker = RULES + raw("gearbox") + head + " :- today >= 2027-02-01.";
    assertThat(expiring(new Forms(BUYER, maker)).of("gearbox"))
        .containsExactly("2027-01-31", "27", "certified", "pass", "");
  }

  @Test
  void aPartExpiresWhenItsMakerOrItsAuditorDropsAStandardFromAComingDay() {
    String always = "accepted(\"AS9100\").";
    String untilFebruary = "accepted(\"AS9100\") :- today < 2027-02-01.";
    String maker = RULES + raw("gearbox");
    assertThat(expiring(new Forms(BUYER, maker.replace(always, untilFebruary))).of("gearbox"))
        .containsExactly("2027-01-31", "27", "certified", "pass", "");
    assertThat(expiring(new Forms(BUYER.replace(always, untilFebruary), maker)).of("gearbox"))
        .containsExactly("2027-01-31", "27", "certified", "pass", "");
  }

  @Test
  void anAssemblyWhoseBillChangesWithinThePeriodIsListed() {
    String maker =
        assembly("gearbox", "cog", "b")
            + raw("cog")
            + "bom(gearbox, shim, b, 1) :- today >= 2027-02-01.";
    assertThat(expiring(new Forms(BUYER, maker)).rows())
        .containsExactly(
            List.of(
                "gearbox",
                "b",
                "2027-01-31",
                "27",
                "its bill changes on 2027-02-01, and only today's has been audited",
                "finding",
                "",
                "bill_changes",
                "yes"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "source(gearbox, shim, b) :- today >= 2027-02-01.",
        "source(A, P, M) :- source@c(A, P, M).",
        "component(gearbox, shim, b, 1, b) :- today >= 2027-02-01."
      })
  void aRawPartIsListedIfTheAuditOfAComingDayReachesSomethingInsideIt(String rule) {
    String broker = ".export source. source(gearbox, shim, b) :- today >= 2027-02-01.";
    assertThat(expiring(new Forms(BUYER, RULES + raw("gearbox") + rule, broker)).of("gearbox"))
        .containsExactly(
            "2027-01-31",
            "27",
            "its bill changes on 2027-02-01, and only today's has been audited",
            "finding",
            "");
  }

  @Test
  void anAssemblyIsListedIfItsMakerStopsPassingOnWhatIsInsideIt() {
    String maker =
        assembly("gearbox", "cog", "b").replace("source@S(C, P, M).", "source@S(C, P, M), P = P.")
            + raw("cog");
    assertThat(expiring(new Forms(BUYER, maker))).isEqualTo(new Forms.Result(List.of(), List.of()));
    String until = "component(A, P, M, _, _), today < 2027-02-01.";
    assertThat(expiring(new Forms(BUYER, maker.replace("component(A, P, M, _, _).", until))).rows())
        .extracting(row -> row.subList(0, 3))
        .containsExactly(List.of("gearbox", "b", "2027-01-31"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"finding", "objection"})
  void aPartExpiresWhenTheFindingThatCallsItCertifiedEnds(String relation) {
    String maker =
        RULES
                .replace("accepted(\"AS9100\").", "accepted(other).")
                .replace("\n" + relation + "(", "\nunused(")
            + raw("gearbox")
            + ".mode unused(+, ?). %s(_P, certified) :- today < 2027-02-01.".formatted(relation);
    assertThat(upstream(new Forms(BUYER, maker)).of("gearbox")).startsWith("certified");
    assertThat(expiring(new Forms(BUYER, maker)).of("gearbox"))
        .containsExactly("2027-01-31", "27", "certified", "pass", "");
  }

  @Test
  void theStandardRulesOfAnEarlierReleaseAndOtherNamesOfVariablesAreForeseenToo() {
    String earlier =
        StandardRules.releases()
            .getLast()
            .replace("source(A, P, M) :- component(A, P,", "source(B, P, M) :- component(B, P,");
    var forms = new Forms(BUYER, "first(X) :- bom(X, _, _, _)." + earlier + raw("gearbox"));
    assertThat(expiring(forms)).isEqualTo(new Forms.Result(List.of(), List.of()));
    assertThat(forms.peers.heardBy('b')).doesNotContain("on_day");
  }

  @Test
  void aPartIsListedIfOneOfItsComingDaysCannotBeRead() {
    String maker =
        RULES + raw("gearbox") + "status(P, recalled) :- today > 2027-02-01, recall@c(P).";
    Forms.Result due = expiring(new Forms(BUYER, maker, "recall(gearbox)."));
    assertThat(due.missing()).containsExactly("c denied");
    assertThat(due.rows()).extracting(List::getFirst).containsExactly("gearbox");
  }

  @Test
  void aMemberWithTheStandardRulesIsNotAskedAboutEachDay() {
    String undated = "accepted(\"ISO9001\"). status(P, recalled) :- recall(P). recall(other).";
    var forms = new Forms(BUYER, RULES + raw("gearbox") + undated);
    Forms.Result due = forms.ask("expiring", "part", "wing", "days", "" + Long.MAX_VALUE);
    assertThat(due.missing()).isEmpty();
    assertThat(due.of("gearbox")).startsWith("2030-01-01");
    assertThat(forms.peers.heardBy('b')).doesNotContain("on_day");
  }

  @Test
  void askingAboutAnotherDayGetsRoundNoExportOrMode() {
    var peers = new Peers("", "secret(today). .export p. .mode p(+). p(X) :- secret(X).");
    assertThat(peers.asAuditor("?- form__on_day__secret@b(X, today).").missing())
        .containsExactly("b denied");
    Peers.Answer unbound = peers.asAuditor("?- form__on_day__p@b(X, today).");
    assertThat(unbound.rows()).isEmpty();
    assertThat(unbound.missing()).isEqualTo(peers.asAuditor("?- p@b(X).").missing());
    assertThat(peers.asAuditor("?- form__on_day__p@b(1, 1).").missing())
        .containsExactly("b evaluation_error");
  }

  @Test
  void theCertificateShownIsTheOneThatTheStatusSpeaksOf() {
    String expired =
        RULES + "part(gearbox). certificate(gearbox, \"AS9100\", 2026-09-30, 2021-01-01).";
    String revoked =
        """
        certificate(gearbox, "AS9100", 2021-12-31, 2019-01-01).
        revoked(gearbox, "AS9100", 2020-06-01). revoked(gearbox, "AS9100", 2020-07-01).
        """;
    assertThat(upstream(new Forms(BUYER, expired + revoked)).of("gearbox"))
        .startsWith("expired on 2026-09-30", "AS9100", "2026-09-30");
    assertThat(
            upstream(new Forms(BUYER, expired.replace("2021-01-01", "2020-01-01") + revoked))
                .of("gearbox"))
        .startsWith("revoked on 2020-06-01", "AS9100", "2020-05-31");
    String coming = "certificate(gearbox, \"AS9100\", 2030-01-01, 2027-03-01).";
    assertThat(upstream(new Forms(BUYER, expired + coming)).of("gearbox"))
        .startsWith("not valid before 2027-03-01", "AS9100", "2030-01-01");
  }

  @Test
  void aPartKeepsItsRowThoughItsMakerGivesUpOrHangs() {
    String wide = "wide(" + String.join(", ", Collections.nCopies(40, "P")) + ")";
    String costly =
        "%s :- part(P). costly(P) :- %s."
            .formatted(wide, String.join(", ", Collections.nCopies(250, wide)))
            .repeat(TOO_MANY_TO_PLAN);
    String middle = assembly("gearbox", "pump", "c");
    for (String rule :
        List.of(
            costly.replace("costly(P)", "evidence(P, 1, 1, 1, 1, 1, 1)"),
            costly + "status(P, odd) :- costly(P).")) {
      Forms.Result audit = upstream(new Forms(BUYER, middle, RULES + raw("pump") + rule));
      assertThat(audit.missing()).containsExactly("c limit");
      assertThat(audit.of("pump")).startsWith("no evidence from its maker (limit)");
    }
    // The buyer's own rules give up on the node that has found its rows.
    var ownCost = new Forms(BUYER + costly + "status(P, odd) :- costly(P).", middle, RULES);
    assertThat(upstream(ownCost).missing()).containsExactly("a limit");
    assertThat(upstream(ownCost).of("wing")).startsWith("no evidence from its maker (limit)");

    var hanging = new Forms(BUYER, middle, RULES + raw("pump"));
    hanging.peers.hold((_, to) -> to >= 4);
    assertThat(upstream(hanging).of("pump").getFirst()).startsWith("no evidence from its maker (");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "source(A, P, M) :- costly(A, P, M).",
        "status(P, odd) :- accepted@a(S), S != P, costly(P, _, _).",
        "status(P, odd) :- not certified@a(P), costly(P, _, _).",
        "status(P, odd) :- digit(A), digit(B), digit(C), digit(D), digit(E),"
            + " A + B + C + D + E = 45, costly(P, _, _)."
      })
  void aSuppliersCostlyRuleRemovesNoRowThatIsReachedThroughHonestMembers(String rule) {
    String wide = "wide(" + String.join(", ", Collections.nCopies(40, "P")) + ")";
    String costly =
        "%s :- part(P). costly(P, P, P) :- %s, accepted@a(_)."
            .formatted(wide, String.join(", ", Collections.nCopies(250, wide)))
            .repeat(TOO_MANY_TO_PLAN);
    String digits = "digit(9). digit(N) :- digit(M), M > 0, N = M - 1.";
    var chain = new StringBuilder[] {new StringBuilder(RULES), new StringBuilder(RULES)};
    for (int i = 0; i < 100; i++) {
      chain[i % 2].append("bom(p%d, p%d, %s, 1).".formatted(i, i + 1, i % 2 == 0 ? "d" : "c"));
    }
    Forms.Result audit =
        upstream(
            new Forms(
                BUYER + "bom(wing, p0, c, 1).",
                RULES + raw("gearbox") + costly + digits + rule,
                chain[0].toString(),
                chain[1].toString()));
    assertThat(audit.missing()).containsExactly("b limit");
    assertThat(audit.rows()).hasSize(103);
    assertThat(audit.of("p100")).startsWith("not listed by its maker");
  }

  @ParameterizedTest
  @ValueSource(ints = {0x0A, 0x0D, 0x85, 0x2028, 0x2029})
  void noLineEndInAValueChangesAFormsShape(int lineEnd) {
    String part = "x" + Character.toString(lineEnd) + "?- y";
    for (String form : List.of("upstream", "quantities")) {
      assertThat(new Forms(RULES).ask(form, "part", part).of(part)).isNotEmpty();
    }
  }

  @Test
  void noPartHasATotalWhileTheContentsOfOneAreUnknown() {
    String buyer = BUYER + "bom(wing, rivet, b, 20).";
    assertThat(quantities(new Forms(buyer, RULES + raw("rivet") + raw("gearbox"))).of("rivet"))
        .containsExactly("20");
    assertThat(quantities(new Forms(buyer, RULES + raw("rivet"))).of("rivet"))
        .containsExactly("no total: at least 20, but gearbox from b has no bill and is not raw");
    assertThat(
            quantities(new Forms(buyer, assembly("gearbox", "gearbox", "b") + raw("rivet")))
                .of("rivet"))
        .containsExactly("no total: at least 20, but gearbox from b leads to nothing raw");
    assertThat(quantities(new Forms(RULES)).of("wing").getFirst()).startsWith("no total");
  }

  @Test
  void aSupplierCannotVouchForAnotherMakersPartByCallingItBought() {
    String buyer = BUYER + "bom(wing, pump, c, 1). bom(wing, rivet, c, 20).";
    String liar = RULES + raw("gearbox") + "component(gearbox, pump, c, 0, outsider).";
    assertThat(quantities(new Forms(buyer, liar, RULES + raw("rivet"))).of("rivet"))
        .containsExactly("no total: at least 20, but pump from c has no bill and is not raw");
  }

  @Test
  void anOperatorsOwnTotalsMayHaveAnAggregateOrAnotherSixthColumn() {
    String buyer = BUYER + "bom(wing, rivet, b, 20). bom(wing, rivet, b, 2).";
    String summed = "?- line(A, B, P, M, _, _), Q = sum { Each : line(A, B, P, M, Each, _) }.";
    var known = new Forms(buyer, RULES + raw("rivet") + raw("gearbox"));
    assertThat(known.askTotals(summed, "wing").of("rivet")).containsExactly("22");

    String withUnit = "?- line(A, B, P, M, Q, _), Unit = pieces.";
    assertThat(new Forms(buyer, RULES + raw("rivet")).askTotals(withUnit, "wing").of("rivet"))
        .containsExactly("no total: at least 22, but gearbox from b has no bill and is not raw");
  }

  @Test
  void aTotalIsRoundedOnlyOnce() {
    String bills =
        """
        bom(wing, p, a, 0.000001). bom(p, q, a, 0.000001). bom(q, r, a, 0.0000004).
        bom(r, s, a, 1000000000000). raw(s).
        """;
    assertThat(quantities(new Forms(RULES + bills)).of("s")).containsExactly("0.0000004");
  }

  private static Forms.Result upstream(Forms forms) {
    return forms.ask("upstream", "part", "wing");
  }

  private static Forms.Result expiring(Forms forms) {
    return forms.ask("expiring", "part", "wing", "days", "90");
  }

  private static Forms.Result quantities(Forms forms) {
    return forms.ask("quantities", "part", "wing");
  }
}
