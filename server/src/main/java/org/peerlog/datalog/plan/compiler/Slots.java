package org.peerlog.datalog.plan.compiler;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.plan.Match;
import org.peerlog.datalog.plan.Operand;
import org.peerlog.datalog.plan.Operands;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.value.Value;

/**
 * Where one rule's variables are, as far as it has been compiled. Slots are given out in the order
 * of binding, so rules that begin alike compile to equal steps whatever their variables are called.
 */
final class Slots {
  /** An operator is built, and then hashed and searched for slots several times. */
  private static final long OPERATOR_STEPS = 6;

  private static final long OPERATOR_BYTES = 64;

  private final Map<String, Operand> variables = new HashMap<>();
  private final BitSet fixed = new BitSet();
  private int count;

  Slots() {
    while (count < Plan.BINDING_SLOT) {
      allocate(true); // The peer's name, the date and the subject are as good as constants.
    }
  }

  int count() {
    return count;
  }

  Set<String> bound() {
    return variables.keySet();
  }

  boolean isBound(Expression expression) {
    return Variables.areBound(expression, bound());
  }

  /** Whether the operand comes from a constant: see {@link Adornment#FIXED}. */
  boolean isFixed(Operand operand) {
    return operand.slots().allMatch(fixed::get);
  }

  Operand.Slot allocate(boolean isFixed) {
    fixed.set(count, isFixed);
    return new Operand.Slot(count++);
  }

  void bind(Term.Variable variable, Operand operand) {
    variables.put(variable.name(), operand);
  }

  Operand operand(Expression expression) {
    if (!(expression instanceof Term)) {
      Fuel.spend(OPERATOR_STEPS, OPERATOR_BYTES);
    }
    return switch (expression) {
      case Term.Variable variable ->
          requireNonNull(variables.get(variable.name()), variable.name());
      case Term.Constant(var value) -> new Operand.Constant(value);
      case Term.Self _ -> Operand.Slot.SELF;
      case Term.Subject _ -> Operand.Slot.SUBJECT;
      case Term.Today _ -> Operand.Slot.TODAY;
      case Expression.Call call ->
          new Operand.Call(call.function(), call.arguments().stream().map(this::operand).toList());
      case Expression.Arithmetic(var operator, var left, var right) ->
          new Operand.Arithmetic(operator, operand(left), operand(right));
      case Expression.Minus(var operand) ->
          new Operand.Arithmetic(
              Expression.Operator.SUBTRACT, new Operand.Constant(Value.of(0)), operand(operand));
    };
  }

  /** Matches rows against these terms, and binds the variables that are new. */
  Match match(List<? extends Term> terms) {
    int firstNew = count;
    List<Operand> columns = new ArrayList<>();
    for (Term term : terms) {
      if (term instanceof Term.Variable variable && !isBound(variable)) {
        bind(variable, allocate(false));
      }
      columns.add(operand(term));
    }
    return StepInterner.of(new Match(new Operands(columns), firstNew));
  }

  Operand peerOf(Literal.Atom atom) {
    return atom.peer() == null ? Operand.Slot.SELF : operand(atom.peer());
  }
}
