package org.peerlog.supply.form;

import java.util.ArrayList;
import java.util.List;

/** Bills of any size, which lead from {@code top} down to {@code leaf}. */
public enum BillShape {
  CHAIN,
  /** Many assemblies use one, which has many parts. */
  HUB,
  /** Layers of two parts, each of which has both parts of the next layer. */
  DIAMONDS,
  LOOP;

  public record Line(String assembly, String part) {}

  /** Between about {@code size} parts. */
  public List<Line> lines(int size) {
    List<Line> lines = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      for (String part : partsOf(i, size)) {
        lines.add(new Line("p" + i, part));
      }
      if (this == HUB) {
        lines.add(new Line(i % 2 == 0 ? "top" : "hub", "p" + i));
      } else if (i == 0 || (i == 1 && this == DIAMONDS)) {
        lines.add(new Line("top", "p" + i));
      }
    }
    return lines;
  }

  private List<String> partsOf(int i, int size) {
    int nextLayer = i - i % 2 + 2;
    return switch (this) {
      case CHAIN -> List.of(i + 1 < size ? "p" + (i + 1) : "leaf");
      case HUB -> List.of(i % 2 == 0 ? "hub" : "leaf");
      case DIAMONDS ->
          nextLayer < size ? List.of("p" + nextLayer, "p" + (nextLayer + 1)) : List.of("leaf");
      case LOOP -> List.of("p" + (i + 1) % size, "leaf");
    };
  }
}
