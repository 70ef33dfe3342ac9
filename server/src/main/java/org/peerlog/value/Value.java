package org.peerlog.value;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * One column of one fact. Integers sort before text, and text by code point.
 *
 * <p>Not an interface, or the JVM would check the type of every value that is put in an array.
 */
public abstract sealed class Value implements Comparable<Value> permits Int, Text {
  /** The row with no columns. */
  public static final Value[] NONE = {};

  Value() {}

  public static Int of(long number) {
    return new Int(number);
  }

  public static Text of(String text) {
    return new Text(text.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public final int compareTo(Value other) {
    if (this instanceof Int a) {
      return other instanceof Int b ? Long.compare(a.value(), b.value()) : -1;
    }
    return other instanceof Text text
        ? Arrays.compareUnsigned(((Text) this).utf8(), text.utf8())
        : 1;
  }
}
