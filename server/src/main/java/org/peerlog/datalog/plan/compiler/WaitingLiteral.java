package org.peerlog.datalog.plan.compiler;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.memory.Fuel;

/**
 * A literal that {@link BodyOrder} has not placed yet, and what it still lacks.
 *
 * <p>Invariant: its text is read once, and its atom again only when it gains a value. So a choice
 * among a body's literals costs the same however large they are.
 */
final class WaitingLiteral {
  final Literal literal;

  /** Its place in the body as written. */
  final int place;

  final List<String> variables;
  final boolean isSelfContained;
  final boolean isStored;
  final boolean staysAtPeer;

  /** The variables that name the peers which it calls. */
  final List<String> peers;

  /** Whether it computes something, and so may fail where a comparison would have guarded it. */
  final boolean hasArithmetic;

  /** Those of its variables that have no value yet. */
  final Set<String> free;

  /** Those that safety needs first. A comparison has a set for each side. */
  private final Set<String> needs;

  private final Set<String> rightNeeds;
  private final Scope scope;
  private boolean isStale = true;
  private boolean fitsMode;
  private boolean isIndexed;

  WaitingLiteral(Scope scope, Literal literal, int place, Set<String> bound) {
    this.scope = scope;
    this.literal = literal;
    this.place = place;
    variables = Variables.in(literal).distinct().toList();
    Fuel.spend(10 + 4L * variables.size(), 0);
    free = unbound(variables.stream(), bound);
    isSelfContained = scope.isSelfContained(literal);
    isStored = literal instanceof Literal.Atom atom && scope.stored(atom) != null;
    staysAtPeer = isSelfContained || scope.staysAtPeer(literal);
    peers = staysAtPeer ? List.of() : Scope.atomsIn(literal).flatMap(Variables::inPeerOf).toList();
    hasArithmetic = hasArithmetic(literal);
    needs =
        unbound(
            switch (literal) {
              case Literal.Atom atom -> Variables.inPeerOf(atom);
              case Literal.Negation _ -> variables.stream();
              case Literal.Aggregate aggregate -> Variables.in(aggregate.groups());
              case Literal.Comparison test -> Variables.in(test.left());
            },
            bound);
    rightNeeds =
        unbound(
            literal instanceof Literal.Comparison test ? Variables.in(test.right()) : Stream.of(),
            bound);
  }

  private static Set<String> unbound(Stream<String> names, Set<String> bound) {
    return names
        .filter(name -> !bound.contains(name))
        .collect(Collectors.toCollection(HashSet::new));
  }

  static boolean hasArithmetic(Literal literal) {
    return switch (literal) {
      case Literal.Comparison test ->
          !(test.left() instanceof Term && test.right() instanceof Term);
      case Literal.Aggregate aggregate ->
          aggregate.fold() == Literal.Aggregate.Fold.SUM
              || aggregate.body().stream().anyMatch(WaitingLiteral::hasArithmetic);
      case Literal.Atom _, Literal.Negation _ -> false;
    };
  }

  void bind(String variable) {
    free.remove(variable);
    needs.remove(variable);
    rightNeeds.remove(variable);
    isStale = true;
  }

  boolean isComparison() {
    return literal instanceof Literal.Comparison;
  }

  /** Whether safety allows it now. Afterwards all of its variables are bound. */
  boolean isSafe() {
    if (literal instanceof Literal.Comparison test
        && test.operator() == Literal.Comparison.Operator.EQUAL) {
      return needs.isEmpty()
          ? rightNeeds.isEmpty() || test.right() instanceof Term
          : rightNeeds.isEmpty() && test.left() instanceof Term;
    }
    return needs.isEmpty() && rightNeeds.isEmpty();
  }

  /** Whether it can give that variable, which it mentions, a value. */
  boolean canBind(String variable) {
    return switch (literal) {
      case Literal.Atom _ -> !needs.contains(variable);
      case Literal.Negation _ -> false;
      case Literal.Aggregate aggregate -> is(aggregate.result(), variable);
      case Literal.Comparison test ->
          test.operator() == Literal.Comparison.Operator.EQUAL
              && (is(test.left(), variable) || is(test.right(), variable));
    };
  }

  private static boolean is(Expression expression, String variable) {
    return expression instanceof Term.Variable named && named.name().equals(variable);
  }

  /** A negation or an aggregate has all its inputs once it is safe, so waiting can't help it. */
  boolean fitsMode(Set<String> bound) {
    refresh(bound);
    return fitsMode;
  }

  boolean isIndexedLookup(Set<String> bound) {
    refresh(bound);
    return isIndexed;
  }

  private void refresh(Set<String> bound) {
    if (isStale) {
      isStale = false;
      fitsMode = !(literal instanceof Literal.Atom atom) || scope.fits(atom, bound);
      isIndexed =
          literal instanceof Literal.Atom atom
              && scope.stored(atom) instanceof Declaration declaration
              && IndexChoice.exists(declaration, atom, bound::contains);
    }
  }
}
