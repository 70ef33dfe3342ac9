package org.peerlog.datalog.plan;

import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.value.KeyedHash;
import org.peerlog.datalog.value.Value;

/** Where a step gets a value. A frame holds one rule's variables, each in its slot. */
public sealed interface Operand {
  Value in(Value[] frame);

  record Slot(int index) implements Operand {
    /** Slot 0 of every frame is the name of the rule's own peer. */
    public static final Slot SELF = new Slot(0);

    /** Slot 1 is the date of the query. It is no constant, so that queries can share plans. */
    public static final Slot TODAY = new Slot(1);

    /** Slot 2 is the query's subject, for the same reason. Only a query's own text reads it. */
    public static final Slot SUBJECT = new Slot(2);

    @Override
    public Value in(Value[] frame) {
      return frame[index];
    }

    @Override
    public int hashCode() {
      return (int) KeyedHash.of(index);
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

    @Override
    public int hashCode() {
      return KeyedHash.ofParts(List.of(operator, left, right));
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

    @Override
    public int hashCode() {
      return KeyedHash.ofParts(List.of(function, KeyedHash.ofParts(arguments)));
    }
  }

  /** One if the operand has a value, and zero if computing it is an error. */
  record IsComputable(Operand operand) implements Operand {
    @Override
    public Value in(Value[] frame) {
      try {
        operand.in(frame);
        return Value.of(1);
      } catch (EvaluationException _) {
        return Value.of(0);
      }
    }
  }

  default IntStream slots() {
    if (this instanceof Slot(int index)) {
      return IntStream.of(index);
    }
    // Streams that are joined as deeply as an operand nests take quadratic time.
    IntStream.Builder found = IntStream.builder();
    collect(this, found);
    return found.build();
  }

  private static void collect(Operand operand, IntConsumer found) {
    switch (operand) {
      case Slot(int index) -> found.accept(index);
      case Constant _ -> {}
      case Call call -> call.arguments().forEach(argument -> collect(argument, found));
      case IsComputable(var tried) -> collect(tried, found);
      case Arithmetic(var _, var left, var right) -> {
        collect(left, found);
        collect(right, found);
      }
    }
  }
}
