package org.peerlog.datalog.plan.compiler;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.LocalGoal;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.value.Value;

/** The relations that some rules can see without leaving their peer. */
final class Scope {
  /** How deeply self-contained relations may nest, since they are evaluated on the stack. */
  private static final int MAX_HEIGHT = 6;

  /** Short rules take little stack, and so may nest more deeply, up to so many literals in all. */
  private static final int MAX_HEIGHT_IF_SHORT = 16;

  private static final int SHORT_LITERALS = 128;

  private static final long RELATION_BYTES = 160;
  private static final long RULE_BYTES = 48;

  private final Map<String, Relation> own = new LinkedHashMap<>();
  private final Map<String, Plan.Source> sources = new HashMap<>();
  private final Set<String> selfContained = new HashSet<>();

  /** The relations that call another peer, themselves or by way of others. */
  private final Set<String> leaving = new HashSet<>();

  private final Map<String, Set<Value>> lists = new HashMap<>();
  private final @Nullable Scope outer;
  private final Predicate<String> mayReadOuter;
  private final Function<Literal.Atom, Modes> modes;
  private final boolean asWritten;
  private final boolean isQueryText;
  private final Function<Goal, @Nullable Plan> planner;

  /**
   * A query's rules have the peer's as their {@code outer} scope.
   *
   * @param modes what a local atom has to fit
   * @param asWritten see {@link Planner#asWritten}
   */
  Scope(
      Collection<Relation> relations,
      @Nullable Scope outer,
      Predicate<String> mayReadOuter,
      Function<Literal.Atom, Modes> modes,
      boolean asWritten,
      Function<Goal, @Nullable Plan> planner) {
    this(relations, outer, mayReadOuter, modes, asWritten, planner, 0, outer != null);
  }

  /** Derived relations see all of the peer's, and count as the peer's own. */
  Scope(ProgramExtension.Group derived, Scope written, Function<Goal, @Nullable Plan> planner) {
    this(
        derived.relations().values(),
        written,
        _ -> true,
        written.modes,
        written.asWritten,
        planner,
        derived.firstNumber(),
        /* isQueryText= */ false);
  }

  private Scope(
      Collection<Relation> relations,
      @Nullable Scope outer,
      Predicate<String> mayReadOuter,
      Function<Literal.Atom, Modes> modes,
      boolean asWritten,
      Function<Goal, @Nullable Plan> planner,
      int firstNumber,
      boolean isQueryText) {
    this.isQueryText = isQueryText;
    this.planner = planner;
    this.outer = outer;
    this.modes = modes;
    this.asWritten = asWritten;
    this.mayReadOuter = mayReadOuter;
    for (Relation relation : relations) {
      Fuel.spend(relation.rules().size(), RELATION_BYTES + RULE_BYTES * relation.rules().size());
      own.put(relation.name(), relation);
      sources.put(relation.name(), new Plan.Source(firstNumber + own.size(), isQueryText));
      if (listedBy(relation) instanceof Set<Value> constants) {
        lists.put(relation.name(), constants);
      }
    }
    findSelfContained(relations);
    findLeaving(relations);
  }

  private void findSelfContained(Collection<Relation> relations) {
    Map<String, Integer> nestedLiterals = new HashMap<>();
    for (int height = 0; height < MAX_HEIGHT_IF_SHORT; height++) {
      List<String> found = new ArrayList<>();
      for (Relation relation : relations) {
        if (!nestedLiterals.containsKey(relation.name())
            && relation.rules().stream().allMatch(rule -> isSelfContained(rule.body()))) {
          int literals = nestedLiterals(relation, nestedLiterals);
          nestedLiterals.put(relation.name(), literals);
          if (height < MAX_HEIGHT || literals <= SHORT_LITERALS) {
            found.add(relation.name());
          }
        }
      }
      if (!selfContained.addAll(found)) {
        return;
      }
    }
  }

  /** At most how many literals of this scope are on the stack while the relation is evaluated. */
  private static int nestedLiterals(Relation relation, Map<String, Integer> ofCallees) {
    int most = 0;
    for (Rule rule : relation.rules()) {
      most = Math.max(most, nestedLiterals(rule.body(), ofCallees));
    }
    return most;
  }

  private static int nestedLiterals(List<Literal> body, Map<String, Integer> ofCallees) {
    int below = 0;
    for (Literal literal : body) {
      int its =
          switch (literal) {
            case Literal.Atom atom -> ofCallees.getOrDefault(atom.relation(), 0);
            case Literal.Negation(var atom) -> ofCallees.getOrDefault(atom.relation(), 0);
            case Literal.Aggregate aggregate -> nestedLiterals(aggregate.body(), ofCallees);
            case Literal.Comparison _ -> 0;
          };
      below = Math.max(below, its);
    }
    return body.size() + below;
  }

  private void findLeaving(Collection<Relation> relations) {
    Map<String, List<String>> users = new HashMap<>();
    var found = new ArrayDeque<String>();
    for (Relation relation : relations) {
      if (isSelfContained(relation)) {
        continue;
      }
      for (Rule rule : relation.rules()) {
        for (Literal.Atom atom : rule.body().stream().flatMap(Scope::atomsIn).toList()) {
          Fuel.spend(1, 0);
          if (equals(homeOf(atom))) {
            users.computeIfAbsent(atom.relation(), _ -> new ArrayList<>()).add(relation.name());
          } else if (!staysAtPeer(atom)) {
            found.add(relation.name());
          }
        }
      }
    }
    while (found.poll() instanceof String name) {
      if (leaving.add(name)) {
        found.addAll(users.getOrDefault(name, List.of()));
      }
    }
  }

  static Stream<Literal.Atom> atomsIn(Literal literal) {
    return switch (literal) {
      case Literal.Atom atom -> Stream.of(atom);
      case Literal.Negation(var atom) -> Stream.of(atom);
      case Literal.Comparison _ -> Stream.empty();
      case Literal.Aggregate aggregate -> aggregate.body().stream().flatMap(Scope::atomsIn);
    };
  }

  private static @Nullable Set<Value> listedBy(Relation relation) {
    if (relation.arity() != 1 || relation.declaration() != null) {
      return null;
    }
    Set<Value> constants = new HashSet<>();
    for (Rule rule : relation.rules()) {
      if (!(rule.body().isEmpty()
          && rule.head().arguments().getFirst() instanceof Term.Constant(Value constant))) {
        return null;
      }
      constants.add(constant);
    }
    return constants;
  }

  static boolean isLocal(Literal.Atom atom) {
    return atom.peer() == null || atom.peer() instanceof Term.Self;
  }

  boolean isAsWritten() {
    return asWritten;
  }

  /** Whether the atom fits a mode once these variables are bound, as far as can be known here. */
  boolean fits(Literal.Atom atom, Set<String> bound) {
    if (!isLocal(atom)) {
      return true;
    }
    Modes required = modes.apply(atom);
    for (long mode : required.alternatives()) {
      Fuel.spend(1L + Long.bitCount(mode) / 8, 0);
    }
    return required.accept(column -> Variables.areBound(atom.arguments().get(column), bound));
  }

  @Nullable Relation own(String name) {
    return own.get(name);
  }

  Plan.Source sourceOf(Relation relation) {
    return requireNonNull(sources.get(relation.name()));
  }

  /** The declaration, if the atom can be answered from this peer's stored facts alone. */
  @Nullable Declaration stored(Literal.Atom atom) {
    Scope home = homeOf(atom);
    Relation relation = home == null ? null : home.own(atom.relation());
    return relation != null && relation.rules().isEmpty() ? relation.declaration() : null;
  }

  /**
   * Its constants, if the atom's relation is one column of facts that are written as rules. A query
   * must call for the peer's, so that the disclosure log hears of it.
   */
  @Nullable Set<Value> list(Literal.Atom atom) {
    return homeOf(atom) instanceof Scope home && (equals(home) || !isQueryText)
        ? home.lists.get(atom.relation())
        : null;
  }

  /** The atom's goal, if that is self-contained. */
  @Nullable LocalGoal localGoal(Literal.Atom atom, Goal goal) {
    return isSelfContained(atom) ? new LocalGoal(goal, requireNonNull(homeOf(atom)).planner) : null;
  }

  boolean isSelfContained(Relation relation) {
    return selfContained.contains(relation.name());
  }

  boolean isSelfContained(List<Literal> body) {
    Fuel.spend(body.size(), 0);
    return body.stream().allMatch(this::isSelfContained);
  }

  boolean isSelfContained(Literal literal) {
    return switch (literal) {
      case Literal.Atom atom ->
          homeOf(atom) instanceof Scope home && home.selfContained.contains(atom.relation());
      case Literal.Negation(var atom) -> isSelfContained(atom);
      case Literal.Comparison _ -> true;
      case Literal.Aggregate aggregate -> isSelfContained(aggregate.body());
    };
  }

  /** Whether it needs no other peer. Unlike a self-contained literal, it may be recursive. */
  boolean staysAtPeer(Literal literal) {
    return atomsIn(literal)
        .allMatch(
            atom -> homeOf(atom) instanceof Scope home && !home.leaving.contains(atom.relation()));
  }

  boolean staysAtPeer(List<Literal> body) {
    Fuel.spend(body.size(), 0);
    return body.stream().allMatch(this::staysAtPeer);
  }

  /**
   * Null leaves the atom to be a call, which finds out at run time what is wrong with it, if
   * anything.
   */
  @Nullable Scope homeOf(Literal.Atom atom) {
    if (!isLocal(atom)) {
      return null;
    }
    Relation relation = own.get(atom.relation());
    if (relation != null) {
      return relation.arity() == atom.arguments().size() ? this : null;
    }
    return outer != null && mayReadOuter.test(atom.relation()) ? outer.homeOf(atom) : null;
  }
}
