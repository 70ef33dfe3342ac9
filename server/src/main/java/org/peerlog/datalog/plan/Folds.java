package org.peerlog.datalog.plan;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.value.Pack;
import org.peerlog.datalog.value.Value;

/** The aggregate functions, over distinct tuples. All but one read only the first column. */
public final class Folds {
  private Folds() {}

  /** As the next method, for tuples that lie one after another. */
  public static @Nullable Value apply(Step.Await step, Value[] cells, int count, int width) {
    if (step.fold() == Literal.Aggregate.Fold.COUNT && !step.isTry()) {
      return Value.of(count);
    }
    return apply(
        step,
        count,
        row ->
            cells.length == width
                ? cells
                : Arrays.copyOfRange(cells, row * width, (row + 1) * width));
  }

  /**
   * What an aggregate's step puts in its slot.
   *
   * @param tuples gives each by its place, so that they need never all be in memory
   */
  public static @Nullable Value apply(Step.Await step, int count, IntFunction<Value[]> tuples) {
    if (step.fold() == Literal.Aggregate.Fold.PACK) {
      return Pack.of(count, tuples);
    }
    var values =
        new AbstractList<Value>() {
          @Override
          public Value get(int index) {
            return tuples.apply(index)[0];
          }

          @Override
          public int size() {
            return count;
          }
        };
    try {
      Value result = apply(requireNonNull(step.fold()), values);
      return step.isTry() ? Value.of(1) : result;
    } catch (EvaluationException e) {
      if (step.isTry()) {
        return Value.of(0);
      }
      throw e;
    }
  }

  /** Null for the least or the greatest of nothing. */
  public static @Nullable Value apply(Literal.Aggregate.Fold fold, List<Value> values) {
    return switch (fold) {
      case COUNT -> Value.of(values.size());
      case PACK -> Pack.of(values.size(), index -> new Value[] {values.get(index)});
      case SUM -> sum(values);
      case MIN -> values.isEmpty() ? null : Collections.min(values);
      case MAX -> values.isEmpty() ? null : Collections.max(values);
    };
  }

  /**
   * Only the total has to fit, or the order in which answers arrived would decide whether there is
   * an error.
   */
  private static Value sum(List<Value> values) {
    BigDecimal sum = BigDecimal.ZERO;
    for (Value value : values) {
      sum = sum.add(Functions.number("sum", value));
    }
    return Functions.rounded(sum);
  }
}
