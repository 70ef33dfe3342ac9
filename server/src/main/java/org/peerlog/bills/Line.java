package org.peerlog.bills;

import java.math.BigDecimal;

/** One line of a bill. Lines are equal if their quantities are equal as numbers. */
public record Line(String assembly, String part, String supplier, BigDecimal quantity) {
  public Line {
    quantity = quantity.stripTrailingZeros();
  }

  @Override
  public String toString() {
    return "%s of %s from %s in %s".formatted(quantity.toPlainString(), part, supplier, assembly);
  }
}
