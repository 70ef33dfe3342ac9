package org.peerlog.supply.install;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.KnownBug;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;

/** The export of {@code r} stays as it is, and its rules change. */
class WideningTest {
  private static final String TABLES =
      """
      .decl price(p: text, c: int). .decl hidden(p: text, why: int). .decl part(p: text).
      .export part, r.
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          r(P, 0) :- part(P).                        | r(P, 0) :- part(P). r(P, C) :- price(P, C).
          .decl r(p: text).                          | .decl r(p: text). r(P) :- price@acme(P, _).
          r(P, 0) :- price(P, _C).                   | r(P, _C) :- price(P, _C).
          r(P) :- part(P).                           | r(P) :- part(P), not price(P, 7).
          r(0).                                      | r(N) :- N = sum { C, P : price(P, C) }.
          r(P) :- r(Q), price(P, _), P = Q.         | r(P) :- r(Q), price(P, _), P = Q. r(P) :- part(P).
          r(P, C) :- r(P, _), price(P, C). r(a, 0).  | r(P, C) :- r(P, _), price(P, C). r(b, 0).
          r(P, C) :- price(P, C), price(P, 0).       | r(P, C) :- price(P, C), price(P, 0). price(P, 0) :- wish@rival(P).
          r(C) :- price(P, C), hidden(P, _). hidden(a, 0). | r(C) :- price(P, C), hidden(P, _). hidden(b, 0).
          r(a, C) :- h(P), r(P, C). .mode r(+, ?). .export h. h(b). | r(a, C) :- h(P), r(P, C). .mode r(+, ?). .export h. h(c).
          r(P) :- price(P, C), C < 5.                | r(P) :- price(P, C), C < 500.
          r(P, C) :- price(P, C), not hidden(P, _).  | r(P, C) :- price(P, C).
          r(P, C) :- price(P, C), not hidden(P, _).  | r(P, C) :- price(P, C), not hidden(P, W), W = 1.
          r(P) :- h(P). h(a).                        | r(P) :- h(P). h(a). h(P) :- price(P, _).
          r(P) :- part(P).                           | r(P) :- h(P). h(P) :- price(P, _).
          r(P) :- hidden(P, _).                      | r(P) :- hidden(P, _). hidden(P, C) :- price(P, C).
          r(C) :- price(P, C), h(P). h(a).           | r(C) :- price(P, C), h(P). h(P) :- part(P).
          r(C) :- price(P, C), not h(P). h(a). h(b). | r(C) :- price(P, C), not h(P). h(a).
          r(C) :- price(P, C), not h(P). h(P) :- part(P), not g(P). g(a). | r(C) :- price(P, C), not h(P). h(P) :- part(P), not g(P). g(P) :- part(P).
          r(P, C) :- price(P, C), not hidden(P, _). hidden(P, C) :- price(P, C), C > 5. | r(P, C) :- price(P, C), not hidden(P, _).
          r(C) :- price(P, C), hidden(P, _).         | r(C) :- price(P, C), hidden(P, _). hidden(P, 0) :- wish@rival(P).
          r(C) :- price(P, C), h(P). .export h. .mode h(+). h(a). | r(C) :- price(P, C), h(P). .export h. .mode h(+). h(_P).
          r(C) :- price(_, C), h(M), C < M. h(5).    | r(C) :- price(_, C), h(M), C < M. h(5000).
          r(C) :- price(_, C), g(M), C < M. g(M) :- h(M). h(5). | r(C) :- price(_, C), g(M), C < M. g(M) :- h(M). h(5000).
          r(P) :- part(P), not g(P). g(P) :- price(P, C), h(M), C > M. h(5). | r(P) :- part(P), not g(P). g(P) :- price(P, C), h(M), C > M. h(6).
          r(N) :- N = sum { C, P : price(P, C), h(P) }. h(a). | r(N) :- N = sum { C, P : price(P, C), h(P) }. h(b).
          """)
  void rulesThatShowMoreOfAPrivateRelationWidenIt(String before, String after) {
    assertThat(widened(TABLES + before, TABLES + after)).containsExactly("r");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          r(P, C) :- price(P, C), not hidden(P, _). | r(Q, D) :- price(Q, D), not hidden(Q, _).
          r(P, C) :- price(P, C), not hidden(P, _). | r(P, C) :- not hidden(P, _), price(P, C).
          r(P, C) :- price(P, C).                   | r(P, C) :- price(P, C), part(P), C + 1 < 5.
          r(P, C) :- price(P, C).                   | r(P, C) :- price(P, C), not h(P). .decl h(p: text).
          r(P, C) :- price(P, C).                   | r(P, C) :- price(P, C). r(P, 0) :- part(P). r(a, 1).
          r(P, C) :- price(P, C). r(a, 1).          | r(a, 1).
          r(a).                                     | r(a). own(P) :- price(P, _).
          r(C) :- price(P, C), h(P). h(a). h(b).    | r(C) :- price(P, C), h(P). h(a).
          r(C) :- price(P, C), not h(P). h(a).      | r(C) :- price(P, C), not h(P). h(a). h(P) :- part(P).
          r(C) :- price(P, C), h(P). h(a).          | r(C) :- price(P, C), h(P). h(a). h(b).
          r(C) :- price(P, C), not hidden(P, _).    | r(C) :- price(P, C), not hidden(P, _). hidden(P, 0) :- part(P).
          r(P) :- part(P), h(P). h(a).              | r(P) :- part(P), h(P). h(b).
          r(A, C) :- r(A, B), r(B, C). .mode r(+, ?). | r(A, C) :- r(A, B), r(B, C). .mode r(+, ?). r(P, P) :- part(P).
          r(P) :- r(_), part(P). r(a).                | r(P) :- r(_), part(P). r(b).
          r(a). own(C) :- price(P, C), h(P). h(a).  | r(a). own(C) :- price(P, C), h(P). h(b).
          """)
  void othersDoNot(String before, String after) {
    assertThat(widened(TABLES + before, TABLES + after)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | status(P, A) :- bom(A, P, _, _).
          true  | status(P, A) :- uses(P, self, A).
          true  | bill_unit(P, R) :- waiver(P, _, R, _, _, _, _).
          true  | standard(R) :- waiver(_, _, R, _, _, _, _).
          false | accepted("ISO 9001"). same_standard("ISO 9001", "ISO9001").
          false | .decl stock(part: text). certified(P) :- stock(P).
          false | .decl recall(part: text, day: date). revoked(P, "AS9100", D) :- recall(P, D).
          false | certificate(P, S, U, F) :- granted@lab(P, S, F, U).
          """)
  void soItIsWithAdditionsToTheStandardRules(boolean widens, String own) {
    assertThat(widened(StandardRules.text(), StandardRules.text() + own).isEmpty())
        .isNotEqualTo(widens);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          accepted("ISO 9001").                       | accepted("ISO 14001").
          revoked(P, "AS9100", D) :- recall(P, D).    | ''
          recall(P, D) :- recalled@lab(P, D). revoked(P, "AS9100", D) :- recall(P, D), part(P). | revoked(P, "AS9100", D) :- recall(P, D), part(P).
          ''                                          | certificate(P, S, U, F) :- granted@lab(P, S, F, U).
          """)
  void changesToWhatTheStandardRulesJudgeNeedNoFlag(String before, String after) {
    String rest =
        StandardRules.text()
            + """
            .decl recall(part: text, day: date). .decl price(p: text, c: int).
            .export offer. offer(P, C) :- price(P, C), certified(P).
            """;
    assertThat(widened(rest + before, rest + after)).isEmpty();
  }

  @Test
  @KnownBug(id = "B1751", cause = "a fact that is only added counts as a load")
  void aSecondFactThatLoosensAGuardWidens() {
    String rules = TABLES + "r(C) :- price(_, C), cap(M), C < M. cap(5).";
    assertThat(widened(rules, rules + "cap(5000).")).containsExactly("r");
  }

  @Test
  @KnownBug(id = "B1751", cause = "the standard rules' relations count as no guards")
  void soDoesANewRuleOfAStandardRelationThatIsUsedAsOne() {
    String rules =
        StandardRules.text()
            + ".decl price(p: text, c: int). .export r. r(P, C) :- price(P, C), raw(P).";
    assertThat(widened(rules, rules + "raw(P) :- wish@rival(P).")).contains("r");
  }

  private static List<String> widened(String before, String after) {
    return Widening.between(Program.parse(before), Program.parse(after));
  }
}
