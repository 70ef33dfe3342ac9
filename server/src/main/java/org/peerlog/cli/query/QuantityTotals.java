package org.peerlog.cli.query;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;

/**
 * Adds up how many of each part one product needs, from the lines of all the bills that it reaches.
 *
 * <p>A part's total is the sum, over the lines that list it, of the line's quantity times the total
 * of the line's assembly. So a part is finished only after all its assemblies, and a sub-assembly
 * that two branches share counts for both. A part on a loop, or inside one that is, is never
 * finished: it has no total, and its row says so. The console's {@code totals.js} does the same.
 */
final class QuantityTotals {
  static final List<String> COLUMNS = List.of("Part", "Maker", "Quantity");

  private static final Comparator<Item> BY_NAME =
      Comparator.comparing((Item item) -> item.part).thenComparing(item -> item.maker);

  private static final class Item {
    final String part;
    final String maker;
    final List<Line> components = new ArrayList<>();
    final List<Item> assemblies = new ArrayList<>();
    BigDecimal total = BigDecimal.ZERO;
    int unfinishedLines;
    @Nullable Item loop;

    Item(String part, String maker) {
      this.part = part;
      this.maker = maker;
    }
  }

  private record Line(Item part, BigDecimal quantity) {}

  private final Map<List<String>, Item> items = new LinkedHashMap<>();

  /**
   * @param lines a complete answer, whose rows begin with an assembly, its maker, a part, its maker
   *     and the quantity
   */
  QuantityTotals(String product, String maker, List<List<Object>> lines) {
    Item root = item(product, maker);
    for (List<Object> line : lines) {
      if (line.size() < 5 || !(line.get(4) instanceof Number quantity)) {
        throw new Failure(Exit.FAILED, "a line's fifth column is not a quantity: " + line);
      }
      Item assembly = item(line.get(0), line.get(1));
      Item part = item(line.get(2), line.get(3));
      assembly.components.add(new Line(part, new BigDecimal(quantity.toString())));
      part.assemblies.add(assembly);
      part.unfinishedLines++;
    }
    root.total = BigDecimal.ONE;
    var finished = new ArrayDeque<Item>();
    items.values().stream().filter(item -> item.unfinishedLines == 0).forEach(finished::add);
    while (finished.poll() instanceof Item assembly) {
      for (Line line : assembly.components) {
        line.part.total = line.part.total.add(assembly.total.multiply(line.quantity));
        if (--line.part.unfinishedLines == 0) {
          finished.add(line.part);
        }
      }
    }
  }

  /** One for each part. Its quantity is a number, or else a text that says why there is none. */
  List<List<Object>> rows() {
    return items.values().stream()
        .filter(item -> !item.assemblies.isEmpty())
        .sorted(BY_NAME)
        .map(item -> List.of(item.part, item.maker, quantity(item)))
        .toList();
  }

  long partsWithoutTotal() {
    return items.values().stream().filter(item -> item.unfinishedLines > 0).count();
  }

  private static Object quantity(Item item) {
    return item.unfinishedLines == 0
        ? new BigDecimal(item.total.stripTrailingZeros().toPlainString())
        : "no total: %s contains itself".formatted(loopAbove(item).part);
  }

  /** An unfinished part always has an unfinished assembly, so going up must come round. */
  private static Item loopAbove(Item start) {
    Set<Item> path = new HashSet<>();
    Item at = start;
    while (at.loop == null && path.add(at)) {
      at = at.assemblies.stream().filter(up -> up.unfinishedLines > 0).min(BY_NAME).orElseThrow();
    }
    Item loop = at.loop == null ? at : at.loop;
    path.forEach(item -> item.loop = loop);
    return loop;
  }

  private Item item(Object part, Object maker) {
    return items.computeIfAbsent(
        List.of(part.toString(), maker.toString()), key -> new Item(key.get(0), key.get(1)));
  }
}
