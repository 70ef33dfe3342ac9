package org.peerlog.acceptance.faults.check;

import java.util.Locale;
import org.peerlog.acceptance.faults.history.History;
import org.peerlog.acceptance.faults.history.History.Mechanism;

/** What the nodes were doing from each fault until they had recovered, by their own metrics. */
public record Coverage(History history) {
  public long during(History.Fault fault, Mechanism mechanism) {
    return history.uses.stream()
        .filter(use -> use.mechanism() == mechanism && use.span().overlaps(fault.span()))
        .mapToLong(History.Use::times)
        .sum();
  }

  /** Empty if the metrics were not read. */
  @Override
  public String toString() {
    if (history.uses.isEmpty()) {
      return "";
    }
    var text = new StringBuilder("%-44s".formatted("fault"));
    for (Mechanism mechanism : Mechanism.values()) {
      text.append("%14s".formatted(mechanism.name().toLowerCase(Locale.ROOT)));
    }
    for (History.Fault fault : history.faults) {
      text.append("%n%-44s".formatted(fault.name()));
      for (Mechanism mechanism : Mechanism.values()) {
        text.append("%14d".formatted(during(fault, mechanism)));
      }
    }
    return text + "\n";
  }
}
