package org.peerlog.datalog.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Ordering;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.value.Value;

class QueryTest {
  private static final Program PROGRAM =
      Program.parse("e(1, 2). open(1). secret(1). price(1). .export e, open. .export price to b.");

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?- e(Z, A), e@b(A, M).                                  | Z A M
          ?- me@S(M), open(S).                                    | S M
          ?- e(X, _Y), e(_Y, _).                                  | X
          ?- e(_, _).                                             | ''
          ?- N = count { X : e(G, X) }, e(H, G).                  | N G H
          ?- N = min { X : open(X) }, M = max { X : open(X) }.    | N M
          t(A, B) :- e(A, B). ?- 1 + X = Y, t(X, _).              | X Y
          """)
  void columnsAreTheOuterVariablesInOrderOfFirstAppearance(String text, String columns) {
    assertThat(
            String.join(
                " ",
                Query.parse(text, PROGRAM).columns().stream().map(Term.Variable::name).toList()))
        .isEqualTo(columns);
  }

  @Test
  void anAuditorLearnsNothingOfAPrivateRelationsTypes() {
    String text = "?- secret(X), X < today.";
    assertThat(Query.parse(text, PROGRAM, false).body()).hasSize(2);
    assertThatThrownBy(() -> Query.parse(text, PROGRAM, true)).hasMessageContaining("a number");
  }

  @Test
  void aParameterIsAConstantWhateverItHolds() {
    Value hostile = Value.of("x), secret(Y");
    Map<String, Value> parameters = Map.of("part", hostile, "at", Value.of("b"), "n", Value.of(3));
    Query query = Query.parse("?- e@$at($part, \"$n\") limit $n.", PROGRAM, false, parameters);
    var atom = (Literal.Atom) query.body().getFirst();
    assertThat(atom.peer()).isEqualTo(new Term.Constant(Value.of("b")));
    assertThat(atom.arguments())
        .containsExactly(new Term.Constant(hostile), new Term.Constant(Value.of("$n")));
    assertThat(query.ordering()).isEqualTo(new Ordering(List.of(), 3));
    assertThatThrownBy(() -> Query.parse("?- open(X) limit $part.", PROGRAM, false, parameters))
        .hasMessageContaining("whole number");
  }

  @Test
  void anAuditorIsNeverToldTheNameOfAPrivateRelation() {
    assertThatThrownBy(() -> Query.parse("?- opne(X).", PROGRAM, false))
        .hasMessageContaining("did you mean `open`");
    assertThatThrownBy(() -> Query.parse("?- secrte(X).", PROGRAM, false))
        .hasMessageNotContaining("secret");
    assertThatThrownBy(() -> Query.parse("?- prise(X).", PROGRAM, false))
        .hasMessageNotContaining("price");
  }

  @Test
  void anAuditorCannotProbeTheArityOfAPrivateRelation() {
    assertThat(Query.parse("?- secret(X, Y), price().", PROGRAM, false).body()).hasSize(2);
    assertThatThrownBy(() -> Query.parse("?- open(X, Y).", PROGRAM, false))
        .hasMessageContaining("1 column");
  }
}
