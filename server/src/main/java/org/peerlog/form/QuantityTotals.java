package org.peerlog.form;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Missing;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.Numeric;
import org.peerlog.value.Row;
import org.peerlog.value.Value;

/**
 * Adds up how many of each part one product needs, from the lines of all the bills that it reaches.
 * A line begins with an assembly, its maker, a part, its maker, the quantity and the supplier.
 *
 * <p>A part's total is the sum, over the lines that list it, of the line's quantity times the total
 * of the line's assembly. So a part is finished only after all its assemblies, and a sub-assembly
 * that two branches share counts for both. A part on a loop, or inside one that is, is never
 * finished: it has no total, and its row says so.
 *
 * <p>Every part must be raw, or be bought only from non-members, or have a bill that leads to such
 * a part. Any other could contain anything, and so then no part has a total.
 */
final class QuantityTotals implements Summary {
  // Estimates of the heap, apart from the names.
  private static final int ITEM_BYTES = 600;
  private static final int LINE_BYTES = 96;

  /** Totals are rounded to 18 places only when shown. Kept whole, they would grow at each level. */
  private static final MathContext WORKING_DIGITS = new MathContext(120, RoundingMode.HALF_EVEN);

  /** A number of this many digits before its point, or zeros after it, is out of range or is 0. */
  private static final int MOST_DIGITS = 20;

  private static final Value LINE = Value.of(0);
  private static final String SUPPLIER = "Supplier";

  private static final Comparator<Item> BY_NAME =
      Comparator.comparing((Item item) -> item.part).thenComparing(item -> item.maker);

  private static final class Item {
    final Value part;
    final Value maker;
    final List<Line> components = new ArrayList<>(0);
    final List<Item> assemblies = new ArrayList<>(1);

    /** Null if a quantity above it is negative, or is no number. */
    @Nullable BigDecimal total = BigDecimal.ZERO;

    boolean isRaw;

    /** One buyer's word that it has the part from a non-member says nothing of another's line. */
    boolean isFromMember;

    boolean isTraced;
    int unfinishedLines;
    @Nullable Item loop;

    Item(Value part, Value maker) {
      this.part = part;
      this.maker = maker;
    }
  }

  private record Line(Item part, Value quantity) {}

  private final Map<List<Value>, Item> items = new HashMap<>();
  private final Predicate<Value> isMember;
  private final MemoryAccount memory;

  QuantityTotals(Value product, Value maker, Predicate<Value> isMember, MemoryAccount memory) {
    this.isMember = isMember;
    this.memory = memory;
    Item root = item(product, maker);
    root.total = BigDecimal.ONE;
    root.isFromMember = true;
  }

  /**
   * Extends a query whose rows are lines, so that it also asks each part's maker whether the part
   * is raw. The first column says which a row is.
   *
   * @param columns the variables of the body. One called {@code Supplier} says who sold the part.
   *     It is known by its name, or any other column might excuse a part from having a bill.
   */
  static String query(String body, List<String> columns, Value product) {
    String maker = columns.get(3);
    String supplier = columns.indexOf(SUPPLIER) >= 5 ? SUPPLIER : maker;
    List<String> rest = columns.stream().skip(5).filter(name -> !name.equals(SUPPLIER)).toList();
    List<String> line = new ArrayList<>(columns.subList(0, 5));
    line.add(supplier);
    line.addAll(rest);
    return """
    form_part(%1$s, self).
    form_part(%2$s, %3$s) :- %4$s, %5$s = %3$s.
    form_row(0, %6$s) :- %4$s.
    form_row(1, P, M, B, %7$s) :- form_part(P, M), evidence@M(P, _, B, _, _, _, _).
    ?- form_row(%8$s).\
    """
        .formatted(
            Form.constant(product),
            columns.get(2),
            maker,
            body,
            supplier,
            String.join(", ", line),
            String.join(", ", Collections.nCopies(line.size() - 3, "0")),
            IntStream.rangeClosed(0, line.size()).mapToObj(i -> "C" + i).collect(joining(", ")));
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
    Value[] line = new Row().wrap(row).dropFirst(1).values();
    if (!row.reader().getValue().equals(LINE)) {
      item(line[0], line[1]).isRaw |= Evidence.meansRaw(line[2]);
      return;
    }
    memory.reserve(LINE_BYTES + line[4].mostEncodedBytes());
    Item assembly = item(line[0], line[1]);
    Item part = item(line[2], line[3]);
    assembly.components.add(new Line(part, line[4]));
    part.assemblies.add(assembly);
    part.unfinishedLines++;
    part.isFromMember |= line[5].equals(line[3]) || isMember.test(line[5]);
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
    Item unknown = withUnknownContents();
    return items.values().stream()
        .filter(item -> !item.assemblies.isEmpty() || item == unknown)
        .sorted(BY_NAME)
        .map(item -> new Value[] {item.part, item.maker, quantity(item, unknown)});
  }

  /** A part that leads to nothing raw or bought, if there is one: for choice, one with no bill. */
  private @Nullable Item withUnknownContents() {
    var traced = new ArrayDeque<Item>();
    items.values().stream().filter(item -> item.isRaw || !item.isFromMember).forEach(traced::add);
    while (traced.poll() instanceof Item part) {
      if (!part.isTraced) {
        part.isTraced = true;
        traced.addAll(part.assemblies);
      }
    }
    return items.values().stream()
        .filter(item -> !item.isTraced)
        .min(
            Comparator.comparing((Item item) -> !item.components.isEmpty())
                .thenComparing(item -> item.unfinishedLines == 0)
                .thenComparing(BY_NAME))
        .orElse(null);
  }

  private static @Nullable BigDecimal sum(
      @Nullable BigDecimal soFar, @Nullable BigDecimal times, Value each) {
    if (soFar == null || times == null || !(each instanceof Numeric quantity)) {
      return null;
    }
    if (quantity.toBigDecimal().signum() < 0) {
      return null; // Or one supplier could cancel what another's bill needs.
    }
    BigDecimal more = times.multiply(quantity.toBigDecimal(), WORKING_DIGITS);
    return more.signum() == 0
        ? soFar
        : soFar.signum() == 0 ? more : soFar.add(more, WORKING_DIGITS);
  }

  /**
   * Null if it is out of range. A long chain's total may have an exponent too large to write out.
   */
  private static @Nullable Numeric rounded(BigDecimal total) {
    int digits = total.precision() - total.scale();
    if (Math.abs(digits) >= MOST_DIGITS) {
      return digits < 0 ? Value.of(0) : null;
    }
    return Numeric.exactly(total.setScale(Numeric.MAX_PLACES, RoundingMode.HALF_EVEN));
  }

  private static Value quantity(Item item, @Nullable Item unknown) {
    if (item.unfinishedLines > 0) {
      return Value.of("no total: %.200s contains itself".formatted(loopAbove(item).part));
    }
    Numeric total = item.total == null ? null : rounded(item.total);
    if (total == null) {
      return Value.of("no total: a quantity is negative or too large");
    }
    if (unknown == null) {
      return total;
    }
    String why =
        unknown.components.isEmpty() ? "has no bill and is not raw" : "leads to nothing raw";
    return Value.of(
        "no total: at least %s, but %.200s from %.200s %s"
            .formatted(total, unknown.part, unknown.maker, why));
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
