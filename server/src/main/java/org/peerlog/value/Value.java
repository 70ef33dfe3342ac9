package org.peerlog.value;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** One column of one fact. Integers sort before text, and text by code point. */
public sealed interface Value extends Comparable<Value> permits Int, Text {
  /** The row with no columns. */
  Value[] NONE = {};

  static Int of(long number) {
    return new Int(number);
  }

  static Text of(String text) {
    return new Text(text.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  default int compareTo(Value other) {
    return switch (this) {
      case Int a -> other instanceof Int b ? Long.compare(a.value(), b.value()) : -1;
      case Text a -> other instanceof Text b ? Arrays.compareUnsigned(a.utf8(), b.utf8()) : 1;
    };
  }
}
