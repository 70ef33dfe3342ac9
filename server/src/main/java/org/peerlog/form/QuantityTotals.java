package org.peerlog.form;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Missing;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.Numeric;
import org.peerlog.value.Row;
import org.peerlog.value.Value;

/**
 * Adds up how many of each part one product needs, from the lines of all the bills that it reaches.
 * A line begins with an assembly, its maker, a part, its maker and the quantity.
 *
 * <p>A part's total is the sum, over the lines that list it, of the line's quantity times the total
 * of the line's assembly. So a part is finished only after all its assemblies, and a sub-assembly
 * that two branches share counts for both. A part on a loop, or inside one that is, is never
 * finished: it has no total, and its row says so.
 */
final class QuantityTotals implements Summary {
  // Estimates of the heap, apart from the names.
  private static final int ITEM_BYTES = 440;
  private static final int LINE_BYTES = 96;

  private static final Comparator<Item> BY_NAME =
      Comparator.comparing((Item item) -> item.part).thenComparing(item -> item.maker);

  private static final class Item {
    final Value part;
    final Value maker;
    final List<Line> components = new ArrayList<>(0);
    final List<Item> assemblies = new ArrayList<>(1);
    @Nullable Numeric total = Value.of(0);
    int unfinishedLines;
    @Nullable Item loop;

    Item(Value part, Value maker) {
      this.part = part;
      this.maker = maker;
    }
  }

  private record Line(Item part, Value quantity) {}

  private final Map<List<Value>, Item> items = new HashMap<>();
  private final MemoryAccount memory;

  QuantityTotals(Value product, Value maker, MemoryAccount memory) {
    this.memory = memory;
    item(product, maker).total = Value.of(1);
  }

  @Override
  public List<String> columns() {
    return List.of("Part", "Maker", "Quantity");
  }

  @Override
  public boolean isOrdered() {
    return true;
  }

  @Override
  public void add(Row row) {
    Value[] line = row.values();
    if (line.length < 5) {
      return; // The form's query gives no lines of bills, and so there are no totals.
    }
    memory.reserve(LINE_BYTES + line[4].mostEncodedBytes());
    Item assembly = item(line[0], line[1]);
    Item part = item(line[2], line[3]);
    assembly.components.add(new Line(part, line[4]));
    part.assemblies.add(assembly);
    part.unfinishedLines++;
  }

  /** The sum of some of the lines would be a wrong number, so an incomplete answer gives none. */
  @Override
  public Stream<Value[]> rows(List<Missing> missing) {
    if (!missing.isEmpty()) {
      return Stream.empty();
    }
    var finished = new ArrayDeque<Item>();
    items.values().stream().filter(item -> item.unfinishedLines == 0).forEach(finished::add);
    while (finished.poll() instanceof Item assembly) {
      for (Line line : assembly.components) {
        line.part.total = sum(line.part.total, assembly.total, line.quantity);
        if (--line.part.unfinishedLines == 0) {
          finished.add(line.part);
        }
      }
    }
    return items.values().stream()
        .filter(item -> !item.assemblies.isEmpty())
        .sorted(BY_NAME)
        .map(item -> new Value[] {item.part, item.maker, quantity(item)});
  }

  /** Rounds as a product in a rule is rounded. Null if that is no number in range. */
  private static @Nullable Numeric sum(
      @Nullable Numeric soFar, @Nullable Numeric times, Value each) {
    if (soFar == null || times == null || !(each instanceof Numeric quantity)) {
      return null;
    }
    if (quantity.toBigDecimal().signum() < 0) {
      return null; // Or one supplier could cancel what another's bill needs.
    }
    BigDecimal more = times.toBigDecimal().multiply(quantity.toBigDecimal());
    return Numeric.exactly(
        soFar.toBigDecimal().add(more.setScale(Numeric.MAX_PLACES, RoundingMode.HALF_EVEN)));
  }

  private static Value quantity(Item item) {
    if (item.unfinishedLines > 0) {
      return Value.of("no total: %.200s contains itself".formatted(loopAbove(item).part));
    }
    return item.total == null
        ? Value.of("no total: a quantity is negative or too large")
        : item.total;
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

  private Item item(Value part, Value maker) {
    return items.computeIfAbsent(
        List.of(part, maker),
        _ -> {
          memory.reserve((long) ITEM_BYTES + part.mostEncodedBytes() + maker.mostEncodedBytes());
          return new Item(part, maker);
        });
  }
}
