package org.peerlog.datalog.language;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.concurrent.CancellationException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.LanguageLimits;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.SizeLimits;

class LimitsTest {
  record Shape(String name, int limit, IntFunction<String> text) {
    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<Shape> shapes() {
    return Stream.of(
        new Shape(
            "parentheses",
            LanguageLimits.NESTING,
            n -> "p(X) :- X = " + "(".repeat(n) + 1 + ")".repeat(n) + "."),
        new Shape("signs", LanguageLimits.NESTING, n -> "p(X) :- X = " + "-".repeat(n) + "1."),
        new Shape(
            "operators", LanguageLimits.OPERATORS, n -> "p(X) :- X = 1" + "+1".repeat(n) + "."),
        new Shape(
            "literals", LanguageLimits.LITERALS, n -> "p() :- p()" + ", p()".repeat(n - 1) + "."),
        new Shape("arguments", LanguageLimits.COLUMNS, n -> "p(1" + ",1".repeat(n - 1) + ")."),
        new Shape(
            "columns",
            LanguageLimits.COLUMNS,
            n -> ".decl p(" + list(n, ",", i -> "c" + i + ":int") + ")."),
        new Shape("text", SizeLimits.TEXT_BYTES / 2, n -> "p(\"" + "é".repeat(n) + "\")."),
        new Shape("name", LanguageLimits.NAME_LENGTH, n -> "p".repeat(n) + "()."));
  }

  @ParameterizedTest
  @MethodSource("shapes")
  void theLimitIsAllowedAndAnythingMoreIsRefused(Shape shape) {
    assertThat(Program.parse(shape.text().apply(shape.limit())).relations()).hasSize(1);
    assertThat(refusal(shape.text().apply(shape.limit() + 1))).isEqualTo("too_large");
    assertThat(refusal(shape.text().apply(200_000))).isEqualTo("too_large");
  }

  @Test
  void aFactThatIsTooLongIsRefusedInNewTextButStillReadFromAStore() {
    String text = "\"" + "x".repeat(SizeLimits.TEXT_BYTES) + "\"";
    String longest = "f(" + list(4, ",", _ -> text) + ", 1).";
    String tooLong = longest.replace("1)", "y)");
    assertThat(Program.parseNew(longest).relations()).hasSize(1);
    assertThat(
            assertThrows(InvalidException.class, () -> Program.parseNew(tooLong))
                .diagnostic()
                .code())
        .isEqualTo("too_large");
    assertThrows(InvalidException.class, () -> Query.parse(tooLong + " ?- 1 = 1.", Program.EMPTY));
    assertThat(Program.parse(tooLong).relations()).hasSize(1);
  }

  @Test
  void aggregatesCannotBeNestedUntilTheStackOverflows() {
    assertThat(refusal("p() :- " + "N = min { X : ".repeat(70_000))).isEqualTo("too_large");
  }

  @Test
  void aCycleMayBeLongerThanTheStackIsDeep() {
    String chain = list(45_000, "\n", i -> "p" + i + "() :- p" + (i + 1) + "().");
    assertThat(Program.parse(chain + "p45000() :- p0().").relations()).hasSize(45_001);
    assertThat(refusal(chain + "p45000() :- not p0().")).isEqualTo("not_stratified");
  }

  @Test
  void aQueryMayListManyValuesButNotFillTheHeap() {
    int most = (SizeLimits.SOURCE_BYTES - "?- p(X).".length()) / 5;
    assertThat(Query.parse("p(1).".repeat(most) + "?- p(X).", Program.EMPTY).relations())
        .hasSize(1);
    assertThatThrownBy(() -> Query.parse("p(1).".repeat(most + 1) + "?- p(X).", Program.EMPTY))
        .hasMessageContaining("bytes in all");
  }

  @Test
  void anAnswerMayHave128ColumnsAndNoMore() {
    IntFunction<String> query = n -> "?- " + list(n, ", ", i -> "X" + i + " = 1") + ".";
    assertThat(Query.parse(query.apply(128), Program.EMPTY).columns()).hasSize(128);
    assertThatThrownBy(() -> Query.parse(query.apply(129), Program.EMPTY))
        .hasMessageContaining("more than 128 columns");
  }

  @Test
  void readingCanBeStoppedInTheMiddleOfALongText() {
    Fuel.Payer impatient =
        (steps, _) -> {
          if (steps > 100) {
            throw new CancellationException();
          }
        };
    String unclosed = "?- X = \"" + "€".repeat(10_000);
    assertThrows(
        CancellationException.class,
        () -> Fuel.paidBy(impatient, () -> Query.parse(unclosed, Program.EMPTY)));
  }

  private static String refusal(String text) {
    return assertThrows(InvalidException.class, () -> Program.parse(text)).diagnostic().code();
  }

  private static String list(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(separator));
  }
}
