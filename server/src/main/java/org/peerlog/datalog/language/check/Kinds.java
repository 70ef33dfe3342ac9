package org.peerlog.datalog.language.check;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Aggregate;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Literal.Comparison;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.KindErrors;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Kind;

/**
 * Works out which {@link Kind}s of value each column and variable can hold, from declarations and
 * constants. It refuses an ordering comparison or a function call that would fail on every value.
 *
 * <p>Invariant: a set of kinds includes every kind that can occur. Whatever is unknown, such as
 * another peer's relation or a recursive call, counts as any kind, and is left to be checked while
 * the query runs. So a rule that could ever be evaluated without an error is never refused.
 */
public final class Kinds {
  // A set of kinds is a bit mask.
  private static final int NUMBER = 1;
  private static final int DATE = 2;
  private static final int TEXT = 4;
  private static final int ANY = NUMBER | DATE | TEXT;

  /** Each pass over a body follows a chain of equations at least one step. Stopping is safe. */
  private static final int MAX_PASSES = 8;

  private final Map<String, int[]> columns = new HashMap<>();
  private final @Nullable Kinds outer;
  private final Predicate<String> isVisible;

  /** Knows no relations yet. */
  public Kinds() {
    this(null, _ -> false);
  }

  private Kinds(@Nullable Kinds outer, Predicate<String> isVisible) {
    this.outer = outer;
    this.isVisible = isVisible;
  }

  /** For a query's rules. No error may tell the types of a relation that the asker can't see. */
  public Kinds forQuery(Predicate<String> isVisible) {
    return new Kinds(this, isVisible);
  }

  /** Checks a relation's rules, and learns its columns. Add the relations that it uses first. */
  public void add(Relation relation) {
    var kinds = new int[relation.arity()];
    if (relation.declaration() != null) {
      var declared = relation.declaration().columns();
      Arrays.setAll(kinds, i -> bit(declared.get(i).type().kind()));
    }
    for (Rule rule : relation.rules()) {
      var body = new Body(rule.body(), new HashMap<>());
      body.check();
      Arrays.setAll(kinds, i -> kinds[i] | body.kindsOf(rule.head().arguments().get(i)));
    }
    columns.put(relation.name(), kinds);
  }

  public void checkGoal(List<Literal> body) {
    new Body(body, new HashMap<>()).check();
  }

  private int @Nullable [] columnsOf(String relation) {
    int[] own = columns.get(relation);
    return own == null && outer != null && isVisible.test(relation)
        ? outer.columnsOf(relation)
        : own;
  }

  private static int bit(Kind kind) {
    return switch (kind) {
      case NUMBER -> NUMBER;
      case DATE -> DATE;
      case TEXT -> TEXT;
    };
  }

  private static Kind oneOf(int kinds) {
    return (kinds & NUMBER) != 0 ? Kind.NUMBER : (kinds & DATE) != 0 ? Kind.DATE : Kind.TEXT;
  }

  /** The kinds that the variables of one body can have, where all its literals hold. */
  private final class Body {
    private final List<Literal> literals;
    private final Map<String, Integer> variables;
    private boolean hasNarrowed = true;

    Body(List<Literal> literals, Map<String, Integer> given) {
      this.literals = literals;
      this.variables = given;
      for (int pass = 0; hasNarrowed && pass < MAX_PASSES; pass++) {
        hasNarrowed = false;
        literals.forEach(this::narrow);
      }
    }

    private void narrow(Literal literal) {
      Fuel.spend(4, 0);
      switch (literal) {
        case Atom atom -> {
          int[] kinds = atom.peer() == null ? columnsOf(atom.relation()) : null;
          for (int i = 0; kinds != null && i < kinds.length; i++) {
            narrow(atom.arguments().get(i), kinds[i]);
          }
        }
        case Comparison(var operator, var left, var right, var _) -> {
          if (operator == Comparison.Operator.EQUAL) {
            narrow(left, kindsOf(right));
            narrow(right, kindsOf(left));
          }
        }
        case Aggregate aggregate ->
            narrow(
                aggregate.result(),
                switch (aggregate.fold()) {
                  case COUNT, SUM -> NUMBER;
                  case PACK -> NUMBER | TEXT;
                  case MIN, MAX -> inside(aggregate).kindsOf(aggregate.terms().getFirst());
                });
        case Literal.Negation _ -> {}
      }
    }

    private void narrow(Expression expression, int allowed) {
      if (expression instanceof Term.Variable variable && (kindsOf(variable) & ~allowed) != 0) {
        variables.put(variable.name(), kindsOf(variable) & allowed);
        hasNarrowed = true;
      }
    }

    /** What holds inside the braces says nothing about the variables outside. */
    private Body inside(Aggregate aggregate) {
      Map<String, Integer> groups = new HashMap<>();
      aggregate.groups().forEach(group -> groups.put(group.name(), kindsOf(group)));
      return new Body(aggregate.body(), groups);
    }

    int kindsOf(Expression expression) {
      return switch (expression) {
        case Term.Variable variable -> variables.getOrDefault(variable.name(), ANY);
        case Term.Constant(var value) -> bit(value.kind());
        case Term.Self _ -> TEXT;
        case Term.Subject _ -> TEXT;
        case Term.Today _ -> DATE;
        case Expression.Call call -> bit(call.function().kind());
        case Expression.Minus _ -> NUMBER;
        case Expression.Arithmetic(var operator, var left, var right) ->
            resultOf(operator, kindsOf(left), kindsOf(right));
      };
    }

    private static int resultOf(Expression.Operator operator, int left, int right) {
      boolean movesLeft = (left & DATE) != 0 && (right & NUMBER) != 0;
      boolean movesRight = (left & NUMBER) != 0 && (right & DATE) != 0;
      return switch (operator) {
        case ADD -> (left & right & NUMBER) | (movesLeft || movesRight ? DATE : 0);
        case SUBTRACT -> ((left & right & ~TEXT) != 0 ? NUMBER : 0) | (movesLeft ? DATE : 0);
        case MULTIPLY, DIVIDE -> NUMBER;
      };
    }

    void check() {
      for (Literal literal : literals) {
        if (literal instanceof Comparison comparison) {
          check(comparison);
        } else if (literal instanceof Aggregate aggregate) {
          inside(aggregate).check();
        }
      }
    }

    private void check(Comparison comparison) {
      checkCalls(comparison.left());
      checkCalls(comparison.right());
      int left = kindsOf(comparison.left());
      int right = kindsOf(comparison.right());
      switch (comparison.operator()) {
        case EQUAL, NOT_EQUAL -> {}
        case STARTS_WITH, NOT_STARTS_WITH, CONTAINS, NOT_CONTAINS -> {
          checkArgument(comparison.operator(), Kind.TEXT, left, comparison.span());
          checkArgument(comparison.operator(), Kind.TEXT, right, comparison.span());
        }
        case LESS, AT_MOST, GREATER, AT_LEAST -> {
          if (excludeEachOther(left, right)) {
            throw new InvalidException(
                "wrong_kind",
                comparison.span(),
                KindErrors.cannotOrder(comparison.operator(), oneOf(left), oneOf(right)),
                KindErrors.howToOrder(oneOf(left), oneOf(right)));
          }
        }
      }
    }

    private void checkCalls(Expression expression) {
      switch (expression) {
        case Term _ -> {}
        case Expression.Minus(var operand) -> checkCalls(operand);
        case Expression.Arithmetic(var _, var left, var right) -> {
          checkCalls(left);
          checkCalls(right);
        }
        case Expression.Call(var function, var arguments, var span) -> {
          for (Expression argument : arguments) {
            checkCalls(argument);
            if (function != Expression.Function.TEXT) {
              checkArgument(function, function.kind(), kindsOf(argument), span);
            }
          }
        }
      }
    }

    private static void checkArgument(Object function, Kind wanted, int given, Span span) {
      if (excludeEachOther(bit(wanted), given)) {
        throw new InvalidException(
            "wrong_kind",
            span,
            KindErrors.wrongArgument(function, wanted, oneOf(given)),
            KindErrors.howToGive(wanted));
      }
    }

    /** An empty set means that no value ever gets this far, which is no error in itself. */
    private static boolean excludeEachOther(int some, int others) {
      return some != 0 && others != 0 && (some & others) == 0;
    }
  }
}
