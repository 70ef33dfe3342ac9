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
    if (this instanceof Int(long a)) {
      return other instanceof Int(long b) ? Long.compare(a, b) : -1;
    }
    return other instanceof Text text
        ? Arrays.compareUnsigned(((Text) this).utf8(), text.utf8())
        : 1;
  }
}
