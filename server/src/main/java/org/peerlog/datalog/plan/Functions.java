package org.peerlog.datalog.plan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.error.KindErrors;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Folding;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Kind;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * What the operators and built-in functions compute. Each throws an {@link EvaluationException} if
 * it has no right result, and takes time in proportion to the size of its arguments.
 */
public final class Functions {
  /** How many bytes of text a function gets through in one step of {@link Fuel}. */
  private static final int BYTES_PER_STEP = 8;

  /** One comparison may hold hundreds of functions or operations on decimals, so each pays. */
  private static final int CALL_STEPS = 2;

  private static final int NEXT_LINE = 0x85;

  private Functions() {}

  public static boolean compare(Literal.Comparison.Operator operator, Value left, Value right) {

    return switch (operator) {
      case EQUAL -> left.equals(right);
      case NOT_EQUAL -> !left.equals(right);
      case LESS -> order(operator, left, right) < 0;
      case AT_MOST -> order(operator, left, right) <= 0;
      case GREATER -> order(operator, left, right) > 0;
      case AT_LEAST -> order(operator, left, right) >= 0;
      case STARTS_WITH -> startsWith(text(operator, left).utf8(), text(operator, right).utf8());
      case CONTAINS -> contains(text(operator, left).utf8(), text(operator, right).utf8());
      case NOT_STARTS_WITH -> !compare(Literal.Comparison.Operator.STARTS_WITH, left, right);
      case NOT_CONTAINS -> !compare(Literal.Comparison.Operator.CONTAINS, left, right);
    };
  }

  private static boolean startsWith(byte[] text, byte[] prefix) {
    return prefix.length <= text.length
        && Arrays.equals(text, 0, prefix.length, prefix, 0, prefix.length);
  }

  /**
   * The JDK's search is quick, but may compare the whole piece at each place, and pays for that.
   */
  private static boolean contains(byte[] text, byte[] piece) {
    long places = Math.max(0, text.length - piece.length + 1);
    Fuel.spend((text.length + places * piece.length / 64) / BYTES_PER_STEP, 0);
    return places > 0 && new String(text, ISO_8859_1).contains(new String(piece, ISO_8859_1));
  }

  private static int order(Literal.Comparison.Operator operator, Value left, Value right) {
    if (left.kind() != right.kind()) {
      throw new EvaluationException(
          KindErrors.cannotOrder(operator, left.kind(), right.kind())
              + "; "
              + KindErrors.howToOrder(left.kind(), right.kind()));
    }
    return left.compareTo(right);
  }

  static Value calculate(Expression.Operator operator, Value left, Value right) {
    if (left instanceof Int a && right instanceof Int b) {
      return onIntegers(operator, a.value(), b.value());
    }
    if (left instanceof Numeric a && right instanceof Numeric b) {
      return onDecimals(operator, a.toBigDecimal(), b.toBigDecimal());
    }
    if (left instanceof Text || right instanceof Text) {
      throw new EvaluationException("arithmetic on text; " + KindErrors.howToGive(Kind.NUMBER));
    }
    return onDates(operator, left, right);
  }

  private static Value onIntegers(Expression.Operator operator, long a, long b) {
    if (b == 0 && operator == Expression.Operator.DIVIDE) {
      throw divisionByZero();
    }
    try {
      return new Int(
          switch (operator) {
            case ADD -> Math.addExact(a, b);
            case SUBTRACT -> Math.subtractExact(a, b);
            case MULTIPLY -> Math.multiplyExact(a, b);
            case DIVIDE -> Math.divideExact(a, b);
          });
    } catch (ArithmeticException _) {
      throw overflow();
    }
  }

  private static Value onDecimals(Expression.Operator operator, BigDecimal a, BigDecimal b) {
    Fuel.spend(CALL_STEPS, 0);
    return rounded(
        switch (operator) {
          case ADD -> a.add(b);
          case SUBTRACT -> a.subtract(b);
          case MULTIPLY -> a.multiply(b);
          case DIVIDE ->
              throw new EvaluationException(
                  "`/` divides whole numbers only; use `ratio(A, B)` for others");
        });
  }

  private static Value onDates(Expression.Operator operator, Value left, Value right) {
    boolean adds = operator == Expression.Operator.ADD;
    boolean subtracts = operator == Expression.Operator.SUBTRACT;
    if (subtracts && left instanceof Date a && right instanceof Date b) {
      return new Int((long) a.epochDay() - b.epochDay());
    }
    if (adds && left instanceof Int && right instanceof Date) {
      return onDates(operator, right, left);
    }
    if (!((adds || subtracts) && left instanceof Date date && right instanceof Int days)) {
      throw new EvaluationException(
          "this arithmetic has no meaning for a date; add or subtract a whole number of days, or"
              + " subtract another date");
    }
    // A result that overflows wraps round to a number that is far out of range too.
    Date moved = Date.ofEpochDay(date.epochDay() + (adds ? days.value() : -days.value()));
    if (moved == null) {
      throw new EvaluationException("a date falls outside the years 1 to 9999");
    }
    return moved;
  }

  /**
   * @param second ignored by a function of one argument
   */
  public static Value apply(Expression.Function function, Value first, Value second) {
    if (function == Expression.Function.TEXT && first instanceof Text && SizeLimits.fits(first)) {
      return first;
    }
    Fuel.spend(
        CALL_STEPS + (first.mostEncodedBytes() + second.mostEncodedBytes()) / BYTES_PER_STEP, 0);
    Value result =
        switch (function) {
          case RATIO -> ratio(number(function, first), number(function, second));
          case LOWER -> mapCodePoints(text(function, first), Character::toLowerCase);
          case UPPER -> mapCodePoints(text(function, first), Character::toUpperCase);
          case TEXT -> first instanceof Text ? first : Value.of(first.toString());
          case TRIM -> trim(text(function, first).toString());
          case FOLD -> Folding.keyOf(text(function, first));
          case BEFORE -> halves(text(function, first), text(function, second))[0];
          case AFTER -> halves(text(function, first), text(function, second))[1];
          case CONCAT -> concat(text(function, first).utf8(), text(function, second).utf8());
        };
    if (!SizeLimits.fits(result)) {
      throw new EvaluationException(
          "the result of `" + function + "` is too long; " + SizeLimits.LONG_TEXT);
    }
    return result;
  }

  private static Value ratio(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw divisionByZero();
    }
    return rounded(dividend.divide(divisor, Numeric.MAX_PLACES, RoundingMode.HALF_EVEN));
  }

  /** The methods of String look at a letter's neighbours, and take quadratic time on some texts. */
  private static Value mapCodePoints(Text text, IntUnaryOperator mapping) {
    int[] mapped = text.toString().codePoints().map(mapping).toArray();
    return Value.of(new String(mapped, 0, mapped.length));
  }

  private static Value trim(String text) {
    int from = 0;
    int to = text.length();
    while (from < to && isSpace(text.charAt(from))) {
      from++;
    }
    while (from < to && isSpace(text.charAt(to - 1))) {
      to--;
    }
    return Value.of(text.substring(from, to));
  }

  /** Includes the non-breaking spaces that spreadsheets leave behind. */
  private static boolean isSpace(char character) {
    return Character.isWhitespace(character)
        || Character.isSpaceChar(character)
        || character == NEXT_LINE;
  }

  /** What comes before the first such mark, and after it. With none, all comes before. */
  private static Value[] halves(Text text, Text mark) {
    String whole = text.toString();
    int at = whole.indexOf(mark.toString());
    return at < 0
        ? new Value[] {text, Value.of("")}
        : new Value[] {
          Value.of(whole.substring(0, at)), Value.of(whole.substring(at + mark.toString().length()))
        };
  }

  private static Value concat(byte[] first, byte[] second) {
    byte[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return new Text(both);
  }

  /** Rounds half-even to as many places as a number may have. */
  static Value rounded(BigDecimal result) {
    Value number =
        Numeric.exactly(
            result.scale() > Numeric.MAX_PLACES
                ? result.setScale(Numeric.MAX_PLACES, RoundingMode.HALF_EVEN)
                : result);
    if (number == null) {
      throw overflow();
    }
    return number;
  }

  static BigDecimal number(Object function, Value argument) {
    if (argument instanceof Numeric number) {
      return number.toBigDecimal();
    }
    throw wrongArgument(function, Kind.NUMBER, argument);
  }

  private static Text text(Object function, Value argument) {
    if (argument instanceof Text text) {
      return text;
    }
    throw wrongArgument(function, Kind.TEXT, argument);
  }

  private static EvaluationException wrongArgument(Object function, Kind wanted, Value given) {
    return new EvaluationException(
        KindErrors.wrongArgument(function, wanted, given.kind())
            + "; "
            + KindErrors.howToGive(wanted));
  }

  private static EvaluationException divisionByZero() {
    return new EvaluationException("division by zero");
  }

  private static EvaluationException overflow() {
    return new EvaluationException("a result does not fit in 64 bits");
  }
}
