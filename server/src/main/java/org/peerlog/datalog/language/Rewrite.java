package org.peerlog.datalog.language;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Aggregate;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Literal.Comparison;
import org.peerlog.datalog.language.ast.Literal.Negation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.memory.Fuel;

/**
 * Copies a rule with each term and then each atom replaced.
 *
 * @param moreGroups the variables that this brings into an aggregate's braces from outside
 */
public record Rewrite(
    UnaryOperator<Term> terms, UnaryOperator<Atom> atoms, List<Term.Variable> moreGroups) {
  private static final Span NOWHERE = new Span(0, 0);

  /** Each as often as it occurs. */
  public static List<String> variablesIn(Rule rule) {
    List<String> names = new ArrayList<>();
    UnaryOperator<Term> noting =
        term -> {
          if (term instanceof Term.Variable variable) {
            names.add(variable.name());
          }
          return term;
        };
    new Rewrite(noting, UnaryOperator.identity(), List.of()).of(rule);
    return names;
  }

  /** Without places, and with its variables numbered. */
  public static Rule shapeOf(Rule rule) {
    Map<String, Term> numbered = new HashMap<>();
    return new Rewrite(
            term ->
                term instanceof Term.Variable named
                    ? numbered.computeIfAbsent(
                        named.name(), _ -> new Term.Variable("#" + numbered.size(), NOWHERE))
                    : term,
            UnaryOperator.identity(),
            List.of())
        .of(rule);
  }

  /** Two of the results' literals are equal if they were written alike. */
  static Rule withoutPlaces(Rule rule) {
    UnaryOperator<Term> written =
        term ->
            term instanceof Term.Variable named
                ? new Term.Variable(named.written(), NOWHERE)
                : term;
    return new Rewrite(written, UnaryOperator.identity(), List.of()).of(rule);
  }

  public Rule of(Rule rule) {
    return new Rule(atom(rule.head()), rule.body().stream().map(this::literal).toList());
  }

  private Literal literal(Literal literal) {
    return switch (literal) {
      case Atom atom -> atom(atom);
      case Negation(var atom) -> new Negation(atom(atom));
      case Comparison(var operator, var left, var right, var _) ->
          new Comparison(operator, expression(left), expression(right), NOWHERE);
      case Aggregate(var result, var fold, var counted, var body, var groups, var _) ->
          new Aggregate(
              terms.apply(result),
              fold,
              counted.stream().map(terms).toList(),
              body.stream().map(this::literal).toList(),
              Stream.concat(
                      groups.stream().map(each -> (Term.Variable) terms.apply(each)),
                      moreGroups.stream())
                  .toList(),
              NOWHERE);
    };
  }

  private Atom atom(Atom atom) {
    Fuel.spend(2L + atom.arguments().size() / 4, 0);
    Term peer = atom.peer() == null ? null : terms.apply(atom.peer());
    List<Term> arguments = atom.arguments().stream().map(terms).toList();
    return atoms.apply(new Atom(atom.relation(), peer, arguments, NOWHERE));
  }

  private Expression expression(Expression expression) {
    Fuel.spend(1, 0);
    return switch (expression) {
      case Term term -> terms.apply(term);
      case Expression.Minus(var operand) -> new Expression.Minus(expression(operand));
      case Expression.Arithmetic(var operator, var left, var right) ->
          new Expression.Arithmetic(operator, expression(left), expression(right));
      case Expression.Call(var function, var arguments, var _) ->
          new Expression.Call(function, arguments.stream().map(this::expression).toList(), NOWHERE);
    };
  }
}
