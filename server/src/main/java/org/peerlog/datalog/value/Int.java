package org.peerlog.datalog.value;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** A whole number. */
public final class Int extends Numeric {
  private final long value;

  public Int(long value) {
    this.value = value;
  }

  public long value() {
    return value;
  }

  @Override
  public BigDecimal toBigDecimal() {
    return BigDecimal.valueOf(value);
  }

  @Override
  public int hashCode() {
    return (int) KeyedHash.of(value);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Int that && value == that.value;
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
