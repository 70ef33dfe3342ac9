package org.peerlog.datalog.value;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An exact number with at most 18 decimal places, whose whole part fits in 64 bits. */
public abstract sealed class Numeric extends Value permits Int, Decimal {
  public static final int MAX_PLACES = 18;

  /** Completes the sentence "A number has ...", in error messages. */
  public static final String RANGE =
      "at most " + MAX_PLACES + " decimal places, and a whole part that fits in 64 bits";

  private static final int MAX_WHOLE_DIGITS = 19;

  /** Digits are ASCII only, and few enough that reading them is cheap. */
  private static final Pattern WRITTEN =
      Pattern.compile("[+-]?(\\d{1,99}(\\.\\d{0,99})?|\\.\\d{1,99})([eE][+-]?\\d{1,3})?");

  Numeric() {}

  /** The same number, or null if it is out of range. Nothing is ever rounded here. */
  public static @Nullable Numeric exactly(BigDecimal number) {
    if (number.signum() == 0) {
      return new Int(0);
    }
    // The two checks of size come first, since 1e999999999 takes few bytes until it is expanded.
    if ((long) number.precision() - number.scale() > MAX_WHOLE_DIGITS) {
      return null;
    }
    BigDecimal shortest = number.stripTrailingZeros();
    if (shortest.scale() > MAX_PLACES || shortest.toBigInteger().bitLength() >= Long.SIZE) {
      return null;
    }
    return shortest.scale() <= 0 ? new Int(shortest.longValue()) : new Decimal(shortest);
  }

  /** Reads a number such as {@code -0.25} or {@code 1e-05}. Null if it is none, or out of range. */
  public static @Nullable Numeric parse(String text) {
    return WRITTEN.matcher(text).matches() ? exactly(new BigDecimal(text)) : null;
  }

  public abstract BigDecimal toBigDecimal();
}
