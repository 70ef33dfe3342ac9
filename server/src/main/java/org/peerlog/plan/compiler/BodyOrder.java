package org.peerlog.plan.compiler;

import static org.peerlog.value.Invariants.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.peerlog.language.ast.Declaration;
import org.peerlog.language.ast.Literal;
import org.peerlog.language.ast.Term;
import org.peerlog.memory.Fuel;

/**
 * Sideways information passing: the order in which a body is evaluated. Whatever is local and can
 * only narrow the work goes first. The rest keeps its written order, as far as safety and this
 * peer's modes allow, since nothing is known of other peers' data.
 */
final class BodyOrder {
  private final Scope scope;
  private final List<Literal> left;
  private final Set<String> bound;

  private BodyOrder(Scope scope, List<Literal> body, Set<String> bound) {
    this.scope = scope;
    this.left = new ArrayList<>(body);
    this.bound = new HashSet<>(bound);
  }

  static List<Literal> of(Scope scope, List<Literal> body, Set<String> bound) {
    var order = new BodyOrder(scope, body, bound);
    List<Literal> ordered = new ArrayList<>();
    long size = body.stream().mapToLong(literal -> 2 + Variables.in(literal).count()).sum();
    while (!order.left.isEmpty()) {
      Fuel.spend(size, 0); // Each choice may look at every literal.
      Literal next = order.next();
      order.left.remove(next);
      Variables.in(next).forEach(order.bound::add);
      ordered.add(next);
    }
    return ordered;
  }

  private Literal next() {
    List<Literal> safe = left.stream().filter(literal -> Variables.allow(literal, bound)).toList();
    check(!safe.isEmpty(), "an unsafe rule passed the checker");
    List<Literal> fitting = safe.stream().filter(this::fitsMode).toList();
    // Only a query's text can fit no mode, and then the call is refused when it is made.
    List<Literal> allowed = fitting.isEmpty() ? safe : fitting;
    return first(allowed, BodyOrder::isPlainComparison)
        .or(() -> first(allowed, this::isIndexedLookup))
        .or(() -> first(allowed, this::isLocalFilter))
        .or(() -> first(allowed, this::isGuardedArithmetic))
        .or(
            () ->
                first(allowed, literal -> !(literal instanceof Literal.Comparison))
                    .map(
                        written ->
                            scope.isAsWritten()
                                ? factsBefore(written, allowed)
                                : improveOn(written, allowed)))
        .orElse(allowed.getFirst());
  }

  /** A negation or an aggregate has all its inputs once it is safe, so waiting can't help it. */
  private boolean fitsMode(Literal literal) {
    return !(literal instanceof Literal.Atom atom) || scope.fits(atom, bound);
  }

  /** Stored facts that would give a call one more column go before it, even if they are scanned. */
  private Literal factsBefore(Literal written, List<Literal> allowed) {
    if (!(written instanceof Literal.Atom call) || scope.stored(call) != null) {
      return written;
    }
    List<String> free = Variables.in(call).filter(name -> !bound.contains(name)).toList();
    return first(
            allowed,
            other ->
                other instanceof Literal.Atom facts
                    && scope.stored(facts) != null
                    && Variables.in(facts).anyMatch(free::contains))
        .orElse(written);
  }

  /** The two cases in which the written order is surely the worse one. */
  private Literal improveOn(Literal written, List<Literal> allowed) {
    if (!(written instanceof Literal.Atom atom)) {
      return written;
    }
    if (scope.stored(atom) instanceof Declaration declaration) {
      // A scan, which a local call with something to go on would turn into a lookup.
      return first(
              allowed,
              other ->
                  other instanceof Literal.Atom call
                      && Scope.isLocal(call)
                      && scope.stored(call) == null
                      && hasBoundArgument(call)
                      && !IndexChoice.best(declaration, atom, with(call)).isScan())
          .orElse(written);
    }
    if (!Scope.isLocal(atom) && !hasBoundArgument(atom)) {
      // A whole remote relation, which local facts would narrow.
      return first(
              allowed,
              other ->
                  other instanceof Literal.Atom facts
                      && scope.stored(facts) != null
                      && Variables.in(atom.arguments()).anyMatch(with(facts)::contains))
          .orElse(written);
    }
    return written;
  }

  private static boolean isPlainComparison(Literal literal) {
    return literal instanceof Literal.Comparison test
        && test.left() instanceof Term
        && test.right() instanceof Term;
  }

  private boolean isIndexedLookup(Literal literal) {
    return literal instanceof Literal.Atom atom
        && scope.stored(atom) instanceof Declaration declaration
        && !IndexChoice.best(declaration, atom, bound).isScan();
  }

  private boolean isLocalFilter(Literal literal) {
    return (literal instanceof Literal.Atom || literal instanceof Literal.Negation)
        && scope.isSelfContained(literal)
        && Variables.in(literal).allMatch(bound::contains);
  }

  /** A comparison guards the arithmetic written after it. */
  private boolean isGuardedArithmetic(Literal literal) {
    return first(left, Literal.Comparison.class::isInstance).filter(literal::equals).isPresent();
  }

  private boolean hasBoundArgument(Literal.Atom atom) {
    return atom.arguments().stream().anyMatch(term -> Variables.areBound(term, bound));
  }

  private Set<String> with(Literal literal) {
    Fuel.spend(bound.size(), 0);
    return Stream.concat(bound.stream(), Variables.in(literal)).collect(Collectors.toSet());
  }

  private static Optional<Literal> first(List<Literal> literals, Predicate<Literal> test) {
    for (Literal literal : literals) {
      if (test.test(literal)) {
        return Optional.of(literal);
      }
    }
    return Optional.empty();
  }
}
