package org.peerlog.simulation.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Aggregate;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Literal.Comparison;
import org.peerlog.datalog.language.ast.Literal.Negation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.ast.Term.Variable;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** Finds all the ways to satisfy one body, one literal inside another. */
final class NestedLoops {
  private static final Value ANY = Value.of(1);

  /**
   * @param known the value of each argument that has one
   * @param mostGiven the arguments that any order of the body could have given
   */
  record Call(
      Atom atom,
      Value peer,
      boolean negated,
      Supplier<List<Optional<Value>>> known,
      Supplier<List<Boolean>> mostGiven) {}

  /** Where the rows are. */
  interface Tables {
    /** Null if the relation can't be read. */
    @Nullable Table read(Call call);

    /** Whether the atom's relation can be computed when only these columns are known. */
    boolean canCompute(Atom atom, List<Boolean> given);

    /** Whether to take for true something that can't be known. */
    boolean guess();
  }

  private final Text self;
  private final Date today;
  private final Tables tables;
  private final Map<String, Value> values = new HashMap<>();

  private List<? extends Term> wholeHead = List.of();
  private List<Literal> wholeBody = List.of();

  NestedLoops(Text self, Date today, Tables tables) {
    this.today = today;
    this.self = self;
    this.tables = tables;
  }

  List<List<Value>> solve(List<? extends Term> head, List<Literal> body) {
    wholeHead = head;
    wholeBody = body;
    return rows(head, body);
  }

  /** The rule's rows that have the known values. */
  List<List<Value>> solve(Rule rule, List<Optional<Value>> known) {
    List<Term> head = rule.head().arguments();
    List<Integer> columns =
        IntStream.range(0, head.size()).filter(i -> known.get(i).isPresent()).boxed().toList();
    List<List<Value>> rows = new ArrayList<>();
    unify(
        columns.stream().map(head::get).toList(),
        columns.stream().map(i -> known.get(i).orElseThrow()).toList(),
        0,
        () -> rows.addAll(solve(head, rule.body())));
    return rows;
  }

  /** Whether the rule can be solved with nothing known about its head. */
  boolean canEnumerate(Rule rule) {
    Set<String> bound = new HashSet<>();
    return safeOrder(rule.body(), bound, /* insist= */ true).size() == rule.body().size()
        && rule.head().arguments().stream().allMatch(term -> isBound(term, bound));
  }

  private List<List<Value>> rows(List<? extends Term> head, List<Literal> body) {
    List<Literal> order = safeOrder(body, new HashSet<>(values.keySet()), /* insist= */ false);
    if (order.size() < body.size()) {
      throw new AssertionError("no order of this body is safe: " + body);
    }
    List<List<Value>> rows = new ArrayList<>();
    loop(order, 0, () -> rows.add(head.stream().map(term -> requireNonNull(value(term))).toList()));
    return rows;
  }

  /**
   * As written, except that a literal waits for the variables that it needs, and is left out if
   * they never come.
   */
  private List<Literal> safeOrder(List<Literal> body, Set<String> bound, boolean insist) {
    List<Literal> left = new ArrayList<>(body);
    List<Literal> order = new ArrayList<>();
    while (firstReady(left, bound, insist) instanceof Literal next) {
      left.remove(next);
      order.add(next);
      Stream<? extends Expression> given =
          switch (next) {
            case Atom atom -> atom.arguments().stream();
            case Comparison test -> Stream.of(test.left(), test.right());
            case Aggregate aggregate -> Stream.of(aggregate.result());
            case Negation _ -> Stream.of();
          };
      given.flatMap(Expression::variables).forEach(variable -> bound.add(variable.name()));
    }
    return order;
  }

  /** Unless we insist on its inputs, a call that can't have them goes last, and can't be read. */
  private @Nullable Literal firstReady(List<Literal> left, Set<String> bound, boolean insist) {
    return left.stream()
        .filter(each -> isReady(each, bound) && hasInputs(each, bound))
        .findFirst()
        .or(() -> left.stream().filter(each -> !insist && isReady(each, bound)).findFirst())
        .orElse(null);
  }

  private boolean hasInputs(Literal literal, Set<String> bound) {
    return !(literal instanceof Atom atom)
        || tables.canCompute(
            atom, atom.arguments().stream().map(term -> isBound(term, bound)).toList());
  }

  private static boolean isReady(Literal literal, Set<String> bound) {
    return switch (literal) {
      case Atom atom -> atom.peer() == null || isBound(atom.peer(), bound);
      case Negation(var atom) ->
          isReady(atom, bound)
              && atom.arguments().stream()
                  .allMatch(t -> isBound(t, bound) || (t instanceof Variable v && v.isAnonymous()));
      case Aggregate aggregate -> aggregate.groups().stream().allMatch(v -> isBound(v, bound));
      case Comparison(var operator, var left, var right, var _) -> {
        boolean binds = operator == Comparison.Operator.EQUAL;
        yield isBound(left, bound)
            ? isBound(right, bound) || (binds && right instanceof Variable)
            : isBound(right, bound) && binds && left instanceof Variable;
      }
    };
  }

  private static boolean isBound(Expression expression, Set<String> bound) {
    return expression.variables().allMatch(variable -> bound.contains(variable.name()));
  }

  private void loop(List<Literal> body, int at, Runnable found) {
    if (at == body.size()) {
      found.run();
      return;
    }
    Runnable rest = () -> loop(body, at + 1, found);
    switch (body.get(at)) {
      case Atom atom -> match(atom, false, rest);
      case Negation(var atom) -> {
        boolean[] matched = {false};
        match(atom, true, () -> matched[0] = true);
        if (!matched[0]) {
          rest.run();
        }
      }
      case Comparison comparison -> compare(comparison, rest);
      case Aggregate aggregate -> {
        Value result = fold(aggregate, new HashSet<>(rows(aggregate.terms(), aggregate.body())));
        if (result != null) {
          unify(List.of(aggregate.result()), List.of(result), 0, rest);
        }
      }
    }
  }

  private void match(Atom atom, boolean negated, Runnable then) {
    Value peer = atom.peer() == null ? self : requireNonNull(value(atom.peer()));
    List<Term> terms = atom.arguments();
    Supplier<List<Optional<Value>>> known =
        () -> terms.stream().map(t -> Optional.ofNullable(value(t))).toList();
    Table table =
        tables.read(
            new Call(
                atom, peer, negated, known, () -> CallPatterns.atMost(atom, wholeHead, wholeBody)));
    if (table != null) {
      candidates(table, terms).forEach(row -> unify(terms, row, 0, then));
    } else if (tables.guess()) {
      unify(
          terms,
          terms.stream().map(t -> isFree(t) ? ANY : requireNonNull(value(t))).toList(),
          0,
          then);
    }
  }

  private Collection<List<Value>> candidates(Table table, List<Term> terms) {
    for (int column = 0; column < terms.size(); column++) {
      Value known = value(terms.get(column));
      if (known != null) {
        return table.where(column, known);
      }
    }
    return table.rows;
  }

  private void unify(List<Term> terms, List<Value> row, int column, Runnable then) {
    if (column == terms.size()) {
      then.run();
    } else if (terms.get(column) instanceof Variable variable && isFree(variable)) {
      values.put(variable.name(), row.get(column));
      unify(terms, row, column + 1, then);
      values.remove(variable.name());
    } else if (row.get(column).equals(value(terms.get(column)))) {
      unify(terms, row, column + 1, then);
    }
  }

  private void compare(Comparison comparison, Runnable then) {
    Value left = value(comparison.left());
    Value right = value(comparison.right());
    if (comparison.left() instanceof Variable free && left == null && right != null) {
      unify(List.of(free), List.of(right), 0, then);
    } else if (comparison.right() instanceof Variable free && right == null && left != null) {
      unify(List.of(free), List.of(left), 0, then);
    } else if (left != null && right != null) {
      Boolean holds = Calculator.holds(comparison.operator(), left, right);
      if (holds == null ? tables.guess() : holds) {
        then.run();
      }
    }
  }

  private @Nullable Value fold(Aggregate aggregate, Set<List<Value>> tuples) {
    List<Value> firsts = tuples.stream().map(List::getFirst).sorted(Calculator::order).toList();
    return switch (aggregate.fold()) {
      case COUNT -> Value.of(firsts.size());
      case MIN -> firsts.isEmpty() ? null : firsts.getFirst();
      case MAX -> firsts.isEmpty() ? null : firsts.getLast();
      case PACK -> throw new IllegalArgumentException("no text can name this fold");
      case SUM -> {
        Value sum = Value.of(0);
        for (Value each : firsts) {
          sum = calculate(Expression.Operator.ADD, sum, each);
        }
        yield sum;
      }
    };
  }

  private boolean isFree(Term term) {
    return value(term) == null;
  }

  /** Null for a free variable, and for arithmetic that fails. */
  private @Nullable Value value(Expression expression) {
    return switch (expression) {
      case Variable variable -> values.get(variable.name());
      case Term.Constant(var value) -> value;
      case Term.Self _ -> self;
      case Term.Subject _ -> throw new IllegalArgumentException("a shape has no answer");
      case Term.Today _ -> today;
      case Expression.Call call -> call(call);
      case Expression.Minus(var operand) ->
          calculate(Expression.Operator.SUBTRACT, Value.of(0), value(operand));
      case Expression.Arithmetic(var operator, var left, var right) ->
          calculate(operator, value(left), value(right));
    };
  }

  private @Nullable Value calculate(
      Expression.Operator operator, @Nullable Value left, @Nullable Value right) {
    return orGuess(
        left == null || right == null ? null : Calculator.calculate(operator, left, right));
  }

  private @Nullable Value call(Expression.Call call) {
    List<Value> arguments = call.arguments().stream().map(this::value).toList();
    return orGuess(arguments.contains(null) ? null : Calculator.apply(call.function(), arguments));
  }

  private @Nullable Value orGuess(@Nullable Value result) {
    return result == null && tables.guess() ? ANY : result;
  }
}
