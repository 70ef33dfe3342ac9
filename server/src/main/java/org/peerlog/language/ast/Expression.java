package org.peerlog.language.ast;

import java.util.stream.Stream;

/** One side of a comparison. */
public sealed interface Expression permits Term, Expression.Arithmetic, Expression.Minus {
  enum Operator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE
  }

  record Arithmetic(Operator operator, Expression left, Expression right) implements Expression {}

  record Minus(Expression operand) implements Expression {}

  /** Every occurrence of a variable, from left to right. */
  default Stream<Term.Variable> variables() {
    return switch (this) {
      case Term.Variable variable -> Stream.of(variable);
      case Term.Constant _, Term.Self _ -> Stream.empty();
      case Arithmetic(var _, var left, var right) ->
          Stream.concat(left.variables(), right.variables());
      case Minus(var operand) -> operand.variables();
    };
  }
}
