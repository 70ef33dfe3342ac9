package org.peerlog.simulation.oracle;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Literal.Comparison;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * The operators and functions, worked out in another way than the engine's. Every value is read
 * back from its written form, and a number is a whole count of units of 10^-18. A null result is an
 * evaluation error.
 */
final class Calculator {
  private static final int PLACES = 18;
  private static final BigInteger ONE = BigInteger.TEN.pow(PLACES);

  private Calculator() {}

  /** The order of sorting, {@code min} and {@code max}. */
  static int order(Value a, Value b) {
    if (rank(a) != rank(b)) {
      return rank(a) - rank(b);
    }
    // Dates have four digits in their year, so they sort as their text does.
    return a instanceof Numeric
        ? units(a).compareTo(units(b))
        : Arrays.compare(a.toString().codePoints().toArray(), b.toString().codePoints().toArray());
  }

  static @Nullable Boolean holds(Comparison.Operator operator, Value a, Value b) {
    boolean fits =
        switch (operator) {
          case EQUAL, NOT_EQUAL -> true;
          case LESS, AT_MOST, GREATER, AT_LEAST -> rank(a) == rank(b);
          default -> a instanceof Text && b instanceof Text;
        };
    if (!fits) {
      return null;
    }
    return switch (operator) {
      case EQUAL -> order(a, b) == 0;
      case NOT_EQUAL -> order(a, b) != 0;
      case LESS -> order(a, b) < 0;
      case AT_MOST -> order(a, b) <= 0;
      case GREATER -> order(a, b) > 0;
      case AT_LEAST -> order(a, b) >= 0;
      case STARTS_WITH -> a.toString().startsWith(b.toString());
      case NOT_STARTS_WITH -> !a.toString().startsWith(b.toString());
      case CONTAINS -> a.toString().contains(b.toString());
      case NOT_CONTAINS -> !a.toString().contains(b.toString());
    };
  }

  static @Nullable Value calculate(Expression.Operator operator, Value a, Value b) {
    if (a instanceof Numeric && b instanceof Numeric) {
      return switch (operator) {
        case ADD -> number(units(a).add(units(b)));
        case SUBTRACT -> number(units(a).subtract(units(b)));
        case MULTIPLY -> number(nearest(units(a).multiply(units(b)), ONE));
        case DIVIDE ->
            isWhole(a) && isWhole(b) && units(b).signum() != 0
                ? number(units(a).divide(units(b)).multiply(ONE))
                : null;
      };
    }
    return switch (operator) {
      case ADD -> a instanceof Date ? move(a, b, 1) : move(b, a, 1);
      case SUBTRACT ->
          a instanceof Date && b instanceof Date
              ? Value.of(ChronoUnit.DAYS.between(day(b), day(a)))
              : move(a, b, -1);
      case MULTIPLY, DIVIDE -> null;
    };
  }

  /** The texts of the simulation are ASCII. */
  static @Nullable Value apply(Expression.Function function, List<Value> arguments) {
    Value a = arguments.getFirst();
    Value b = arguments.getLast();
    if (function == Expression.Function.RATIO) {
      return a instanceof Numeric && b instanceof Numeric && units(b).signum() != 0
          ? number(nearest(units(a).multiply(ONE), units(b)))
          : null;
    }
    if (!(a instanceof Text && b instanceof Text)) {
      return null;
    }
    return Value.of(
        switch (function) {
          case LOWER -> a.toString().toLowerCase(Locale.ROOT);
          case UPPER -> a.toString().toUpperCase(Locale.ROOT);
          case TRIM -> a.toString().strip();
          default -> a.toString() + b;
        });
  }

  private static @Nullable Value move(Value date, Value days, int sign) {
    if (!(date instanceof Date && days instanceof Numeric && isWhole(days))) {
      return null;
    }
    BigInteger count = units(days).divide(ONE);
    return count.bitLength() > 24
        ? null
        : Date.parse(day(date).plusDays(sign * count.longValue()).toString());
  }

  /** The whole number nearest to the quotient, and of two that are as near, the even one. */
  private static BigInteger nearest(BigInteger dividend, BigInteger divisor) {
    BigInteger[] parts = dividend.abs().divideAndRemainder(divisor.abs());
    int half = parts[1].shiftLeft(1).compareTo(divisor.abs());
    boolean up = half > 0 || (half == 0 && parts[0].testBit(0));
    BigInteger size = up ? parts[0].add(BigInteger.ONE) : parts[0];
    return dividend.signum() * divisor.signum() < 0 ? size.negate() : size;
  }

  private static @Nullable Value number(BigInteger units) {
    return units.divide(ONE).bitLength() < Long.SIZE
        ? requireNonNull(Numeric.parse(new BigDecimal(units, PLACES).toPlainString()))
        : null;
  }

  private static BigInteger units(Value number) {
    String[] parts = (number + ".").split("\\.", -1);
    return new BigInteger(parts[0] + parts[1] + "0".repeat(PLACES - parts[1].length()));
  }

  private static boolean isWhole(Value number) {
    return units(number).mod(ONE).signum() == 0;
  }

  private static LocalDate day(Value date) {
    return LocalDate.parse(date.toString());
  }

  private static int rank(Value value) {
    return value instanceof Numeric ? 0 : value instanceof Date ? 1 : 2;
  }
}
