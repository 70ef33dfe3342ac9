package org.peerlog.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.value.Value;

/** The reader may call all but {@code bom}, {@code deal} and {@code far}. */
class ExposureTest {
  private static final String TABLES =
      """
      .decl bom(a: text, p: text, s: text). .decl deal(p: text, s: text). .decl far(s: text).
      .decl ok(x: text).
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | r(A) :- ok@S(P), bom(A, P, S). q(X, Y, Z) :- bom(X, Y, Z). .mode q(+, ?, ?).
          true  | r(A) :- ok@S(P), bom(A, P, S), not far(S). q(X, Y) :- bom(X, Y, Z), not far(Z).
          false | r(A) :- ok@S(P), bom(A, P, S). q(X, Y) :- bom(X, Y, Z), not far(Z).
          false | r(A) :- ok(P), bom(A, P, _). q(X, Y) :- bom(X, Y, open).
          false | r(P) :- ok(A), bom(A, P, _). q(X, Y, Z) :- bom(X, Y, Z). .mode q(+, ?, ?).
          false | r(P) :- ok(S), deal(P, S), far(S). q(S) :- far(S).
          false | r(P) :- ok(S), deal@acme(P, S).
          false | r(P) :- ok(S), ok(Plant), deal@Plant(P, S).
          true  | r(P) :- ok(S), deal@forge(P, S).
          """)
  void aPremiseIsShownOnlyIfTheReaderCouldGetItsValues(boolean isShown, String rules) {
    Program program = Program.parse(TABLES + rules);
    var rule = Objects.requireNonNull(program.relation("r")).rules().getFirst();
    assertThat(exposure(program).revealingLiterals(rule).get(0)).isNotEqualTo(isShown);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | r(P, S) :- bom(_, P, S), ok@S(P). q(P) :- deal(P, S), ok@S(P).
          true  | r(P, S) :- bom(_, P, S), ok@S(P). q(P) :- deal(P, S), r(P, S).
          true  | .mode r(+, +). r(P, S) :- ok@S(P).
          false | .mode r(+, +). r(P, S) :- ok@S(P). q(P) :- deal(P, S), r(P, S).
          false | .mode r(+). r(S) :- ok@S(x). .mode t(+). t(S) :- r(S). q(P) :- deal(P, S), t(S).
          false | .mode r(+, +). r(P, S) :- ok@S(P). q(P) :- deal(P, S), r@acme(P, S).
          false | r(P) :- bom(_, _, S), ok@S(P). q(X, Y, Z) :- bom(X, Y, Z). .mode q(+, ?, ?).
          true  | r(A) :- bom(A, P, S), ok@S(P). q(X, Y, Z) :- bom(X, Y, Z). .mode q(+, ?, ?).
          """)
  void aCalleeIsNamedUnlessItsNameMayBeASecret(boolean isShown, String rules) {
    assertThat(exposure(Program.parse(TABLES + rules)).showsCalleeOf(List.of("r"), "ok"))
        .isEqualTo(isShown);
  }

  private static Exposure exposure(Program program) {
    return new Exposure(
        program, Value.of("acme"), name -> !List.of("bom", "deal", "far").contains(name));
  }
}
