package org.peerlog.datalog.language.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Aggregate;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Literal.Comparison;
import org.peerlog.datalog.language.ast.Literal.Negation;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.ast.Term.Variable;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.memory.Fuel;

/**
 * Checks that some order of a body binds each variable before it is needed, and gives each local
 * atom the columns that one of its {@link Modes} requires. Binding one variable never hinders
 * another, so no order has to be searched for: this is unit propagation, in linear time.
 */
public final class Safety {
  /** A way to bind some terms, once nothing that it needs is unbound. */
  private static final class Binder {
    final List<? extends Term> gives;
    int unbound;

    Binder(List<? extends Term> gives, int unbound) {
      this.gives = gives;
      this.unbound = unbound;
    }
  }

  private final Set<String> bound = new HashSet<>();
  private final Map<String, List<Binder>> waiting = new HashMap<>();
  private final Queue<Binder> ready = new ArrayDeque<>();

  private final Function<Atom, Modes> localModes;

  private Safety(List<? extends Term> given, List<Literal> body, Function<Atom, Modes> localModes) {
    this.localModes = localModes;
    offer(List.of(), given);
    body.forEach(this::offer);
    propagate();
  }

  /**
   * A rule must be safe under each mode of its head, with that mode's columns given.
   *
   * @param localModes the modes of the relation that a local atom names
   */
  public static void check(Rule rule, Modes ofHead, Function<Atom, Modes> localModes) {
    List<Term> head = rule.head().arguments();
    for (long mode : ofHead.alternatives()) {
      check(required(mode, head), head, rule.body(), localModes);
    }
  }

  public static void checkGoal(List<Literal> body, Function<Atom, Modes> localModes) {
    check(List.of(), List.of(), body, localModes);
  }

  private static void check(
      List<Variable> given, List<Term> head, List<Literal> body, Function<Atom, Modes> localModes) {
    var safety = new Safety(given, body, localModes);
    safety.requireAll(body);
    for (Term term : head) {
      safety.require(
          term,
          "in the head",
          body.isEmpty()
              ? "a fact holds only constants, so put text that starts with a capital in quotes"
              : "use it in a positive atom of the body, or remove it from the head");
    }
  }

  private void offer(Literal literal) {
    switch (literal) {
      case Atom atom when atom.peer() == null -> {
        for (long mode : localModes.apply(atom).alternatives()) {
          offer(required(mode, atom.arguments()), atom.arguments());
        }
      }
      case Atom atom ->
          offer(atom.peer() instanceof Variable peer ? List.of(peer) : List.of(), atom.arguments());
      case Comparison(var operator, var left, var right, var _) -> {
        if (operator == Comparison.Operator.EQUAL) {
          offerEquation(left, right);
          offerEquation(right, left);
        }
      }
      case Aggregate aggregate -> offer(aggregate.groups(), List.of(aggregate.result()));
      case Negation _ -> {}
    }
  }

  private void offerEquation(Expression target, Expression source) {
    if (target instanceof Variable variable) {
      offer(source.variables().toList(), List.of(variable));
    }
  }

  private void offer(List<Variable> needs, List<? extends Term> gives) {
    Fuel.spend(1L + needs.size() + gives.size(), 0);
    var binder = new Binder(gives, needs.size());
    needs.forEach(need -> waiting.computeIfAbsent(need.name(), _ -> new ArrayList<>()).add(binder));
    if (needs.isEmpty()) {
      ready.add(binder);
    }
  }

  private void propagate() {
    while (!ready.isEmpty()) {
      for (Term term : ready.remove().gives) {
        if (term instanceof Variable variable && bound.add(variable.name())) {
          for (Binder binder : waiting.getOrDefault(variable.name(), List.of())) {
            if (--binder.unbound == 0) {
              ready.add(binder);
            }
          }
        }
      }
    }
  }

  /** A call that fits no mode binds nothing, so it is blamed before whatever needs its values. */
  private void requireAll(List<Literal> body) {
    for (Literal literal : body) {
      if (literal instanceof Atom atom && atom.peer() == null) {
        requireInputs(atom);
      }
    }
    body.forEach(this::require);
  }

  private void require(Literal literal) {
    switch (literal) {
      case Atom atom -> requireInputs(atom);
      case Negation(var atom) -> {
        requireInputs(atom);
        for (Term term : atom.arguments()) {
          if (term instanceof Variable variable && !variable.isAnonymous()) {
            require(term, "under `not`", "use it in a positive atom, or write `_` for any value");
          }
        }
      }
      case Comparison(var test, var text, var piece, var _) when test.isTest() -> {
        String fix = "`%s` only tests values, so use it in a positive atom too".formatted(test);
        require(text, "in a test", fix);
        require(piece, "in a test", fix);
      }
      case Comparison comparison -> {
        // In `X = Y + 1`, X is unbound only because Y is: blame the arithmetic first.
        boolean leftFirst = !(comparison.left() instanceof Variable);
        String fix = "use it in a positive atom, or put it alone on one side of an `=`";
        require(leftFirst ? comparison.left() : comparison.right(), "in a comparison", fix);
        require(leftFirst ? comparison.right() : comparison.left(), "in a comparison", fix);
      }
      case Aggregate aggregate -> {
        for (Variable group : aggregate.groups()) {
          require(
              group,
              "to group an aggregate",
              "bind it outside the braces, or rename it inside them");
        }
        var inside = new Safety(aggregate.groups(), aggregate.body(), localModes);
        inside.requireAll(aggregate.body());
        for (Term term : aggregate.terms()) {
          inside.require(term, "before the `:`", "use it in a positive atom inside the braces");
        }
      }
    }
  }

  /** The variables that stand in the columns which the mode requires. */
  private static List<Variable> required(long mode, List<Term> arguments) {
    return Modes.required(mode).mapToObj(arguments::get).flatMap(Term::variables).toList();
  }

  /** Requires what must be known before the atom is called: its peer, or a mode's columns. */
  private void requireInputs(Atom atom) {
    List<Term> arguments = atom.arguments();
    IntPredicate isGiven =
        column ->
            !(arguments.get(column) instanceof Variable variable)
                || bound.contains(variable.name());
    Modes modes = atom.peer() == null ? localModes.apply(atom) : Modes.ANY;
    if (!modes.accept(isGiven)) {
      throw new InvalidException(
          "fits_no_mode",
          atom.span(),
          "this call is %s, but it must be %s"
              .formatted(
                  Modes.pattern(atom.relation(), arguments.size(), isGiven),
                  modes.describe(atom.relation(), arguments.size())),
          "give each `+` column a constant, or a variable that another atom binds");
    }
    if (atom.peer() instanceof Variable peer) {
      require(peer, "as a peer name", "bind it in another atom, or name the peer");
    }
  }

  private void require(Expression expression, String where, String fix) {
    for (Variable variable : expression.variables().toList()) {
      if (!bound.contains(variable.name())) {
        throw new InvalidException(
            "unsafe",
            variable.span(),
            "`%s` is needed %s, but nothing gives it a value".formatted(variable.written(), where),
            fix);
      }
    }
  }
}
