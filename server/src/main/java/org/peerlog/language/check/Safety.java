package org.peerlog.language.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.peerlog.language.ast.Expression;
import org.peerlog.language.ast.Literal;
import org.peerlog.language.ast.Literal.Aggregate;
import org.peerlog.language.ast.Literal.Atom;
import org.peerlog.language.ast.Literal.Comparison;
import org.peerlog.language.ast.Literal.Negation;
import org.peerlog.language.ast.Term;
import org.peerlog.language.ast.Term.Variable;
import org.peerlog.language.error.InvalidException;

/**
 * Checks that some order of a body binds each variable before it is needed. Binding one never
 * hinders another, so no order has to be searched for: this is unit propagation, in linear time.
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

  private Safety(List<Variable> given, List<Literal> body) {
    offer(List.of(), given);
    body.forEach(this::offer);
    propagate();
  }

  public static void check(List<Term> head, List<Literal> body) {
    var safety = new Safety(List.of(), body);
    body.forEach(safety::require);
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

  private void require(Literal literal) {
    switch (literal) {
      case Atom atom -> requirePeer(atom);
      case Negation(var atom) -> {
        requirePeer(atom);
        for (Term term : atom.arguments()) {
          if (term instanceof Variable variable && !variable.isAnonymous()) {
            require(term, "under `not`", "use it in a positive atom, or write `_` for any value");
          }
        }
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
        var inside = new Safety(aggregate.groups(), aggregate.body());
        aggregate.body().forEach(inside::require);
        for (Term term : aggregate.terms()) {
          inside.require(term, "before the `:`", "use it in a positive atom inside the braces");
        }
      }
    }
  }

  private void requirePeer(Atom atom) {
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
