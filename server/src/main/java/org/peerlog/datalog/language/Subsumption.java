package org.peerlog.datalog.language;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Literal.Comparison;
import org.peerlog.datalog.language.ast.Literal.Negation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.memory.Fuel;

/**
 * A rule whose whole body is found inside another body, so that its head holds whenever that body
 * does. The search is greedy, and may miss one.
 *
 * @param head the rule's, in the other body's terms
 * @param matched the literals of the other body that it rests on
 */
record Subsumption(List<Term> head, List<Literal> matched) {
  static @Nullable Subsumption of(Rule rule, List<Literal> body) {
    Map<String, Term> renaming = new HashMap<>();
    List<Literal> matched = new ArrayList<>();
    for (Literal wanted : rule.body()) {
      if (!(find(wanted, body, renaming) instanceof Literal found)) {
        return null;
      }
      matched.add(found);
    }
    List<Term> head = new ArrayList<>();
    for (Term term : rule.head().arguments()) {
      Term renamed = term instanceof Term.Variable each ? renaming.get(each.name()) : term;
      if (renamed == null) {
        return null;
      }
      head.add(renamed);
    }
    return new Subsumption(head, matched);
  }

  private static @Nullable Literal find(
      Literal wanted, List<Literal> body, Map<String, Term> renaming) {
    for (Literal literal : body) {
      Fuel.spend(1L + renaming.size(), 0);
      var tried = new HashMap<>(renaming);
      if (matches(wanted, literal, tried)) {
        renaming.putAll(tried);
        return literal;
      }
    }
    return null;
  }

  private static boolean matches(Literal wanted, Literal found, Map<String, Term> renaming) {
    return switch (wanted) {
      case Atom atom -> found instanceof Atom other && matchesAtom(atom, other, renaming);
      case Negation(Atom atom) ->
          found instanceof Negation(Atom other) && matchesAtom(atom, other, renaming);
      case Comparison(var operator, Term left, Term right, var _) ->
          found instanceof Comparison(var same, Term otherLeft, Term otherRight, var _)
              && operator == same
              && matchesTerm(left, otherLeft, renaming)
              && matchesTerm(right, otherRight, renaming);
      case Comparison _, Literal.Aggregate _ -> false;
    };
  }

  private static boolean matchesAtom(Atom wanted, Atom found, Map<String, Term> renaming) {
    boolean isSame =
        wanted.peer() == null
            && found.peer() == null
            && wanted.relation().equals(found.relation())
            && wanted.arguments().size() == found.arguments().size();
    for (int i = 0; isSame && i < wanted.arguments().size(); i++) {
      isSame = matchesTerm(wanted.arguments().get(i), found.arguments().get(i), renaming);
    }
    return isSame;
  }

  private static boolean matchesTerm(Term wanted, Term found, Map<String, Term> renaming) {
    Term meant =
        wanted instanceof Term.Variable each
            ? renaming.computeIfAbsent(each.name(), _ -> found)
            : wanted;
    return (meant instanceof Term.Variable one && found instanceof Term.Variable other)
        ? one.name().equals(other.name())
        : meant.equals(found);
  }
}
