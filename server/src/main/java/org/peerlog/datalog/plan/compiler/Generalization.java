package org.peerlog.datalog.plan.compiler;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.plan.Adornment;

/**
 * Finds the given columns that a recursive goal is better off without. "Is X a source of K?" for
 * thousands of X would walk K's closure once for each; with X left free it is walked once, and
 * filtered.
 */
final class Generalization {
  private Generalization() {}

  /**
   * The columns to leave free. Some other given column always remains to drive the recursion, and
   * so do the columns of a mode that the call fits.
   */
  static NavigableSet<Integer> of(Scope scope, Relation relation, Adornment adornment) {
    NavigableSet<Integer> freed = new TreeSet<>();
    if (scope.isAsWritten()) {
      return freed;
    }
    IntStream.range(0, relation.arity())
        .filter(i -> adornment.column(i) == Adornment.BOUND)
        .forEach(freed::add);
    boolean endsHarmlessly = adornment.given() > 1 && endsHarmlessly(scope, relation);
    boolean recursive = false;
    for (Rule rule : relation.rules()) {
      if (!freed.isEmpty()
          && rule.body().stream().anyMatch(literal -> recursion(rule, literal) != null)) {
        recursive = true;
        freed.retainAll(useless(scope, rule, adornment, endsHarmlessly));
      }
    }
    if (!recursive || freed.size() == adornment.given()) {
      return new TreeSet<>();
    }
    Modes modes = relation.modes();
    if (!modes.accept(column -> adornment.isGiven(column) && !freed.contains(column))) {
      Modes.required(modes.alternatives().get(modes.firstFitting(adornment::isGiven)))
          .forEach(freed::remove);
    }
    return freed;
  }

  /** Whether the callee would free every column that is bound only after some other literal. */
  static boolean freesAllGained(
      Scope scope, Literal.Atom call, Set<String> before, Set<String> after) {
    if (!(scope.homeOf(call) instanceof Scope home
        && home.own(call.relation()) instanceof Relation relation)) {
      return false;
    }
    relation.rules().forEach(rule -> Fuel.spend(1L + rule.body().size(), 0));
    var columns = new byte[relation.arity()];
    Set<Integer> gained = new HashSet<>();
    for (int i = 0; i < columns.length; i++) {
      Term term = call.arguments().get(i);
      columns[i] = Variables.areBound(term, before) ? Adornment.FIXED : Adornment.IGNORED;
      if (columns[i] == Adornment.IGNORED && Variables.areBound(term, after)) {
        columns[i] = Adornment.BOUND;
        gained.add(i);
      }
    }
    return of(home, relation, new Adornment(columns)).containsAll(gained);
  }

  /**
   * Whether the rules that end the recursion may be run for values that nobody asked about: they
   * call no other peer, and compute nothing that could fail.
   */
  private static boolean endsHarmlessly(Scope scope, Relation relation) {
    return relation.rules().stream()
        .filter(rule -> rule.body().stream().allMatch(literal -> recursion(rule, literal) == null))
        .allMatch(
            rule ->
                scope.staysAtPeer(rule.body())
                    && rule.body().stream().noneMatch(WaitingLiteral::hasArithmetic));
  }

  /** The columns whose values do nothing to narrow this rule's recursion. */
  private static Set<Integer> useless(
      Scope scope, Rule rule, Adornment adornment, boolean endsHarmlessly) {
    List<Term> head = rule.head().arguments();
    List<Integer> given =
        IntStream.range(0, head.size()).filter(adornment::isGiven).boxed().toList();
    List<Literal> order =
        BodyOrder.usual(
            scope,
            rule.body(),
            given.stream().flatMap(i -> Variables.in(head.get(i))).collect(Collectors.toSet()));
    Set<Integer> useless = new HashSet<>();
    if (recursion(rule, order.getFirst()) instanceof Literal.Atom first && Scope.isLocal(first)) {
      // Left recursion: the rule begins by asking the more general question anyway.
      given.stream().filter(i -> !passesThrough(head, first, i)).forEach(useless::add);
    } else if (endsHarmlessly
        && recursion(rule, order.getLast()) instanceof Literal.Atom last
        && order.size() > 1) {
      // Right recursion: the value is only handed along, and is tested at the far end.
      Map<String, Long> occurrences =
          Stream.concat(Variables.in(head), order.stream().flatMap(Variables::in))
              .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
      given.stream()
          .filter(
              i ->
                  passesThrough(head, last, i)
                      && Variables.in(head.get(i))
                          .allMatch(name -> occurrences.getOrDefault(name, 0L) == 2))
          .forEach(useless::add);
    }
    return useless;
  }

  private static boolean passesThrough(List<Term> head, Literal.Atom call, int column) {
    return head.get(column) instanceof Term.Variable in
        && call.arguments().get(column) instanceof Term.Variable out
        && in.name().equals(out.name());
  }

  /** The literal, if it calls the rule's own relation by name, at any peer. */
  static Literal.@Nullable Atom recursion(Rule rule, Literal literal) {
    return literal instanceof Literal.Atom atom
            && atom.relation().equals(rule.head().relation())
            && atom.arguments().size() == rule.head().arguments().size()
        ? atom
        : null;
  }
}
