package org.peerlog.datalog.plan.compiler;

import static org.peerlog.datalog.value.Invariants.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.plan.compiler.OrderedLiteral.Remainder;

/**
 * Sideways information passing: the order in which a body is evaluated. Whatever is local and can
 * only narrow the work goes first. The rest keeps its written order, as far as safety and this
 * peer's modes allow, since nothing is known of other peers' data.
 *
 * <p>A comparison guards the arithmetic written after it, so such arithmetic is <i>held</i> until
 * the comparison has been applied. But held arithmetic may give a value to a call, or to the guard
 * itself. It is then <i>tried</i> early. Where it fails, the remainder of the body is ordered
 * afresh, with that literal as late as it can go. So its error is raised only if no guard drops the
 * binding first.
 */
final class BodyOrder {
  private static final long REFERENCE_BYTES = 8;

  private final Scope scope;
  private final boolean readsCallees;
  private final List<WaitingLiteral> left = new ArrayList<>();
  private final Map<String, List<WaitingLiteral>> mentions = new HashMap<>();
  private final Set<String> bound;
  private final List<OrderedLiteral> ordered = new ArrayList<>();

  private final Set<WaitingLiteral> failed = new HashSet<>();

  /** The written place of the first comparison that is still to be applied. */
  private int firstGuard;

  private BodyOrder(Scope scope, Remainder body, Set<String> bound, boolean readsCallees) {
    this.scope = scope;
    this.readsCallees = readsCallees;
    this.bound = new HashSet<>(bound);
    for (Literal literal : body.literals()) {
      var waiting = new WaitingLiteral(scope, literal, left.size(), bound);
      left.add(waiting);
      for (String name : waiting.free) {
        mentions.computeIfAbsent(name, _ -> new ArrayList<>()).add(waiting);
      }
    }
    body.failed().forEach(place -> failed.add(left.get(place)));
    while (!left.isEmpty()) {
      Fuel.spend(8L + left.size() / 2, 0); // Each choice glances at every literal.
      place(next());
    }
  }

  /**
   * The order without its tries, for {@link Generalization}. It can't ask that in turn, and so
   * takes it that every callee would free a scan's values.
   */
  static List<Literal> usual(Scope scope, List<Literal> body, Set<String> bound) {
    return new BodyOrder(scope, new Remainder(body), bound, /* readsCallees= */ false)
        .ordered.stream()
            .filter(each -> each.ifItFails() == null)
            .map(OrderedLiteral::literal)
            .toList();
  }

  static List<OrderedLiteral> of(Scope scope, Remainder body, Set<String> bound) {
    return new BodyOrder(scope, body, bound, /* readsCallees= */ true).ordered;
  }

  private void place(WaitingLiteral next) {
    // With nothing else to do first, a try could spare no error.
    if (isHeld(next) && !failed.contains(next) && where(left, WaitingLiteral::isSafe).size() > 1) {
      ordered.add(tryOf(next));
    }
    left.remove(next);
    ordered.add(new OrderedLiteral(next.literal, next.variables, null));
    for (String name : List.copyOf(next.free)) {
      bound.add(name);
      mentions.getOrDefault(name, List.of()).forEach(each -> each.bind(name));
    }
  }

  private OrderedLiteral tryOf(WaitingLiteral tried) {
    Set<String> inputs = new LinkedHashSet<>();
    List<Integer> failing = new ArrayList<>();
    for (int i = 0; i < left.size(); i++) {
      WaitingLiteral each = left.get(i);
      Fuel.spend(1L + each.variables.size() / 4, REFERENCE_BYTES);
      if (each.free.size() < each.variables.size()) {
        each.variables.stream().filter(bound::contains).forEach(inputs::add);
      }
      if (each.equals(tried) || failed.contains(each)) {
        failing.add(i);
      }
    }
    List<Literal> literals = left.stream().map(each -> each.literal).toList();
    return new OrderedLiteral(tried.literal, List.copyOf(inputs), new Remainder(literals, failing));
  }

  private WaitingLiteral next() {
    firstGuard =
        first(left, WaitingLiteral::isComparison).map(each -> each.place).orElse(Integer.MAX_VALUE);
    List<WaitingLiteral> safe = where(left, WaitingLiteral::isSafe);
    check(!safe.isEmpty(), "an unsafe rule passed the checker");
    List<WaitingLiteral> fitting = where(safe, each -> each.fitsMode(bound));
    // Only a query's text can fit no mode, and then the call is refused when it is made.
    List<WaitingLiteral> allowed = fitting.isEmpty() ? safe : fitting;
    Set<WaitingLiteral> starved = starved();
    List<WaitingLiteral> free =
        where(allowed, each -> !isHeld(each) && (each.isStored || !starved.contains(each)));
    List<WaitingLiteral> heldBinders =
        where(allowed, each -> isHeld(each) && !each.free.isEmpty() && !failed.contains(each));
    return first(free, each -> each.isComparison() && !each.hasArithmetic)
        .or(() -> first(free, each -> each.isIndexedLookup(bound)))
        .or(() -> first(free, BodyOrder::isLocalFilter))
        .or(() -> first(free, WaitingLiteral::isComparison))
        .or(() -> free.stream().findFirst().map(written -> before(written, free, heldBinders)))
        .or(() -> allowed.size() == 1 ? Optional.empty() : neededByGuard(heldBinders))
        .or(() -> first(allowed, each -> !isHeld(each)))
        .orElse(allowed.getFirst());
  }

  /**
   * The literals that lack a value because arithmetic has failed. A call among them may fit no mode
   * without it, so it waits until nothing else can serve a guard.
   */
  private Set<WaitingLiteral> starved() {
    if (failed.isEmpty()) {
      return Set.of();
    }
    Set<WaitingLiteral> found = new HashSet<>();
    Set<String> lacking = new HashSet<>();
    Deque<WaitingLiteral> unvisited = new ArrayDeque<>(failed);
    while (unvisited.poll() instanceof WaitingLiteral next) {
      for (String name : next.free) {
        if (next.canBind(name) && lacking.add(name)) {
          List<WaitingLiteral> users = mentions.getOrDefault(name, List.of());
          Fuel.spend(1L + users.size() / 4, 0);
          users.stream().filter(found::add).forEach(unvisited::add);
        }
      }
    }
    found.removeIf(each -> !(each.literal instanceof Literal.Atom));
    return found;
  }

  private boolean isHeld(WaitingLiteral each) {
    return each.hasArithmetic && each.place > firstGuard;
  }

  private static boolean isLocalFilter(WaitingLiteral each) {
    return (each.literal instanceof Literal.Atom || each.literal instanceof Literal.Negation)
        && each.isSelfContained
        && each.free.isEmpty();
  }

  /** What should go before the first literal in written order, or else that literal. */
  private WaitingLiteral before(
      WaitingLiteral written, List<WaitingLiteral> free, List<WaitingLiteral> heldBinders) {
    if (!written.staysAtPeer
        && namerOfEarlierPeer(written, free).or(() -> testOfPeer(written, free)).orElse(null)
            instanceof WaitingLiteral local) {
      return local;
    }
    if (!(written.literal instanceof Literal.Atom atom)) {
      return written;
    }
    List<WaitingLiteral> early = where(heldBinders, each -> each.place < written.place);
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

  /** Calls keep their written order if this peer can itself name the peer of an earlier one. */
  private Optional<WaitingLiteral> namerOfEarlierPeer(
      WaitingLiteral call, List<WaitingLiteral> free) {
    List<String> unnamed =
        left.stream()
            .takeWhile(each -> each.place < call.place)
            .flatMap(each -> each.peers.stream().filter(each.free::contains))
            .filter(name -> !call.free.contains(name))
            .toList();
    return first(free, feedersOf(unnamed, each -> each.staysAtPeer)::contains);
  }

  /**
   * Stored facts that may rule out a call's peer go before it, even if they are scanned, unless a
   * literal written before them would spare the scan.
   */
  private Optional<WaitingLiteral> testOfPeer(WaitingLiteral call, List<WaitingLiteral> free) {
    return first(
        free,
        other ->
            !Collections.disjoint(other.variables, call.peers)
                && other.literal instanceof Literal.Atom scan
                && scope.stored(scan) instanceof Declaration declaration
                && !IndexChoice.exists(declaration, scan, name -> isBoundBefore(name, other)));
  }

  private boolean isBoundBefore(String variable, WaitingLiteral literal) {
    List<WaitingLiteral> users = mentions.getOrDefault(variable, List.of());
    Fuel.spend(1L + users.size() / 4, 0);
    return users.stream().anyMatch(each -> each.place < literal.place && each.canBind(variable));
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

  /**
   * A local call that has something to go on, and would turn a scan into a lookup. One that leaves
   * the peer must lose nothing by going first, since the scan's values may rule out some peers.
   */
  private Optional<WaitingLiteral> callBefore(
      Literal.Atom scan, Declaration declaration, List<WaitingLiteral> free) {
    return first(
        free,
        other ->
            other.literal instanceof Literal.Atom call
                && Scope.isLocal(call)
                && !other.isStored
                && IndexChoice.exists(declaration, scan, other.free::contains)
                && hasBoundArgument(call)
                && (other.staysAtPeer || !readsCallees || freesValuesOf(scan, call)));
  }

  private boolean freesValuesOf(Literal.Atom scan, Literal.Atom call) {
    Set<String> after = new HashSet<>(bound);
    Variables.in(scan).forEach(after::add);
    Fuel.spend(after.size(), 0);
    return Generalization.freesAllGained(scope, call, bound, after);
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
    return feedersOf(fed.stream().flatMap(each -> each.free.stream()).toList(), counts);
  }

  private Set<WaitingLiteral> feedersOf(List<String> variables, Predicate<WaitingLiteral> counts) {
    Set<WaitingLiteral> found = new HashSet<>();
    Set<String> wanted = new HashSet<>();
    Deque<String> unvisited = new ArrayDeque<>(variables);
    while (unvisited.poll() instanceof String name) {
      Fuel.spend(1, 0);
      if (wanted.add(name)) {
        List<WaitingLiteral> others = mentions.getOrDefault(name, List.of());
        Fuel.spend(others.size() / 4, 0);
        for (WaitingLiteral other : others) {
          if (counts.test(other) && other.canBind(name) && found.add(other) && !other.isStored) {
            unvisited.addAll(other.free);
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
