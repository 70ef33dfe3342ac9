package org.peerlog.plan.compiler;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.language.ast.Expression;
import org.peerlog.language.ast.Literal;
import org.peerlog.language.ast.Term;

/** Which variables a literal mentions, needs and binds, by name. */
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

  /**
   * Whether safety allows the literal once these variables are bound. Afterwards all of its own
   * are.
   */
  static boolean allow(Literal literal, Set<String> bound) {
    return switch (literal) {
      case Literal.Atom atom -> inPeerOf(atom).allMatch(bound::contains);
      case Literal.Negation _ -> in(literal).allMatch(bound::contains);
      case Literal.Aggregate aggregate -> in(aggregate.groups()).allMatch(bound::contains);
      case Literal.Comparison test -> {
        boolean left = areBound(test.left(), bound);
        boolean right = areBound(test.right(), bound);
        boolean assigns =
            (left && test.right() instanceof Term) || (right && test.left() instanceof Term);
        yield (left && right) || (assigns && test.operator() == Literal.Comparison.Operator.EQUAL);
      }
    };
  }

  static boolean areBound(Expression expression, Set<String> bound) {
    return in(expression).allMatch(bound::contains);
  }

  private static Stream<String> inPeerOf(Literal.Atom atom) {
    return atom.peer() == null ? Stream.empty() : in(atom.peer());
  }
}
