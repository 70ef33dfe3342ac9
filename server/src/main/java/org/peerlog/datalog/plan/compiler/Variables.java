package org.peerlog.datalog.plan.compiler;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Term;

/** Which variables a literal mentions, by name. */
final class Variables {
  private Variables() {}

  static Stream<String> in(Expression expression) {
    return expression.variables().map(Term.Variable::name);
  }

  static Stream<String> in(List<? extends Term> terms) {
    return terms.stream().flatMap(Variables::in);
  }

  /** Every occurrence that the rest of the rule can see. */
  static Stream<String> in(Literal literal) {
    return switch (literal) {
      case Literal.Atom atom -> Stream.concat(inPeerOf(atom), in(atom.arguments()));
      case Literal.Negation(var atom) -> in(atom).filter(name -> !Term.Variable.isAnonymous(name));
      case Literal.Comparison test -> Stream.concat(in(test.left()), in(test.right()));
      case Literal.Aggregate aggregate ->
          Stream.concat(in(aggregate.groups()), in(aggregate.result()));
    };
  }

  static boolean areBound(Expression expression, Set<String> bound) {
    return expression instanceof Term term
        ? isBound(term, bound::contains)
        : in(expression).allMatch(bound::contains);
  }

  static boolean isBound(Term term, Predicate<String> isBound) {
    return !(term instanceof Term.Variable variable) || isBound.test(variable.name());
  }

  static Stream<String> inPeerOf(Literal.Atom atom) {
    return atom.peer() == null ? Stream.empty() : in(atom.peer());
  }
}
