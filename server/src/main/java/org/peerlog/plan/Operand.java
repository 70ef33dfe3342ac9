package org.peerlog.plan;

import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.language.ast.Expression;
import org.peerlog.value.Value;

/** Where a step gets a value. A frame holds one rule's variables, each in its slot. */
public sealed interface Operand {
  Value in(Value[] frame);

  record Slot(int index) implements Operand {
    /** Slot 0 of every frame is the name of the rule's own peer. */
    public static final Slot SELF = new Slot(0);

    /** Slot 1 is the date of the query. It is no constant, so that queries can share plans. */
    public static final Slot TODAY = new Slot(1);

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
      return Functions.calculate(operator, left.in(frame), right.in(frame));
    }
  }

  /** A built-in function of one or two arguments. */
  record Call(Expression.Function function, List<Operand> arguments) implements Operand {
    @Override
    public Value in(Value[] frame) {
      Value first = arguments.getFirst().in(frame);
      return Functions.apply(
          function, first, arguments.size() == 1 ? first : arguments.getLast().in(frame));
    }
  }

  default IntStream slots() {
    return switch (this) {
      case Slot(int index) -> IntStream.of(index);
      case Call call -> call.arguments().stream().flatMapToInt(Operand::slots);
      case Constant _ -> IntStream.empty();
      case Arithmetic(var _, var left, var right) -> IntStream.concat(left.slots(), right.slots());
    };
  }
}
