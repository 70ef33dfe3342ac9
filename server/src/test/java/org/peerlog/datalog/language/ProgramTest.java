package org.peerlog.datalog.language;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.ast.Term.Constant;
import org.peerlog.datalog.language.ast.Term.Variable;
import org.peerlog.datalog.value.Value;

class ProgramTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "% only a comment",
        "\uFEFFp(1).\r\n",
        "min(sum). min(to). count(X) :- min(X), X = sum. .export count to to.",
        "p(1).index(2).decl(3).export(4)..export index.",
        "early(X) :- not e@b(X, Y), Y = X + 1, n(X). .decl n(x: int).",
        "p(X) :- item@S(X), knows(S). knows(a).",
        "p(X) :- n@a(X), 3 + X = Y, not n@a(Y), not e@a(_, _).",
        "p(1) :- not p@a(1).",
        "p(S) :- S = self, not p@S(1).",
        "a(1) :- b(1). b(1) :- a(1). c(1) :- not a(1), d(1). d(1) :- c(1), not b(1).",
        "p(N) :- n@a(N), N = count { X : e@a(X, N) }, -1 = min { X : n@a(X) }.",
        "order(by). limit(X) :- order(X), X != desc, X != trim. trim(1). p(X) :- trim(X).",
        "contains(1, 2). p(X) :- contains(X, _).",
        "m(1). m(a). p(X) :- m(X), X < 2. q(X) :- m@a(X), X < today, X != 1.",
        "n(1). p(X) :- m@a(X), 0 = count { 1 : n(X) }, X < b.",
        ".decl flag(). quiet() :- not flag()."
      })
  void acceptsWhatTheLanguageAllows(String text) {
    assertThat(Program.parse(text).source()).isEqualTo(text);
  }

  @Test
  void constantsMeanWhatTheySay() {
    Rule fact =
        onlyRule("p(x, \"x\", -9223372036854775808, \"\\t\\\"\\ud83d\\udd29 é % \\/\", self).");
    assertThat(fact.head().arguments())
        .containsExactly(
            new Constant(Value.of("x")),
            new Constant(Value.of("x")),
            new Constant(Value.of(Long.MIN_VALUE)),
            new Constant(Value.of("\t\"🔩 é % /")),
            new Term.Self());
  }

  @ParameterizedTest
  @CsvSource({
    "1 + X * 2, (1 ADD (X MULTIPLY 2))",
    "X - 2 - 3, ((X SUBTRACT 2) SUBTRACT 3)",
    "X * 8 / 4, ((X MULTIPLY 8) DIVIDE 4)",
    "X-1, (X SUBTRACT 1)",
    "X - -9223372036854775808, (X SUBTRACT -9223372036854775808)",
    "-(X + 1) * 2, (minus (X ADD 1) MULTIPLY 2)"
  })
  void operatorsBindAsInArithmetic(String written, String tree) {
    var comparison =
        (Literal.Comparison) onlyRule("p(Y) :- n@a(X), Y = " + written + ".").body().get(1);
    assertThat(show(comparison.right())).isEqualTo(tree);
  }

  @Test
  void eachAggregateHasItsOwnLocalsAndSharesItsGroups() {
    List<Literal> body =
        onlyRule("p(N, M) :- N = count { X : e@a(G, X) }, M = max { X : e@a(X, _) }, n@a(G).")
            .body();
    var first = (Literal.Aggregate) body.get(0);
    var second = (Literal.Aggregate) body.get(1);
    assertThat(first.groups()).extracting(Variable::name).containsExactly("G");
    assertThat(second.groups()).isEmpty();
    String local = show(first.terms().getFirst());
    assertThat(local).startsWith("X#").isNotEqualTo(show(second.terms().getFirst()));
    assertThat(((Literal.Atom) first.body().getFirst()).arguments())
        .map(ProgramTest::show)
        .containsExactly("G", local);
  }

  @Test
  void eachUnderscoreIsANewVariableAndSelfIsLocal() {
    var atom = (Literal.Atom) onlyRule("p(1, 2) :- p@self(_, _).").body().getFirst();
    assertThat(atom.peer()).isNull();
    assertThat(atom.arguments())
        .allMatch(term -> term instanceof Variable variable && variable.isAnonymous())
        .map(ProgramTest::show)
        .doesNotHaveDuplicates();
  }

  @Test
  void anIndexListsEveryColumnAndNoOrderIsKeptTwice() {
    var program =
        Program.parse(
            """
            .index bom(c). .index bom(a). .index bom(c, a).
            .decl bom(a: text, b: text, c: int). .decl n(x: int).
            """);
    assertThat(program.indexes())
        .containsExactly(
            new Index(0, "bom", List.of(0, 1, 2)),
            new Index(1, "bom", List.of(2, 0, 1)),
            new Index(2, "n", List.of(0)));
    assertThat(requireNonNull(requireNonNull(program.relation("bom")).declaration()).indexes())
        .isEqualTo(program.indexes().subList(0, 2));
  }

  @Test
  void exportsAddUp() {
    var program =
        Program.parse(
            """
            a(). b(). c(). d().
            .export a, b, c to acme. .export b to "rivet-co". .export c. .export c to acme.
            """);
    assertThat(program.relations())
        .map(Relation::export)
        .containsExactly(
            new Export.To(Set.of(Value.of("acme"))),
            new Export.To(Set.of(Value.of("acme"), Value.of("rivet-co"))),
            new Export.Public(),
            new Export.Private());
  }

  private static Rule onlyRule(String text) {
    return requireNonNull(Program.parse(text).relation("p")).rules().getFirst();
  }

  private static String show(Expression expression) {
    return switch (expression) {
      case Variable variable -> variable.name();
      case Constant(var value) -> value.toString();
      case Term.Self _ -> "self";
      case Term.Subject _ -> Query.SUBJECT;
      case Term.Today _ -> "today";
      case Expression.Call call ->
          call.function() + call.arguments().stream().map(ProgramTest::show).toList().toString();
      case Expression.Minus(var operand) -> "minus " + show(operand);
      case Expression.Arithmetic(var operator, var left, var right) ->
          "(" + show(left) + " " + operator + " " + show(right) + ")";
    };
  }
}
