package org.peerlog.datalog.language;

import java.util.List;
import java.util.function.Predicate;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Aggregate;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Literal.Comparison;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.parser.Strictness;

/**
 * Turns the atoms {@code starts_with(A, B)} and {@code contains(A, B)} into comparisons, unless a
 * relation has that name. So this can be done only once a whole text has been read.
 */
record BuiltInTests(Predicate<String> isRelation, Strictness strictness) {
  Rule resolve(Rule rule) {
    return rule.body().isEmpty() ? rule : new Rule(rule.head(), resolve(rule.body()));
  }

  List<Literal> resolve(List<Literal> body) {
    return body.stream().map(this::resolve).toList();
  }

  private Literal resolve(Literal literal) {
    return switch (literal) {
      case Atom atom -> resolve(literal, atom, false);
      case Literal.Negation(var atom) -> resolve(literal, atom, true);
      case Aggregate(var result, var fold, var terms, var body, var groups, var span) ->
          new Aggregate(result, fold, terms, resolve(body), groups, span);
      case Comparison comparison -> checkNotARelation(comparison);
    };
  }

  /**
   * With an expression in it, the parser has taken it for the test, since an atom can have none.
   */
  private Literal checkNotARelation(Comparison written) {
    String name = written.operator().toString();
    if (strictness == Strictness.NEW_TEXT && written.operator().isTest() && isRelation.test(name)) {
      throw new InvalidException(
          "name_clash",
          written.span(),
          "`%s` is a relation here, so its arguments can't be expressions".formatted(name),
          "name the value first, as in `A = upper(X), %s(A, B)`".formatted(name));
    }
    return written;
  }

  private Literal resolve(Literal written, Atom atom, boolean negated) {
    Comparison.Operator test = Comparison.Operator.ofTest(atom.relation(), negated);
    if (test == null || atom.peer() != null || isRelation.test(atom.relation())) {
      return written;
    }
    List<Term> arguments = atom.arguments();
    Draft.checkArity(atom.relation(), 2, arguments.size(), atom.span());
    return new Comparison(test, arguments.get(0), arguments.get(1), atom.span());
  }
}
