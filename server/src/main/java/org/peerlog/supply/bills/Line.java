package org.peerlog.supply.bills;

import java.math.BigDecimal;
import java.util.Comparator;

/**
 * One line of a bill. Lines are equal if their quantities are equal as numbers.
 *
 * <p>A sender can choose names with one hash. Lines are ordered, so a {@code HashMap} keeps such
 * lines in a tree. {@code Set.copyOf} and {@code Map.copyOf} do not, and would take quadratic time.
 */
public record Line(String assembly, String part, String supplier, BigDecimal quantity)
    implements Comparable<Line> {
  private static final Comparator<Line> ORDER =
      Comparator.comparing(Line::part)
          .thenComparing(Line::assembly)
          .thenComparing(Line::supplier)
          .thenComparing(Line::quantity);

  public Line {
    quantity = quantity.stripTrailingZeros();
  }

  public PartKey partKey() {
    return new PartKey(part, supplier);
  }

  @Override
  public int compareTo(Line other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return "%s of %s from %s in %s".formatted(quantity.toPlainString(), part, supplier, assembly);
  }
}
