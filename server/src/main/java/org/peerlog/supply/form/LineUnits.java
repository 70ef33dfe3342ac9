package org.peerlog.supply.form;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.UnitNames;

/**
 * The units of the lines that a total adds up, and those that the bills are for. With none, it is
 * pieces.
 */
final class LineUnits {
  /** After its assembly, a unit comes as a part, a supplier and the unit. */
  static final int COLUMNS = 3;

  private static final int ENTRY_BYTES = 256;
  private static final List<String> PIECES = List.of("");

  /** In place of a part and a supplier: the unit is that of which the bill makes one. */
  private static final Value WHOLE_BILL = Value.of(0);

  /** In place of a supplier: the row has no unit, but what the quantity was divided by. */
  private static final Value DIVISOR = Value.of(1);

  private record Key(int assembly, Value part, Value supplier) implements Comparable<Key> {
    /** Suppliers choose the names, and so could make their hashes collide. */
    @Override
    public int compareTo(Key other) {
      int order = Integer.compare(assembly, other.assembly);
      order = order != 0 ? order : part.compareTo(other.part);
      return order != 0 ? order : supplier.compareTo(other.supplier);
    }
  }

  private final Parts parts;
  private final MemoryAccount memory;
  private final Map<Key, List<String>> units = new HashMap<>();
  private final Map<Key, Divisors> divisors = new HashMap<>();

  /** By line, where that is not the part's maker. */
  private final Int2ObjectMap<Value> suppliers = new Int2ObjectOpenHashMap<>();

  LineUnits(Parts parts, MemoryAccount memory) {
    this.parts = parts;
    this.memory = memory;
  }

  boolean isEmpty() {
    return units.isEmpty();
  }

  void add(Row unit, int assembly) {
    memory.reserve(ENTRY_BYTES + 2L * unit.length());
    Value[] cells = unit.values(COLUMNS);
    var key = new Key(assembly, cells[0], cells[1]);
    if (cells[1].equals(DIVISOR) && cells[2] instanceof Numeric divisor) {
      divisors.computeIfAbsent(key, _ -> new Divisors()).add(divisor.toBigDecimal());
    } else {
      units
          .computeIfAbsent(key, _ -> new ArrayList<>(1))
          .add(UnitNames.canonical(cells[2].toString()));
    }
  }

  /** A line's quantity as it was before a load rounded it. */
  BigDecimal unrounded(BigDecimal quantity, int assembly, int part, MathContext digits) {
    return !divisors.isEmpty()
            && divisors.get(new Key(assembly, parts.nameOf(part), DIVISOR))
                instanceof Divisors known
        ? known.unrounded(quantity, digits)
        : quantity;
  }

  void setSupplier(int line, Value supplier) {
    memory.reserve(ENTRY_BYTES / 4L + supplier.mostEncodedBytes());
    suppliers.put(line, supplier);
  }

  /** The units of these lines for a part, each with the first assembly that has it. */
  NavigableMap<String, Integer> of(int part, IntStream lines, IntUnaryOperator assemblyOf) {
    Value name = parts.nameOf(part);
    Value maker = parts.makerOf(part);
    var assemblies = new TreeMap<String, Integer>();
    lines
        .mapToObj(
            line -> new Key(assemblyOf.applyAsInt(line), name, suppliers.getOrDefault(line, maker)))
        .distinct()
        .forEach(
            key -> {
              for (String unit : units.getOrDefault(key, PIECES)) {
                assemblies.merge(unit, key.assembly, (a, b) -> parts.compare(a, b) < 0 ? a : b);
              }
            });
    return assemblies;
  }

  /** Names two lines for the part whose units differ. Null if they all agree. */
  @Nullable String conflict(int part, NavigableMap<String, Integer> given) {
    return given.size() < 2 ? null : contrast(part, given, describe(given.lastEntry()));
  }

  /** Null if the part's bill is for the one unit that its lines have. */
  @Nullable String conflictWithBill(int part, NavigableMap<String, Integer> given) {
    if (given.isEmpty()) {
      return null;
    }
    var key = new Key(part, WHOLE_BILL, WHOLE_BILL);
    String piece = units.containsKey(key) ? "piece" : "piece, as bill_unit has no row for it";
    return units.getOrDefault(key, PIECES).stream()
        .filter(unit -> !given.containsKey(unit))
        .min(Comparator.naturalOrder())
        .map(
            unit ->
                "%.200s's bill for it is for one %.40s"
                    .formatted(parts.makerOf(part), unit.isEmpty() ? piece : unit))
        .map(bill -> contrast(part, given, bill))
        .orElse(null);
  }

  private String contrast(int part, NavigableMap<String, Integer> given, String other) {
    String conflict =
        "%.200s has %s, but %s".formatted(parts.nameOf(part), describe(given.firstEntry()), other);
    memory.reserve(2L * conflict.length());
    return conflict;
  }

  private String describe(Map.Entry<String, Integer> use) {
    return "%s in %.200s from %.200s"
        .formatted(
            UnitNames.describe(use.getKey()),
            parts.nameOf(use.getValue()),
            parts.makerOf(use.getValue()));
  }
}
