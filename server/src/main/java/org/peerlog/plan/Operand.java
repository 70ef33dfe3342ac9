package org.peerlog.plan;

import java.util.stream.IntStream;
import org.peerlog.language.ast.Expression;
import org.peerlog.value.Int;
import org.peerlog.value.Value;

/** Where a step gets a value. A frame holds one rule's variables, each in its slot. */
public sealed interface Operand {
  Value in(Value[] frame);

  record Slot(int index) implements Operand {
    /** Slot 0 of every frame is the name of the rule's own peer. */
    public static final Slot SELF = new Slot(0);

    @Override
    public Value in(Value[] frame) {
      return frame[index];
    }
  }

  record Constant(Value value) implements Operand {
    @Override
    public Value in(Value[] frame) {
      return value;
    }
  }

  record Arithmetic(Expression.Operator operator, Operand left, Operand right) implements Operand {
    @Override
    public Value in(Value[] frame) {
      if (!(left.in(frame) instanceof Int one && right.in(frame) instanceof Int other)) {
        throw new EvaluationException("arithmetic on text");
      }
      long a = one.value();
      long b = other.value();
      if (b == 0 && operator == Expression.Operator.DIVIDE) {
        throw new EvaluationException("division by zero");
      }
      try {
        return new Int(
            switch (operator) {
              case ADD -> Math.addExact(a, b);
              case SUBTRACT -> Math.subtractExact(a, b);
              case MULTIPLY -> Math.multiplyExact(a, b);
              case DIVIDE -> Math.divideExact(a, b);
            });
      } catch (ArithmeticException _) {
        throw new EvaluationException("a result does not fit in 64 bits");
      }
    }
  }

  default IntStream slots() {
    return switch (this) {
      case Slot(int index) -> IntStream.of(index);
      case Constant _ -> IntStream.empty();
      case Arithmetic(var _, var left, var right) -> IntStream.concat(left.slots(), right.slots());
    };
  }
}
