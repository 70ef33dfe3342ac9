package org.peerlog.install;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.peerlog.language.Program;
import org.peerlog.language.ast.Export;
import org.peerlog.language.ast.Literal;
import org.peerlog.language.ast.Modes;
import org.peerlog.language.ast.Relation;

/** Finds the relations of a new program that let more be read than the installed one does. */
public final class Widening {
  private Widening() {}

  /** Those that go to more peers, ask less of their callers, or newly show a relation. */
  static List<String> between(Program installed, Program next) {
    Map<String, Export> readers = readersOfNewRelations(installed, next);
    return next.relations().stream()
        .filter(
            now ->
                installed.relation(now.name()) instanceof Relation was
                    ? isWider(was, now)
                    : !readers.getOrDefault(now.name(), now.export()).includes(now.export()))
        .map(Relation::name)
        .toList();
  }

  public static boolean isWider(Relation was, Relation now) {
    return !was.export().includes(now.export())
        || (!(now.export() instanceof Export.Private) && isLooser(was.modes(), now.modes()));
  }

  private static boolean isLooser(Modes was, Modes now) {
    return now.alternatives().stream()
        .anyMatch(mode -> !was.accept(column -> (mode >>> column & 1) != 0));
  }

  /** For each new relation that rests on installed ones, who may already read all of those. */
  private static Map<String, Export> readersOfNewRelations(Program installed, Program next) {
    Map<String, List<String>> callers = new HashMap<>();
    for (Relation relation : next.relations()) {
      if (installed.relation(relation.name()) == null) {
        relation.rules().stream()
            .flatMap(rule -> calledBy(rule.body()))
            .distinct()
            .forEach(
                callee ->
                    callers.computeIfAbsent(callee, _ -> new ArrayList<>()).add(relation.name()));
      }
    }
    Map<String, Export> readers = new HashMap<>();
    for (Relation was : installed.relations()) {
      // A mode shows only what a caller can name, and a rule could name the rest.
      readers.put(was.name(), was.modes().accept(_ -> false) ? was.export() : new Export.Private());
    }
    var narrowed = new ArrayDeque<>(readers.entrySet().stream().map(Map.Entry::copyOf).toList());
    while (narrowed.poll() instanceof Map.Entry<String, Export> callee) {
      for (String caller : callers.getOrDefault(callee.getKey(), List.of())) {
        Export before = readers.getOrDefault(caller, new Export.Public());
        if (!callee.getValue().includes(before)) {
          Export after = intersection(before, callee.getValue());
          readers.put(caller, after);
          narrowed.add(Map.entry(caller, after));
        }
      }
    }
    return readers;
  }

  private static Export intersection(Export one, Export other) {
    if (one instanceof Export.To(var ours) && other instanceof Export.To(var theirs)) {
      var both = new HashSet<>(ours);
      both.retainAll(theirs);
      return new Export.To(both);
    }
    return one.includes(other) ? other : one;
  }

  /** Remote atoms count too, since the peer that they name may be the rule's own. */
  private static Stream<String> calledBy(List<Literal> body) {
    return body.stream()
        .flatMap(
            literal ->
                switch (literal) {
                  case Literal.Atom atom -> Stream.of(atom.relation());
                  case Literal.Negation(var atom) -> Stream.of(atom.relation());
                  case Literal.Aggregate aggregate -> calledBy(aggregate.body());
                  case Literal.Comparison _ -> Stream.empty();
                });
  }
}
