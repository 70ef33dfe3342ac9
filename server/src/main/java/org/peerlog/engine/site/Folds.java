package org.peerlog.engine.site;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.language.ast.Literal;
import org.peerlog.plan.EvaluationException;
import org.peerlog.value.Int;
import org.peerlog.value.Value;

/** The aggregate functions, over the first column of each distinct tuple. */
final class Folds {
  private Folds() {}

  /** Null for the least or the greatest of nothing. */
  static @Nullable Value apply(Literal.Aggregate.Fold fold, List<Value> values) {
    return switch (fold) {
      case COUNT -> Value.of(values.size());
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
    BigInteger sum = BigInteger.ZERO;
    for (Value value : values) {
      if (!(value instanceof Int number)) {
        throw new EvaluationException("a sum of text");
      }
      sum = sum.add(BigInteger.valueOf(number.value()));
    }
    if (sum.bitLength() >= Long.SIZE) {
      throw new EvaluationException("a sum does not fit in 64 bits");
    }
    return Value.of(sum.longValue());
  }
}
