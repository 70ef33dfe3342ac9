package org.peerlog.datalog.language.ast;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Kind;

/** One side of a comparison. */
public sealed interface Expression
    permits Term, Expression.Arithmetic, Expression.Minus, Expression.Call {
  enum Operator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE
  }

  /**
   * A built-in function. Its arguments and its result are all of one kind, except that {@code text}
   * takes any value.
   */
  enum Function {
    RATIO(Kind.NUMBER, 2),
    LOWER(Kind.TEXT, 1),
    UPPER(Kind.TEXT, 1),
    TRIM(Kind.TEXT, 1),
    CONCAT(Kind.TEXT, 2),
    TEXT(Kind.TEXT, 1),

    // Only derived relations have these. The grammar has no word for them.
    FOLD(Kind.TEXT, 1),
    BEFORE(Kind.TEXT, 2),
    AFTER(Kind.TEXT, 2);

    private final Kind kind;
    private final int arity;

    Function(Kind kind, int arity) {
      this.kind = kind;
      this.arity = arity;
    }

    public Kind kind() {
      return kind;
    }

    public int arity() {
      return arity;
    }

    /** The name in a rule. */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  record Call(Function function, List<Expression> arguments, Span span) implements Expression {}

  record Arithmetic(Operator operator, Expression left, Expression right) implements Expression {}

  record Minus(Expression operand) implements Expression {}

  /** Every occurrence of a variable, from left to right. */
  default Stream<Term.Variable> variables() {
    if (this instanceof Term) {
      return this instanceof Term.Variable variable ? Stream.of(variable) : Stream.empty();
    }
    // Streams that are joined as deeply as an expression nests take quadratic time.
    List<Term.Variable> found = new ArrayList<>();
    Fuel.spend(collect(this, found) / 2, 0);
    return found.stream();
  }

  /** Returns how many operators and terms it has visited. */
  private static int collect(Expression expression, List<Term.Variable> found) {
    int visited = 1;
    switch (expression) {
      case Term.Variable variable -> found.add(variable);
      case Term.Constant _, Term.Self _, Term.Subject _, Term.Today _ -> {}
      case Arithmetic sum -> visited += collect(sum.left(), found) + collect(sum.right(), found);
      case Minus minus -> visited += collect(minus.operand(), found);
      case Call call -> {
        for (Expression argument : call.arguments()) {
          visited += collect(argument, found);
        }
      }
    }
    return visited;
  }
}
