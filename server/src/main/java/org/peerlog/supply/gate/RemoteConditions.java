package org.peerlog.supply.gate;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.supply.rules.TraceRules;

/** The relations of other peers whose rows can make a member's own rules give more lines. */
final class RemoteConditions {
  private record Use(String relation, boolean isNegated) {}

  private final Set<String> enabling = new HashSet<>();
  private final Set<Use> seen = new HashSet<>();
  private final Deque<Use> next = new ArrayDeque<>();

  private RemoteConditions(Program rules) {
    if (TraceRules.hasOwnRulesForLines(rules)) {
      follow(TraceRules.ownRulesForLines(rules), /* isNegated= */ false);
    }
    while (next.poll() instanceof Use use) {
      if (rules.callable(use.relation) instanceof Relation relation) {
        follow(relation.rules(), use.isNegated);
      }
    }
  }

  static Set<String> enablingLines(Program rules) {
    return rules.attachment(RemoteConditions.class, RemoteConditions::new).enabling;
  }

  private void follow(List<Rule> rules, boolean isNegated) {
    rules.forEach(rule -> rule.body().forEach(literal -> follow(literal, isNegated)));
  }

  private void follow(Literal literal, boolean isNegated) {
    switch (literal) {
      case Literal.Atom atom -> {
        if (atom.peer() != null && !isNegated) {
          enabling.add(atom.relation());
        }
        var use = new Use(atom.relation(), isNegated);
        if (seen.add(use)) {
          next.add(use);
        }
      }
      case Literal.Negation negation -> follow(negation.atom(), !isNegated);
      case Literal.Aggregate aggregate -> aggregate.body().forEach(each -> follow(each, isNegated));
      case Literal.Comparison _ -> {}
    }
  }
}
