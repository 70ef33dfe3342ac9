package org.peerlog.supply.feed.csv;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HashMap;
import java.util.Map;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Value;

/** Turns an indented bill's quantities for the whole product into those for one assembly. */
final class CumulativeQuantities {
  /** By depth, the last line's quantity as it is written. */
  private final Map<Integer, BigDecimal> totals = new HashMap<>();

  /** A product of a line's own quantity and its assembly's divides with no remainder. */
  Value forOne(int depth, Value quantity) {
    BigDecimal total = ((Numeric) quantity).toBigDecimal();
    BigDecimal assemblies = totals.getOrDefault(depth - 1, BigDecimal.ONE);
    totals.put(depth, total);
    if (assemblies.signum() != 0
        && Numeric.exactly(total.divide(assemblies, MathContext.DECIMAL128)) instanceof Numeric each
        && each.toBigDecimal().multiply(assemblies).compareTo(total) == 0) {
      return each;
    }
    throw new BadFieldException(
        ("%s for %s of its assembly gives no exact quantity for one; export each quantity for one"
                + " of its assembly, and take cumulative out of the mapping file")
            .formatted(quantity, assemblies.toPlainString()));
  }
}
