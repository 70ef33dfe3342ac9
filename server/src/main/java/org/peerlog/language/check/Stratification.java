package org.peerlog.language.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.language.ast.Literal;
import org.peerlog.language.ast.Relation;
import org.peerlog.language.ast.Rule;
import org.peerlog.language.error.InvalidException;

/**
 * Refuses a local cycle through a negation or an aggregate: a strict use whose two ends are in one
 * strongly connected component. Kosaraju's algorithm, without recursion, since a chain of rules may
 * be longer than the stack is deep.
 */
public final class Stratification {
  private record Visit(String relation, Iterator<Use> uses) {}

  private final Map<String, List<Use>> uses = new LinkedHashMap<>();
  private final Map<String, List<String>> users = new HashMap<>();

  private Stratification(List<Relation> relations) {
    for (Relation relation : relations) {
      for (Rule rule : relation.rules()) {
        for (Use use : Use.in(rule.body())) {
          uses.computeIfAbsent(relation.name(), _ -> new ArrayList<>()).add(use);
          users.computeIfAbsent(use.atom().relation(), _ -> new ArrayList<>()).add(relation.name());
        }
      }
    }
  }

  /** Returns the relations in an order in which each follows those that it uses, cycles aside. */
  public static List<Relation> check(List<Relation> relations) {
    var graph = new Stratification(relations);
    List<String> order = graph.finishOrder();
    Map<String, String> components = graph.components(order);
    graph.uses.forEach(
        (user, uses) -> {
          String component = components.getOrDefault(user, user);
          for (Use use : uses) {
            if (use.strict() && component.equals(components.get(use.atom().relation()))) {
              throw cycle(user, use.atom());
            }
          }
        });
    Map<String, Integer> places = new HashMap<>();
    order.forEach(name -> places.put(name, places.size()));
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

  /** Maps each relation to one that stands for its component. */
  private Map<String, String> components(List<String> finishOrder) {
    Map<String, String> components = new HashMap<>();
    Deque<String> open = new ArrayDeque<>();
    for (String root : finishOrder.reversed()) {
      open.push(root);
      while (!open.isEmpty()) {
        String relation = open.pop();
        if (components.putIfAbsent(relation, root) == null) {
          open.addAll(users.getOrDefault(relation, List.of()));
        }
      }
    }
    return components;
  }

  private List<String> finishOrder() {
    List<String> finished = new ArrayList<>();
    Map<String, List<Use>> unvisited = new HashMap<>(uses);
    Deque<Visit> path = new ArrayDeque<>();
    for (String root : uses.keySet()) {
      enter(root, unvisited, path);
      while (!path.isEmpty()) {
        Visit visit = path.element();
        if (visit.uses().hasNext()) {
          enter(visit.uses().next().atom().relation(), unvisited, path);
        } else {
          finished.add(path.pop().relation());
        }
      }
    }
    return finished;
  }

  private static void enter(String relation, Map<String, List<Use>> unvisited, Deque<Visit> path) {
    List<Use> next = unvisited.remove(relation);
    if (next != null) {
      path.push(new Visit(relation, next.iterator()));
    }
  }
}
