package org.peerlog.supply.rules;

import static java.util.Comparator.comparingInt;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Rewrite;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;

/**
 * Finds what a member's program calls a release's relations. It goes down from one relation, and
 * pairs the rules that differ in nothing but names, and in columns at the end that they ignore.
 *
 * <p>Invariant: a relation keeps its name if any such rule still has it in its place, or if none
 * has another.
 */
final class RenamedRelations implements UnaryOperator<String> {
  /** For each of the release's names, what stands in each of its places. */
  private final Map<String, List<String>> inPlaceOf = new HashMap<>();

  /**
   * @param top a relation that has one name in both
   */
  RenamedRelations(Program release, Program written, String top) {
    inPlaceOf.put(top, new ArrayList<>(List.of(top)));
    Deque<String> next = new ArrayDeque<>(List.of(top));
    while (next.poll() instanceof String name) {
      if (release.relation(name) instanceof Relation standard
          && written.relation(apply(name)) instanceof Relation own) {
        List<Outline> owns = own.rules().stream().map(Outline::of).toList();
        for (Rule rule : standard.rules()) {
          Outline outline = Outline.of(rule);
          owns.stream()
              .filter(each -> each.unnamed.equals(outline.unnamed))
              .max(comparingInt(outline::namesSharedWith))
              .ifPresent(twin -> pair(outline, twin, next));
        }
      }
    }
  }

  private void pair(Outline standard, Outline own, Deque<String> next) {
    for (int place = 0; place < standard.names.size(); place++) {
      String name = standard.names.get(place);
      if (!inPlaceOf.containsKey(name)) {
        next.add(name);
      }
      inPlaceOf.computeIfAbsent(name, _ -> new ArrayList<>()).add(own.names.get(place));
    }
  }

  @Override
  public String apply(String name) {
    List<String> found = inPlaceOf.getOrDefault(name, List.of(name));
    return found.contains(name)
        ? name
        : Collections.max(found, comparingInt(each -> Collections.frequency(found, each)));
  }

  /** Whether some rule uses that relation of the release's as the release does. */
  boolean isFollowed(String name) {
    return inPlaceOf.containsKey(name);
  }

  static Rule renamed(Rule rule, UnaryOperator<String> names) {
    UnaryOperator<Atom> atoms =
        atom -> new Atom(names.apply(atom.relation()), atom.peer(), atom.arguments(), atom.span());
    return new Rewrite(UnaryOperator.identity(), atoms, List.of()).of(rule);
  }

  /** A rule's shape without the names of its relations, and those names. */
  private record Outline(Rule unnamed, List<String> names) {
    static Outline of(Rule rule) {
      List<String> names = new ArrayList<>();
      UnaryOperator<String> erasing =
          name -> {
            names.add(name);
            return "";
          };
      Rule narrow =
          new Rewrite(UnaryOperator.identity(), Outline::withoutIgnoredEnd, List.of()).of(rule);
      return new Outline(renamed(Rewrite.shapeOf(narrow), erasing), names);
    }

    private static Atom withoutIgnoredEnd(Atom atom) {
      List<Term> kept = new ArrayList<>(atom.arguments());
      while (!kept.isEmpty()
          && kept.getLast() instanceof Term.Variable last
          && last.isAnonymous()) {
        kept.removeLast();
      }
      return new Atom(atom.relation(), atom.peer(), kept, atom.span());
    }

    int namesSharedWith(Outline other) {
      return (int) names.stream().filter(other.names::contains).count();
    }
  }
}
