package org.peerlog.datalog.plan.compiler;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;

/**
 * Unfolds a relation that is only another name for some other peer's, as in {@code trusted(P) :-
 * approved@lab(P)}. That saves its tables, and lets a negation hear straight from that peer that a
 * binding is complete, where it would have waited for the origin to say so.
 */
final class Aliases {
  private Aliases() {}

  /**
   * What the atom stands for, if it is an alias and all its variables are bound; or else itself.
   */
  static Literal.Atom unfold(Literal.Atom atom, Scope scope, Set<String> bound) {
    if (!(Scope.isLocal(atom)
        && Variables.in(atom).allMatch(bound::contains)
        && scope.own(atom.relation()) instanceof Relation relation
        && relation.arity() == atom.arguments().size()
        && relation.declaration() == null
        && relation.rules().size() == 1
        && relation.rules().getFirst() instanceof Rule(Literal.Atom head, List<Literal> body)
        && body.size() == 1
        && body.getFirst() instanceof Literal.Atom remote
        && remote.peer() != null)) {
      return atom;
    }
    Map<String, Term> given = new HashMap<>();
    for (int i = 0; i < relation.arity(); i++) {
      if (!(head.arguments().get(i) instanceof Term.Variable variable)
          || given.put(variable.name(), atom.arguments().get(i)) != null) {
        return atom; // The head tests its binding.
      }
    }
    Set<String> others = new HashSet<>();
    if (!Variables.in(remote).allMatch(name -> given.containsKey(name) || others.add(name))) {
      return atom; // The body compares two columns of an answer.
    }
    var unfolded =
        new Literal.Atom(
            remote.relation(),
            substitute(remote.peer(), given),
            remote.arguments().stream().map(term -> substitute(term, given)).toList(),
            remote.span());
    return Scope.isLocal(unfolded) ? atom : unfolded;
  }

  /** A variable that is not given gets a name that the calling rule can't have. */
  private static Term substitute(Term term, Map<String, Term> given) {
    return term instanceof Term.Variable variable
        ? given.getOrDefault(
            variable.name(), new Term.Variable("_#alias#" + variable.name(), variable.span()))
        : term;
  }
}
