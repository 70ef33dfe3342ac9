package org.peerlog.datalog.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Value;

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
          true  | r(P, S) :- bom(_, P, S), ok@S(P). q(P) :- deal(P, S), ok@S(P). t(P, S) :- bom(_, P, S).
          true  | r(P, S) :- bom(_, P, S), ok@S(P). far(P) :- deal(P, S), r(P, S). t(P, S) :- bom(_, P, S).
          false | r(P, S) :- bom(_, P, S), ok@S(P). q(P) :- deal(P, S), r(P, S). t(P, S) :- bom(_, P, S).
          false | r(P, S) :- bom(_, P, S), ok@S(P).
          false | r(N) :- N = count { S : bom(_, _, S), ok@S(x) }.
          false | r(N) :- N = count { T : bom(_, _, S), T = lower(S), not ok@T(x) }.
          true  | r(N) :- N = count { S : ok(S), ok@S(x) }.
          false | .mode r(+, +). r(P, S) :- ok@S(P). q(P) :- deal(P, S), ok(Plant), r@Plant(P, S).
          false | .mode r(+). r(S) :- ok@S(x). q(N) :- N = count { S : deal(_, S), r(S) }.
          false | r(A) :- bom(A, P, S), ok@S(P). q(X, Y, Z) :- bom(X, Y, Z). .mode q(+, ?, ?).
          false | .mode r(+). r(A) :- q(A, S), ok@S(x). q(X, Z) :- bom(X, _, Z). .mode q(+, ?). t() :- far(A), r(A).
          true  | .mode r(+, +). r(P, S) :- ok@S(P).
          false | .mode r(+, +). r(P, S) :- ok@S(P). q(P) :- deal(P, S), r(P, S).
          false | .mode r(+). r(S) :- ok@S(x). .mode t(+). t(S) :- r(S). q(P) :- deal(P, S), t(S).
          false | .mode r(+, +). r(P, S) :- ok@S(P). q(P) :- deal(P, S), r@acme(P, S).
          false | r(P) :- bom(_, _, S), ok@S(P). q(X, Y, Z) :- bom(X, Y, Z). .mode q(+, ?, ?).
          true  | .mode r(+). r(A) :- bom(A, P, S), ok@S(P). q(X, Y, Z) :- bom(X, Y, Z). .mode q(+, ?, ?).
          """)
  void aCalleeIsNamedUnlessItsNameMayBeASecret(boolean isShown, String rules) {
    assertThat(exposure(Program.parse(TABLES + rules)).showsCalleeOf(List.of("r"), "ok"))
        .isEqualTo(isShown);
  }

  @Test
  void rulesAreAnalysedOnceForAllWhoMayReadTheSameRelations() {
    Program program =
        Program.parse(TABLES + "r(P, S) :- bom(_, P, S), ok@S(P). r(P, S) :- bom(_, P, S).");
    var spent = new AtomicLong();
    Fuel.Payer payer = (steps, _) -> spent.addAndGet(steps);
    var _ = Fuel.paidBy(payer, () -> exposure(program));
    assertThat(spent.getAndSet(0)).isPositive();

    Exposure again = Fuel.paidBy(payer, () -> exposure(program));
    assertThat(spent).hasValue(0);
    assertThat(again.showsCalleeOf(List.of("r"), "ok")).isTrue();
    assertThat(
            Exposure.of(program, Value.of("acme"), "ok"::equals).showsCalleeOf(List.of("r"), "ok"))
        .as("to one who may not read r")
        .isFalse();
  }

  @Test
  void peersThatShareAProgramDoNotShareItsAnalysis() {
    Program program = Program.parse(TABLES + "r(P) :- deal@acme(P, S), ok@S(P).");
    assertThat(
            Exposure.of(program, Value.of("other"), List.of("r", "ok")::contains)
                .showsCalleeOf(List.of("r"), "ok"))
        .isTrue();
    assertThat(exposure(program).showsCalleeOf(List.of("r"), "ok")).isFalse();
  }

  private static Exposure exposure(Program program) {
    return Exposure.of(
        program, Value.of("acme"), name -> !List.of("bom", "deal", "far").contains(name));
  }
}
