package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What operators and functions give, at the edges that random programs don't reach. */
class ValuesTest {
  private static final String OTHER =
      "word(w). number(1). day(2027-01-01). .export word, number, day.";

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0.1 + 0.2                                  | 0.3
          0.25 * 4                                   | 1
          (0.5 + 2.5) / 2                            | 1
          0.000000000000000001 * 0.5                 | 0
          0.000000000000000003 * -0.5                | -0.000000000000000002
          ratio(2, 3)                                | 0.666666666666666667
          ratio(1, 0.001)                            | 1000
          9223372036854775807 + 0.5                  | 9223372036854775807.5
          sum { Q : q(Q) }                           | 9223372036854775806.5
          2028-03-01 - 1                             | 2028-02-29
          30 + today                                 | 2027-02-03
          2026-01-04 - today                         | -365
          min { V : any(V) }                         | 1.5
          max { V : any(V), V != "1" }               | 2027-01-01
          upper("é-1")                               | É-1
          concat(text(2027-04-04), concat(text(-0.50), text(x))) | 2027-04-04-0.5x
          concat(trim("\\u00a0 a b\\t"), lower("/X")) | a b/x
          """)
  void anExpressionIsExact(String expression, String result) {
    String rules = "q(9223372036854775807). q(1). q(-1.5). any(\"1\"). any(2027-01-01). any(1.5).";
    Peers.Answer answer = new Peers(rules).asOwner("?- X = " + expression + ".");
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly(result);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          X = 0.5 / 2                                | use `ratio(A, B)`
          X = ratio(1, 0)                            | division by zero
          X = ratio(9223372036854775807, 0.5)        | 64 bits
          X = 9223372036854775807.5 + 0.5            | 64 bits
          X = today + 0.5                            | whole number of days
          X = today + today                          | no meaning for a date
          X = 1 - today                              | no meaning for a date
          X = 9999-12-31 + 1                         | years 1 to 9999
          X = today + 9223372036854775807            | years 1 to 9999
          X = today - -9223372036854775808           | years 1 to 9999
          X = sum { D : day@b(D) }                   | `sum` takes a number
          word@b(X), X >= 20270101                   | text with a number; write numbers without
          number@b(X), X >= today                    | a number with a date; declare a column
          day@b(X), X < "2027-02-01"                 | without quotes
          number@b(X), not starts_with(X, "1")       | `starts_with` takes text
          day@b(D), X = lower(D)                     | is given a date
          """)
  void anErrorSaysHowToMendItAndGivesNoRow(String body, String detail) {
    Peers.Answer answer = new Peers("", OTHER).asOwner("?- " + body + ".");
    assertThat(answer.rows()).isEmpty();
    assertThat(answer.missing()).containsExactly("a evaluation_error");
    assertThat(answer.verdict().missing().getFirst().detail()).contains(detail);
  }

  @Test
  void anErrorUnderANegationIsNotTakenForAbsence() {
    var peers = new Peers("", "expired(P) :- word@c(P), P < today. .export expired.", OTHER);
    Peers.Answer answer = peers.asOwner("?- word@c(P), not expired@b(P).");
    assertThat(answer.rows()).isEmpty();
    assertThat(answer.missing()).containsExactly("b evaluation_error");
  }

  @Test
  void aTextThatKeepsDoublingIsStopped() {
    var peers = new Peers("grown(x). grown(Y) :- grown(X), Y = concat(X, X).");
    assertThat(peers.asOwner("?- grown(X).").missing()).containsExactly("a evaluation_error");
  }

  @Test
  @Tag("long")
  void containsAgreesWithTheJdkOnEveryShortTextOfTwoLetters() {
    List<String> texts =
        IntStream.range(1, 256).mapToObj(n -> Integer.toBinaryString(n).substring(1)).toList();
    var peers = new Peers(String.join("", texts.stream().map("t(\"%s\")."::formatted).toList()));
    assertThat(peers.asOwner("?- t(A), t(B), contains(A, B).").rows().stream().sorted().toList())
        .isEqualTo(
            texts.stream()
                .flatMap(a -> texts.stream().filter(a::contains).map(b -> a + " " + b))
                .sorted()
                .toList());
  }
}
