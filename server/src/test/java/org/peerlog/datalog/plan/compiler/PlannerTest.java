package org.peerlog.datalog.plan.compiler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.value.Value;

/** The planner's choices, as {@link Explanation} tells them. */
class PlannerTest {
  private static final String RULES =
      """
      .decl bom(assembly: text, part: text, supplier: text).
      .decl banned(part: text).
      .export source, bom.
      source(P, C, S) :- bom(P, C, S).
      source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
      leftward(P, C, S) :- bom(P, C, S).
      leftward(P, X, M) :- leftward(P, C, S), bom@S(C, X, M).
      allowed(P) :- bom(P, _, _), not banned(P).
      """;

  @Test
  void aTailCallIsForwardedAndRulesThatBeginAlikeReadTheirFactsOnce() {
    assertThat(plan("?- source(k, X, M)."))
        .isEqualTo(
            """
            the query
              call source^bff here
              answer

            source^bff, answering its first caller directly
              lookup of bom by (assembly)
              - answer
              - forward to source^bff at each peer named
            """);
  }

  @Test
  void leftRecursionIsTabled() {
    assertThat(plan("?- leftward(k, X, M)."))
        .contains("leftward^bff, tabled")
        .doesNotContain("forward");
  }

  @Test
  void aCallWithEveryColumnBoundIsTabled() {
    assertThat(plan("?- source(k, x, m).")).contains("source^bbb, tabled");
  }

  @Test
  void aColumnThatNobodyWantsIsNotShipped() {
    assertThat(plan("?- source@other(k, _, M).")).contains("call source^b_f at other");
  }

  @Test
  void aClosureAskedAboutManyValuesIsWalkedOnceAndFiltered() {
    assertThat(plan("?- bom(j, X, M), source(k, X, M)."))
        .contains("call source^bff here, and keep the answers that were asked about");
  }

  @Test
  void aScanKeepsItsPlaceBeforeACallThatChoosesPeersByItsValues() {
    assertThat(plan("bad(A, P) :- bom(A, P, S), failed@S(P). ?- banned(P), bad(k, P)."))
        .contains("call bad^bb");
  }

  @Test
  void aClosureThatWouldFreeAScansValuesGoesBeforeIt() {
    assertThat(plan("?- banned(X), source(k, X, M)."))
        .containsSubsequence("call source^bff", "lookup of banned by (part)");
    assertThat(plan("r(A, C) :- bom@x(A, C, _). r(A, C) :- bom(B, C, _), r(A, B). ?- r(k, C)."))
        .contains("lookup of bom by (assembly)")
        .doesNotContain("r^bb");
  }

  @Test
  void localFactsAndComparisonsGoFirstAndRemoteCallsKeepTheirOrder() {
    assertThat(plan("?- second@x(C), first@y(C), C != z, bom(k, C, _)."))
        .containsSubsequence("lookup of bom", "compare", "second^b at x", "first^b at y");
  }

  @Test
  void aComparisonGuardsTheArithmeticWrittenAfterIt() {
    assertThat(plan("?- n@x(A), A - 1 != 0, B = 6 / A.")).containsSubsequence("compare", "compute");
  }

  @Test
  void anEquationGivesACallItsValueThoughAnEarlierComparisonWaitsForThatCall() {
    assertThat(plan("?- banned(P), N > 0, U = upper(P), stock@x(U, N)."))
        .containsSubsequence("compute", "call stock^bf at x");
  }

  @Test
  void localFactsGoBeforeACallThatTheyNarrowThroughAnEquation() {
    assertThat(plan("?- U = upper(P), stock@x(U, N), banned(P)."))
        .containsSubsequence("SCAN of banned", "compute", "call stock^bf at x");
  }

  @Test
  void aLocalNegationIsDecidedOnTheSpotAndARemoteOneWaits() {
    assertThat(plan("?- allowed(k), not bad@x(k)."))
        .contains(
            "allowed^b, on the spot",
            "find nothing in a lookup of banned by (part)",
            "wait until bad^b at x is complete");
  }

  @Test
  void aScanIsWarnedOfWithTheIndexThatCuresIt() {
    String query = "?- bom(A, bolt, _).";
    assertThat(explain(RULES, RULES, query, true).warnings())
        .singleElement()
        .asString()
        .contains(".index bom(part).");
    String indexed = RULES + ".index bom(part).";
    Explanation cured = explain(indexed, indexed, query, true);
    assertThat(cured.warnings()).isEmpty();
    assertThat(cured.plan()).contains("lookup of bom by (part)");
  }

  @Test
  void anAuditorIsShownNoRulesAndNothingPrivate() {
    assertThat(explain(RULES, RULES, "?- source(k, X, _), not banned(X).", false).plan())
        .doesNotContain("bom", "lookup", "forward");
  }

  @Test
  void anOldVersionIsExplainedOnlyAsFarAsItWasAndIsExported() {
    String withdrawn = RULES.replace("source, bom.", "source.");
    assertThat(explain(RULES, RULES, "?- bom(k, X, _).", false).plan()).contains("assembly");
    assertThat(explain(RULES, withdrawn, "?- bom(k, X, _).", false).plan())
        .doesNotContain("assembly");
    assertThat(explain(withdrawn, RULES, "?- bom(k, X, _).", false).plan())
        .doesNotContain("assembly");
  }

  @Test
  void aCallToThisPeerThatFitsNoModeIsWarnedOf() {
    String moded = ".export p. .mode p(+). p(1).";
    assertThat(explain(moded, moded, "?- p@acme(X).", false).warnings())
        .singleElement()
        .asString()
        .contains("answers only p(+)");
    assertThat(explain(moded, moded, "?- p@acme(1).", false).warnings()).isEmpty();
    String secret = ".mode p(+). p(1).";
    assertThat(explain(secret, secret, "?- p(X).", false).warnings()).isEmpty();
  }

  private static String plan(String query) {
    return explain(RULES, RULES, query, true).plan();
  }

  private static Explanation explain(String rules, String current, String query, boolean isOwner) {
    Program program = Program.parse(rules);
    return Explanation.of(
        Query.parse(query, program, isOwner),
        program,
        Program.parse(current),
        Value.of("acme"),
        isOwner);
  }
}
