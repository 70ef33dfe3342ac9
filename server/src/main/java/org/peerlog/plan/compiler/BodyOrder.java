package org.peerlog.plan.compiler;

import static org.peerlog.value.Invariants.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.peerlog.language.ast.Declaration;
import org.peerlog.language.ast.Literal;
import org.peerlog.memory.Fuel;
import org.peerlog.plan.compiler.OrderedLiteral.Role;

/**
 * Sideways information passing: the order in which a body is evaluated. Whatever is local and can
 * only narrow the work goes first. The rest keeps its written order, as far as safety and this
 * peer's modes allow, since nothing is known of other peers' data.
 *
 * <p>A comparison guards the arithmetic written after it, so such arithmetic is <i>held</i> until
 * the comparison has been applied. But a held {@code =} may give a value to a call, or to the guard
 * itself. It is then <i>tried</i> early, and where it has no result, another order takes over in
 * which it goes as late as it can. So a body may have several orders, of which each binding follows
 * exactly one.
 */
final class BodyOrder {
  /**
   * Each try may double the number of a body's orders. So all the bodies of one plan share this
   * bound on the size of their further orders.
   */
  static final class Allowance {
    private static final int MOST_TRIES = 6;

    private int size = 10_000;

    int triesFor(int bodySize) {
      int tries = 0;
      while (tries < MOST_TRIES && ((2L << tries) - 1) * bodySize <= size) {
        tries++;
      }
      return tries;
    }
  }

  private final Scope scope;
  private final List<WaitingLiteral> left = new ArrayList<>();
  private final Map<String, List<WaitingLiteral>> mentions = new HashMap<>();
  private final Set<String> bound;
  private final List<OrderedLiteral> ordered = new ArrayList<>();

  /** Bit <i>i</i> is set if the try with that number has no result in this order. */
  private final int failingTries;

  private final int size;
  private final int mostTries;
  private final Set<WaitingLiteral> failed = new HashSet<>();
  private int tries;

  /** The written place of the first comparison that is still to be applied. */
  private int firstGuard;

  private BodyOrder(
      Scope scope, List<Literal> body, Set<String> bound, int failingTries, Allowance allowance) {
    this.scope = scope;
    this.bound = new HashSet<>(bound);
    this.failingTries = failingTries;
    for (Literal literal : body) {
      var waiting = new WaitingLiteral(scope, literal, left.size(), bound);
      left.add(waiting);
      for (String name : waiting.free) {
        mentions.computeIfAbsent(name, _ -> new ArrayList<>()).add(waiting);
      }
    }
    size = left.stream().mapToInt(each -> each.size).sum();
    mostTries = allowance.triesFor(size);
    while (!left.isEmpty()) {
      Fuel.spend(8L + left.size() / 2, 0); // Each choice glances at every literal.
      place(next());
    }
  }

  /** The order in which all that is tried has a result. */
  static List<Literal> usual(Scope scope, List<Literal> body, Set<String> bound) {
    return new BodyOrder(scope, body, bound, 0, new Allowance())
        .ordered.stream()
            .filter(each -> each.role() == Role.APPLY)
            .map(OrderedLiteral::literal)
            .toList();
  }

  /** The usual order, and then one for each way in which tries can fail. */
  static List<List<OrderedLiteral>> all(
      Scope scope, List<Literal> body, Set<String> bound, Allowance allowance) {
    List<List<OrderedLiteral>> orders = new ArrayList<>();
    int spent = 0;
    Deque<Integer> unmade = new ArrayDeque<>(List.of(0));
    while (unmade.poll() instanceof Integer failing) {
      var order = new BodyOrder(scope, body, bound, failing, allowance);
      spent += failing == 0 ? 0 : order.size;
      orders.add(order.ordered);
      int afterLastFailure = Integer.SIZE - Integer.numberOfLeadingZeros(failing);
      for (int next = afterLastFailure; next < order.tries; next++) {
        unmade.add(failing | 1 << next);
      }
    }
    allowance.size -= spent;
    return orders;
  }

  private void place(WaitingLiteral next) {
    // With nothing else to do first, a try could spare no error.
    if (isHeld(next) && canTry(next) && where(left, WaitingLiteral::isSafe).size() > 1) {
      boolean fails = (failingTries >> tries++ & 1) != 0;
      List<String> inputs = next.variables.stream().filter(bound::contains).toList();
      ordered.add(
          new OrderedLiteral(
              next.literal, inputs, fails ? Role.IF_NOT_COMPUTABLE : Role.IF_COMPUTABLE));
      if (fails) {
        failed.add(next);
        return;
      }
    }
    left.remove(next);
    ordered.add(new OrderedLiteral(next.literal, next.variables, Role.APPLY));
    for (String name : List.copyOf(next.free)) {
      bound.add(name);
      mentions.getOrDefault(name, List.of()).forEach(each -> each.bind(name));
    }
  }

  private WaitingLiteral next() {
    firstGuard =
        first(left, WaitingLiteral::isComparison).map(each -> each.place).orElse(Integer.MAX_VALUE);
    List<WaitingLiteral> safe = where(left, WaitingLiteral::isSafe);
    check(!safe.isEmpty(), "an unsafe rule passed the checker");
    List<WaitingLiteral> fitting = where(safe, each -> each.fitsMode(bound));
    // Only a query's text can fit no mode, and then the call is refused when it is made.
    List<WaitingLiteral> allowed = fitting.isEmpty() ? safe : fitting;
    List<WaitingLiteral> free = where(allowed, each -> !isHeld(each));
    List<WaitingLiteral> heldBinders =
        where(allowed, each -> isHeld(each) && !each.free.isEmpty() && !failed.contains(each));
    return first(free, each -> each.isComparison() && !each.hasArithmetic)
        .or(() -> first(free, each -> each.isIndexedLookup(bound)))
        .or(() -> first(free, BodyOrder::isLocalFilter))
        .or(() -> first(free, WaitingLiteral::isComparison))
        .or(() -> free.stream().findFirst().map(written -> before(written, free, heldBinders)))
        .or(() -> allowed.size() == 1 ? Optional.empty() : neededByGuard(heldBinders))
        .orElse(allowed.getFirst());
  }

  private boolean isHeld(WaitingLiteral each) {
    return each.hasArithmetic && each.place > firstGuard;
  }

  private boolean canTry(WaitingLiteral each) {
    return each.isComparison() && !failed.contains(each) && tries < mostTries;
  }

  private static boolean isLocalFilter(WaitingLiteral each) {
    return (each.literal instanceof Literal.Atom || each.literal instanceof Literal.Negation)
        && each.isSelfContained
        && each.free.isEmpty();
  }

  /** What should go before the first literal in written order, or else that literal. */
  private WaitingLiteral before(
      WaitingLiteral written, List<WaitingLiteral> free, List<WaitingLiteral> heldBinders) {
    if (!(written.literal instanceof Literal.Atom atom)) {
      return written;
    }
    // What can't be tried leaves its guard behind only if a mode has asked for that.
    List<WaitingLiteral> early =
        where(
            heldBinders,
            each -> each.place < written.place && (canTry(each) || scope.isAsWritten()));
    if (!early.isEmpty()) {
      Set<WaitingLiteral> feeders = feeders(List.of(written), each -> each.place < written.place);
      if (first(early, feeders::contains).orElse(null) instanceof WaitingLiteral feeder) {
        return feeder;
      }
    }
    if (scope.stored(atom) instanceof Declaration declaration) {
      return scope.isAsWritten() ? written : callBefore(atom, declaration, free).orElse(written);
    }
    boolean isWholeRemoteRelation = !Scope.isLocal(atom) && !hasBoundArgument(atom);
    return scope.isAsWritten() || isWholeRemoteRelation
        ? factsBefore(written, free).orElse(written)
        : written;
  }

  /** Stored facts that would give a call one more column go before it, even if they are scanned. */
  private Optional<WaitingLiteral> factsBefore(WaitingLiteral call, List<WaitingLiteral> free) {
    List<WaitingLiteral> facts = where(free, each -> each.isStored);
    if (facts.isEmpty()) {
      return Optional.empty();
    }
    Set<WaitingLiteral> direct = feeders(List.of(call), each -> each.isStored);
    Set<WaitingLiteral> computed =
        feeders(List.of(call), each -> each.isStored || each.isComparison());
    return first(facts, direct::contains).or(() -> first(facts, computed::contains));
  }

  /** A local call that has something to go on, and would turn a scan into a lookup. */
  private Optional<WaitingLiteral> callBefore(
      Literal.Atom scan, Declaration declaration, List<WaitingLiteral> free) {
    return first(
        free,
        other ->
            other.literal instanceof Literal.Atom call
                && Scope.isLocal(call)
                && !other.isStored
                && IndexChoice.exists(declaration, scan, other.free::contains)
                && hasBoundArgument(call));
  }

  /**
   * When only held arithmetic is left to choose from, that which a guard is waiting for. Once one
   * has failed, every guard before it may yet spare it.
   */
  private Optional<WaitingLiteral> neededByGuard(List<WaitingLiteral> heldBinders) {
    int lastFailed = failed.stream().mapToInt(each -> each.place).max().orElse(0);
    return neededBy(each -> each.place == firstGuard, heldBinders)
        .or(() -> neededBy(each -> each.isComparison() && each.place < lastFailed, heldBinders));
  }

  private Optional<WaitingLiteral> neededBy(
      Predicate<WaitingLiteral> isGuard, List<WaitingLiteral> heldBinders) {
    return first(
        heldBinders, feeders(where(left, isGuard), each -> !failed.contains(each))::contains);
  }

  /**
   * The literals that could give these a value, themselves or through others. Stored facts need
   * nothing first, so the search ends at them.
   */
  private Set<WaitingLiteral> feeders(
      Collection<WaitingLiteral> fed, Predicate<WaitingLiteral> counts) {
    Set<WaitingLiteral> found = new HashSet<>();
    Set<String> wanted = new HashSet<>();
    Deque<WaitingLiteral> unvisited = new ArrayDeque<>(fed);
    while (unvisited.poll() instanceof WaitingLiteral next) {
      Fuel.spend(1L + next.free.size(), 0);
      for (String name : next.free) {
        if (wanted.add(name)) {
          List<WaitingLiteral> others = mentions.getOrDefault(name, List.of());
          Fuel.spend(others.size() / 4, 0);
          for (WaitingLiteral other : others) {
            if (counts.test(other) && other.canBind(name) && found.add(other) && !other.isStored) {
              unvisited.add(other);
            }
          }
        }
      }
    }
    return found;
  }

  private boolean hasBoundArgument(Literal.Atom atom) {
    Fuel.spend(1L + atom.arguments().size() / 4, 0);
    return atom.arguments().stream().anyMatch(term -> Variables.areBound(term, bound));
  }

  private static List<WaitingLiteral> where(
      List<WaitingLiteral> literals, Predicate<WaitingLiteral> test) {
    List<WaitingLiteral> found = new ArrayList<>(literals);
    found.removeIf(test.negate());
    return found;
  }

  private static Optional<WaitingLiteral> first(
      List<WaitingLiteral> literals, Predicate<WaitingLiteral> test) {
    for (WaitingLiteral literal : literals) {
      if (test.test(literal)) {
        return Optional.of(literal);
      }
    }
    return Optional.empty();
  }
}
