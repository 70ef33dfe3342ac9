package org.peerlog.datalog.value;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * One column of one fact: a number, a date or text. They sort in that order, and text sorts by code
 * point.
 *
 * <p>Invariant: a value has one representation. A whole number is always an {@link Int} and never a
 * {@link Decimal}, so equal values have equal hash codes, and equal bytes in a {@link ByteWriter}.
 *
 * <p>Not an interface, or the JVM would check the type of every value that is put in an array.
 */
public abstract sealed class Value implements Comparable<Value> permits Numeric, Date, Text {
  /** The row with no columns. */
  public static final Value[] NONE = {};

  Value() {}

  public static Int of(long number) {
    return new Int(number);
  }

  public static Text of(String text) {
    return new Text(text.getBytes(StandardCharsets.UTF_8));
  }

  public final Kind kind() {
    return this instanceof Text ? Kind.TEXT : this instanceof Date ? Kind.DATE : Kind.NUMBER;
  }

  @Override
  public final int compareTo(Value other) {
    if (this instanceof Int a && other instanceof Int b) {
      return Long.compare(a.value(), b.value());
    }
    if (this instanceof Text a && other instanceof Text b) {
      return Arrays.compareUnsigned(a.utf8(), b.utf8());
    }
    if (this instanceof Date a && other instanceof Date b) {
      return Integer.compare(a.epochDay(), b.epochDay());
    }
    if (this instanceof Numeric a && other instanceof Numeric b) {
      return a.toBigDecimal().compareTo(b.toBigDecimal());
    }
    return kind().compareTo(other.kind());
  }

  /** At least the number of bytes that {@link ByteWriter#putValue} writes for it. */
  public final int mostEncodedBytes() {
    return this instanceof Text text ? text.utf8().length + 5 : 22;
  }
}
