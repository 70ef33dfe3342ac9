package org.peerlog.datalog.language.ast;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.error.Span;

/** One item of a rule's body. */
public sealed interface Literal {
  /** Itself, or those under its {@code not} or within its braces. */
  default Stream<Atom> atoms() {
    return switch (this) {
      case Atom atom -> Stream.of(atom);
      case Negation(Atom atom) -> Stream.of(atom);
      case Comparison _ -> Stream.empty();
      case Aggregate aggregate -> aggregate.body().stream().flatMap(Literal::atoms);
    };
  }

  /**
   * @param peer what follows the {@code @}, or null for the rule's own peer, {@code @self} included
   */
  record Atom(String relation, @Nullable Term peer, List<Term> arguments, Span span)
      implements Literal {}

  record Negation(Atom atom) implements Literal {}

  /** A built-in test, such as {@code contains(Text, Piece)}, is a comparison too. */
  record Comparison(Operator operator, Expression left, Expression right, Span span)
      implements Literal {
    public enum Operator {
      EQUAL("="),
      NOT_EQUAL("!="),
      LESS("<"),
      AT_MOST("<="),
      GREATER(">"),
      AT_LEAST(">="),
      STARTS_WITH("starts_with"),
      NOT_STARTS_WITH("starts_with"),
      CONTAINS("contains"),
      NOT_CONTAINS("contains");

      private final String written;

      Operator(String written) {
        this.written = written;
      }

      /** The built-in test of that name, if there is one. */
      public static @Nullable Operator ofTest(String name, boolean negated) {
        return switch (name) {
          case "starts_with" -> negated ? NOT_STARTS_WITH : STARTS_WITH;
          case "contains" -> negated ? NOT_CONTAINS : CONTAINS;
          default -> null;
        };
      }

      public boolean isTest() {
        return ofTest(written, false) != null;
      }

      /** As it stands in a rule. */
      @Override
      public String toString() {
        return written;
      }
    }
  }

  /**
   * @param groups the variables that also occur outside the braces, and are bound there
   */
  record Aggregate(
      Term result,
      Fold fold,
      List<Term> terms,
      List<Literal> body,
      List<Term.Variable> groups,
      Span span)
      implements Literal {
    public enum Fold {
      COUNT,
      SUM,
      MIN,
      MAX,
      /**
       * All columns of each tuple, as a {@link org.peerlog.datalog.value.Pack}. Only in derived
       * relations.
       */
      PACK
    }
  }
}
