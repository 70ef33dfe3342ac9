package org.peerlog.datalog.language;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Rule;

/**
 * How one relation's rules differ between two programs.
 *
 * @param added the rules that may give rows which no earlier rule gave
 * @param conditions the literals that earlier rules have gained
 * @param mayLoseRows whether an earlier rule has gone, or has gained a condition
 */
public record RuleChanges(List<Rule> added, List<Literal> conditions, boolean mayLoseRows) {
  /** A rule is compared with so many that have gone, and otherwise counts as added. */
  private static final int MOST_COMPARED = 32;

  public static RuleChanges between(List<Rule> before, List<Rule> after) {
    List<Rule> gone = notIn(before, after);
    Map<Literal.Atom, List<Rule>> goneByHead = gone.stream().collect(groupingBy(Rule::head));
    Set<Rule> lost = new HashSet<>(gone);
    List<Rule> added = new ArrayList<>();
    List<Literal> conditions = new ArrayList<>();
    for (Rule rule : notIn(after, before)) {
      Set<Literal> body = new HashSet<>(rule.body());
      goneByHead.getOrDefault(rule.head(), List.of()).stream()
          .limit(MOST_COMPARED)
          .filter(earlier -> body.containsAll(earlier.body()))
          .findFirst()
          .ifPresentOrElse(
              earlier -> {
                earlier.body().forEach(body::remove);
                conditions.addAll(body);
                if (body.isEmpty()) {
                  lost.remove(earlier);
                }
              },
              () -> added.add(rule));
    }
    return new RuleChanges(added, conditions, !lost.isEmpty());
  }

  private static List<Rule> notIn(List<Rule> rules, List<Rule> others) {
    Set<Rule> shapes = others.stream().map(Rewrite::shapeOf).collect(toSet());
    return rules.stream()
        .filter(rule -> !shapes.contains(Rewrite.shapeOf(rule)))
        .map(Rewrite::withoutPlaces)
        .toList();
  }
}
