package org.peerlog.datalog.value;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** A number that is not whole. {@link Numeric#exactly} makes them. */
public final class Decimal extends Numeric {
  /** Has from 1 to 18 places, and no trailing zero. */
  private final BigDecimal value;

  Decimal(BigDecimal value) {
    this.value = value;
  }

  @Override
  public BigDecimal toBigDecimal() {
    return value;
  }

  @Override
  public int hashCode() {
    return (int) KeyedHash.add(KeyedHash.of(value.unscaledValue().toByteArray()), value.scale());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Decimal that && value.compareTo(that.value) == 0;
  }

  @Override
  public String toString() {
    return value.toPlainString();
  }
}
