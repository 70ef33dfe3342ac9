package org.peerlog.datalog.plan.compiler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.value.Value;

class SlowLoopsTest {
  private static final String BASE =
      ".decl bom(a: text, p: text, s: text). .decl renamed(a: text, b: text). r(A, P) :- bom(A, P,"
          + " _). ";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          .export r. r(A, X) :- bom(A, P, S), r@S(P, Y), X = concat(Y, "!").    | come back
          .export r. r(A, X) :- bom(A, P, S), ok@registry(S), r@S(P, X).        | waits for
          .export r. r(A, X) :- h(A, X). h(A, X) :- bom(A, P, S), ok@b(S), r@S(P, X). | waits for
          .export r to b. r(A, X) :- bom(A, P, S), r@S(P, X).                   | not exported
          .export r. r(A, X) :- r(A, P), step@b(P, X).                          | one step at a time
          """)
  void anOwnerAloneIsToldWhyPathsCannotHelp(String rules, String cause) {
    assertThat(warnings(BASE + rules, "?- r(top, X).", true))
        .singleElement()
        .asString()
        .contains("chain of r ", cause);
    assertThat(warnings(BASE + rules, "?- r@acme(top, X).", false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".export r. .mode r(+, ?). r(A, X) :- bom(A, P, S), r@S(P, X).",
        ".export r. r(A, X) :- h(A, X). h(A, X) :- bom(A, P, S), r@S(P, X).",
        ".export r. r(A, X) :- bom(A, P, S), later(P, Q), r@S(Q, X)."
            + " later(A, B) :- renamed(A, B). later(A, C) :- later(A, B), renamed(B, C).",
        "r(A, X) :- r(A, P), bom(P, X, _).",
        "r(A, X) :- bom(A, P, S), other@S(P, Y), X = concat(Y, Y)."
      })
  void otherRulesGetNoWarning(String rules) {
    assertThat(warnings(BASE + rules, "?- r(top, X).", true)).isEmpty();
  }

  private static List<String> warnings(String rules, String query, boolean isOwner) {
    Program program = Program.parse(rules);
    return Explanation.of(
            Query.parse(query, program, isOwner), program, program, Value.of("acme"), isOwner)
        .warnings();
  }
}
