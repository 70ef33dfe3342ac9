package org.peerlog.supply.rules;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.peerlog.datalog.language.Rewrite;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;

/**
 * Derives what a peer's own rules for {@code source} add to its bills. Of the usual pair of rules,
 * one for a link and one for all below it, it takes only the first. The origin climbs the rest, so
 * the rows do not grow with all that is below each link.
 *
 * <p>Invariant: every row is a row of {@code source}.
 */
final class AddedSources {
  private AddedSources() {}

  static List<Rule> rules(Relation source, String name) {
    Set<Rule> shapes = source.rules().stream().map(Rewrite::shapeOf).collect(toSet());
    return source.rules().stream()
        .filter(rule -> !DatedRules.isStandard(rule) && !onlyFollowsALink(rule, shapes))
        .map(
            rule ->
                new Rule(
                    new Atom(name, null, rule.head().arguments(), rule.head().span()), rule.body()))
        .toList();
  }

  /** Whether it passes on the sources of a part that one of those rules gives as a source. */
  private static boolean onlyFollowsALink(Rule rule, Set<Rule> shapes) {
    Atom head = rule.head();
    List<Literal> body = rule.body();
    if (body.isEmpty() || !(body.getLast() instanceof Atom last) || !passesOn(rule, last)) {
      return false;
    }
    List<Term> link =
        List.of(
            head.arguments().getFirst(),
            last.arguments().getFirst(),
            requireNonNullElse(last.peer(), new Term.Self()));
    var giving =
        new Rule(
            new Atom(head.relation(), null, link, head.span()), body.subList(0, body.size() - 1));
    return shapes.contains(Rewrite.shapeOf(giving));
  }

  /** Whether the rule gives the last call's answers as they are. */
  private static boolean passesOn(Rule rule, Atom last) {
    if (!last.relation().equals(rule.head().relation()) || last.arguments().size() != 3) {
      return false;
    }
    List<String> variables = Rewrite.variablesIn(rule);
    for (int column = 1; column < 3; column++) {
      if (!(last.arguments().get(column) instanceof Term.Variable answer)
          || !isNamed(rule.head().arguments().get(column), answer.name())
          || Collections.frequency(variables, answer.name()) != 2) {
        return false;
      }
    }
    return true;
  }

  private static boolean isNamed(Term term, String name) {
    return term instanceof Term.Variable variable && variable.name().equals(name);
  }
}
