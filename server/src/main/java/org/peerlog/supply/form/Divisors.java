package org.peerlog.supply.form;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import org.peerlog.datalog.value.Numeric;

/**
 * What one line's quantity was divided by. A line that is a sum of repeated ones may have several.
 *
 * <p>Invariant: a quantity moves by no more than rounding can have moved it. So a divisor that is
 * stale or false does no harm.
 */
final class Divisors {
  /** Half of the last place, for each of a hundred summed lines. */
  private static final BigDecimal MOST_ERROR = BigDecimal.valueOf(50, Numeric.MAX_PLACES);

  /** A dividend is known by at least so many zeros, where rounding would have left any digits. */
  private static final int SPARE_PLACES = 4;

  /** The least common multiple of their digits, for as long as that could be of use. */
  private BigInteger multiple = BigInteger.ONE;

  void add(BigDecimal divisor) {
    if (divisor.signum() > 0 && multiple.bitLength() < Long.SIZE) {
      BigInteger digits = divisor.stripTrailingZeros().unscaledValue();
      multiple = multiple.divide(multiple.gcd(digits)).multiply(digits);
    }
  }

  BigDecimal unrounded(BigDecimal quantity, MathContext digits) {
    var divisor = new BigDecimal(multiple);
    int places = Numeric.MAX_PLACES - SPARE_PLACES - divisor.precision();
    if (places < 0) {
      return quantity;
    }
    BigDecimal dividend = quantity.multiply(divisor).setScale(places, RoundingMode.HALF_EVEN);
    BigDecimal quotient = dividend.divide(divisor, digits);
    return quotient.subtract(quantity).abs().compareTo(MOST_ERROR) <= 0 ? quotient : quantity;
  }
}
