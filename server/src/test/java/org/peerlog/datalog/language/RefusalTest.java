package org.peerlog.datalog.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.language.error.Diagnostic;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.Span;

/** Each bad text has a ^ just before the place that its error must point at. */
class RefusalTest {
  private static final String BASE =
      """
      .decl e(x: int, y: text). .decl n(x: int). .export e, n, source.
      source(1). secret(2).
      """;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          p(X) :- n(X) ^n(X).                       | syntax | expected `,` or `.`
          p(X) :- n(X),^, n(X).                     | syntax | expected a name, a variable
          p(X) :- n(X) ^$ .                         | syntax | remove it
          p(X ^:- n(X).                             | syntax | expected `,` or `)`
          ^P(1).                                    | syntax | lower-case
          p(X) :- ^.                                | syntax | expected a name
          p(X) :- n(X)^                             | syntax | ends in the middle
          p(^"open                                  | syntax | no closing quote
          p(^'a').                                  | syntax | double quotes
          p(^0.1234567890123456789).                | bad_number | 18 decimal places
          p(^2027-02-30).                           | bad_date | exists
          p(X) :- n(X), X = ^2027-4-4.              | bad_date | spaces around
          .decl f(n: int = ^0.5).                   | bad_default | a whole number
          .decl f(d: date = ^"2027-01-01").         | bad_default | unquoted
          .decl f(d: date = ^today).                | bad_default | write out a day
          .decl f(t: text = ^self).                 | bad_default | in quotes
          .decl f(t: text = ^X).                    | bad_default | in quotes
          .decl f(n: int = 1, ^t: text).            | bad_default | last
          .decl f(t: text, n: int = 1). p(X) :- ^f(X). | wrong_arity | 2
          ^today(1).                                | syntax | reserved
          p(Y) :- n(X), Y = length^(X).             | syntax | the functions are
          p(Y) :- n(X), Y = ^ratio(X).              | wrong_arity | two arguments
          p^@b(1).                                  | syntax | always local
          p(X ^+ 1) :- n(X).                        | syntax | only in comparisons
          p(X) :- n(X), n(X ^+ 1).                  | syntax | only in comparisons
          p(X) :- n@rivet^-co(X).                   | syntax | needs quotes
          .export n to rivet^-co.                   | syntax | needs quotes
          p(1) :- flag^.                            | syntax | parentheses
          p(X) :- n(X), X ^1.                       | syntax | an operator
          p(X) :- n(X), ^!n(X).                     | syntax | `not`
          ^not(1).                                  | syntax | reserved
          ^self(1).                                 | syntax | reserved
          .^frob n.                                 | syntax | `.decl`
          p(Y) :- e(_, Y), ^Y >= 20270101.          | wrong_kind | text with a number
          p(X) :- n(X), ^X < today.                 | wrong_kind | as `date`
          p(1) :- ^today - 30 <= "2027-01-01".      | wrong_kind | without quotes
          p(1) :- ^today - 2027-01-01 > today.      | wrong_kind | a number with a date
          p(Z) :- ^Z > 1, Z = Y, q(Y). q(Y) :- r(Y). r(Y) :- e(_, Y). | wrong_kind | text with a number
          p(M) :- M = max { Y : e(_, Y) }, ^M > 0.  | wrong_kind | text with a number
          p(N) :- N = count { X : n(X), ^X > a }.   | wrong_kind | a number with text
          p(Y) :- n(X), Y = trim(^lower(X)).        | wrong_kind | `lower` takes text
          p(Y) :- e(_, X), Y = 1 + ^ratio(X, 2).    | wrong_kind | takes a number
          p(X) :- n(X), not ^contains(X, "1").      | wrong_kind | `contains` takes text
          p(X) :- starts_with(^X, "a").             | unsafe | only tests values
          p(Y) :- e(_, Y), not contains(Y, ^_).     | unsafe | in a test
          p(Y) :- e(_, Y), ^contains(Y).            | wrong_arity | 2 columns
          p(^$part).                                | misplaced | only a query
          p(X) :- n(X) ^limit 1.                    | syntax | expected `,` or `.`
          p("é^\\q").                               | bad_escape | JSON
          p("^\\u12").                              | bad_escape | JSON
          p(^"\\ud800").                            | bad_escape | surrogate
          p(^9223372036854775808).                  | bad_number | 64 bits
          p(^-9223372036854775809).                 | bad_number | 64 bits
          .decl q(x: ^float).                       | unknown_type | `decimal` or `date`
          .decl q(x: int, ^x: int).                 | duplicate | twice
          .decl ^n(x: int).                         | duplicate | line 1
          .index e(y, ^y).                          | duplicate | twice
          .index e(^z).                             | unknown_column | [x, y]
          .index ^source(x).                        | not_stored | `.decl`
          .export n to ^"No Such".                  | bad_peer_name | lower-case
          ^?- n(X).                                 | misplaced | query
          p(N) :- N = ^mean { X : n(X) }.           | unknown_aggregate | `count`
          p(N) :- N = min { M : ^M = max { X : n(X) } }. | nested_aggregate | its own
          p(^X).                                    | unsafe | constants
          p(X, ^Y) :- n(X).                         | unsafe | `Y` is needed in the head
          p(^_) :- n(1).                            | unsafe | `_` is needed
          p(X) :- not n(^X).                        | unsafe | under `not`
          p(X) :- n(X), not e(X, ^_Y).              | unsafe | `_Y`
          p(X) :- n(X), ^Y < X.                     | unsafe | comparison
          p(X) :- X = ^Y, Y = X.                    | unsafe | comparison
          p(X) :- n(Y), Y = ^X + 1.                 | unsafe | alone on one side
          p(Y) :- Y = ^X + 1.                       | unsafe | `X`
          p(X) :- e@^S(X, S).                       | unsafe | peer name
          p(X) :- n(X), not n@^_(X).                | unsafe | peer name
          p(X, N) :- N = count { Y : e(^X, Y) }.    | unsafe | group
          p(N) :- N = count { X : e(X, ^N) }.       | unsafe | group
          p(N) :- N = count { ^Y : n(X) }.          | unsafe | `Y` is needed before
          p(N) :- N = min { X : n(X) }, _ = max { Y : n(Y), Y < ^X }. | unsafe | `X`
          .mode n(^-).                              | syntax | `+` for a column
          ^? n(X).                                  | syntax | `?-`
          .mode ^sorce(+).                          | unknown_relation | did you mean `source`?
          .mode ^e(+).                              | wrong_arity | 2 columns, not 1
          .mode n(+). p(X) :- X > 1, ^n(X).         | fits_no_mode | n(+)
          .mode n(+). p(X) :- ^n(X).                | fits_no_mode | is n(?), but it must be n(+)
          p(X) :- ^e(X, Y), n(X). .mode n(+). .mode e(+, ?). | fits_no_mode | e(+, ?)
          .mode e(+, ?). .mode e(?, +). p(X) :- ^e(X, X). | fits_no_mode | e(+, ?) or e(?, +)
          .mode e(+, +). p(X) :- n(X), not ^e(X, _). | fits_no_mode | is e(+, ?)
          .mode n(+). p(N) :- N = count { X : ^n(X) }. | fits_no_mode | n(+)
          .mode p(+, ?). .mode p(?, +). p(X, Y) :- Y = ^X + 1. | unsafe | `X`
          p(X) :- ^nowhere(X).                      | unknown_relation | `.decl`
          p(X) :- ^nowhere@self(X).                 | unknown_relation | `.decl`
          p(X) :- n(X), not ^suorce(X).             | unknown_relation | did you mean `source`?
          p(N) :- N = count { X : ^nowhere(X) }.    | unknown_relation | `nowhere`
          .export ^sources.                         | unknown_relation | did you mean `source`?
          p(X) :- ^e(X).                            | wrong_arity | 2 columns, not 1
          ^n(1, 2).                                 | wrong_arity | 1 column, not 2
          p(1). .decl ^p().                         | wrong_arity | 1 column, not 0
          p(X) :- n(X), not ^p(X).                  | not_stratified | itself
          p(X) :- n(X), not ^p@self(X).             | not_stratified | itself
          p(N) :- N = count { X : ^p(X) }.          | not_stratified | itself
          r(X) :- p(X). p(X) :- n(X), not ^q(X). q(X) :- r(X). | not_stratified | `q`, which in turn
          """)
  void badRulesArePointedAt(String marked, String code, String words) {
    assertRefused(text -> Program.parse(BASE + text), 3, marked, code, words);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ^                                         | no_goal | `?- item
          p(1).^                                    | no_goal | `?- item
          ?- n(X). ^?- n(Y).                        | misplaced | one goal
          ?- n(X). ^p(1).                           | misplaced | before
          ^.export n. ?- n(X).                      | misplaced | peer's rules
          ^.mode n(?). ?- n(X).                     | misplaced | peer's rules
          ?- e(X, Y), ^Y > X.                       | wrong_kind | text with a number
          ?- e(X, _Y) order by ^_Y.                 | unknown_column | does not start with `_`
          ?- n(Size) order by ^Szie desc.           | unknown_column | did you mean `Size`?
          ?- n(X) ^ORDER BY X.                      | syntax | lower case
          ?- n(X) order ^X.                         | syntax | expected `by`
          ?- n(X) limit ^-1.                        | syntax | a number
          ?- n(^$size).                             | unknown_parameter | `$size`
          ?- not n(^X).                             | unsafe | `X`
          ^n(7). ?- n(X).                           | name_clash | another name
          ^secret(7). ?- n(X).                      | name_clash | another name
          ?- ^secrte(X).                            | unknown_relation | did you mean `secret`?
          p(X) :- ^nowhere(X). ?- n(X).             | unknown_relation | nowhere@acme
          ?- ^secret(X, Y).                         | wrong_arity | 1 column
          p(1). ?- ^p().                            | wrong_arity | 1 column
          p(X) :- n(X), not ^p(X). ?- p(X).         | not_stratified | itself
          """)
  void badQueriesArePointedAt(String marked, String code, String words) {
    assertRefused(text -> Query.parse(text, Program.parse(BASE)), 1, marked, code, words);
  }

  private static void assertRefused(
      Consumer<String> parser, int line, String marked, String code, String words) {
    Diagnostic refusal =
        assertThrows(InvalidException.class, () -> parser.accept(marked.replace("^", "")))
            .diagnostic();
    assertThat(refusal.message()).contains(words);
    assertThat(refusal.code()).isEqualTo(code);
    assertThat(refusal.span()).isEqualTo(new Span(line, marked.indexOf('^') + 1));
  }
}
