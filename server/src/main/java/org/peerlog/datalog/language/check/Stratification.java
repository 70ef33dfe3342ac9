package org.peerlog.datalog.language.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.error.InvalidException;

/**
 * Refuses a local cycle through a negation or an aggregate: a strict use whose two ends are in one
 * strongly connected component.
 */
public final class Stratification {

  private final Map<String, List<Use>> uses = new LinkedHashMap<>();

  private Stratification(List<Relation> relations) {
    for (Relation relation : relations) {
      for (Rule rule : relation.rules()) {
        for (Use use : Use.in(rule.body())) {
          uses.computeIfAbsent(relation.name(), _ -> new ArrayList<>()).add(use);
        }
      }
    }
  }

  /** Returns the relations in an order in which each follows those that it uses, cycles aside. */
  public static List<Relation> check(List<Relation> relations) {
    var graph = new Stratification(relations);
    var components = new StrongComponents<>(graph.uses.keySet(), graph::usedBy);
    graph.uses.forEach(
        (user, uses) -> {
          for (Use use : uses) {
            if (use.strict() && components.areTogether(user, use.atom().relation())) {
              throw cycle(user, use.atom());
            }
          }
        });
    Map<String, Integer> places = new HashMap<>();
    components.finishOrder().forEach(name -> places.put(name, places.size()));
    return relations.stream()
        .sorted(Comparator.comparingInt(relation -> places.getOrDefault(relation.name(), -1)))
        .toList();
  }

  private static InvalidException cycle(String user, Literal.Atom used) {
    String problem =
        user.equals(used.relation())
            ? "`%s` negates or aggregates itself".formatted(user)
            : "`%s` negates or aggregates `%s`, which in turn depends on `%1$s`"
                .formatted(user, used.relation());
    return new InvalidException(
        "not_stratified",
        used.span(),
        problem,
        "apply `not` and aggregates only to relations that do not depend on the rule's own head");
  }

  private List<String> usedBy(String relation) {
    return uses.getOrDefault(relation, List.of()).stream()
        .map(use -> use.atom().relation())
        .toList();
  }
}
