package org.peerlog.feed.csv;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.feed.UnitNames;
import org.peerlog.memory.Fuel;
import org.peerlog.value.KeyedHash;
import org.peerlog.value.Row;
import org.peerlog.value.Value;

/**
 * The unit of each part in one load's bills.
 *
 * <p>Invariant: a part has one unit. Otherwise it would have no total.
 */
final class PartUnits {
  private static final int ENTRY_BYTES = 64;

  private record Spelt(String file, String unit) {}

  /** By the hash of a part, its first line, with an index of {@link #spellings} in the top half. */
  private final Long2LongMap firstUses = new Long2LongOpenHashMap();

  private final List<Spelt> spellings = new ArrayList<>();
  private final Map<Spelt, Integer> indexes = new HashMap<>();

  /** Refuses a line that gives its part another unit than an earlier line did. */
  void check(Value part, Value maker, String unit, String file, int line) {
    long key = keyOf(part, maker);
    long first = firstUses.getOrDefault(key, -1);
    if (first < 0) {
      Fuel.spend(0, ENTRY_BYTES);
      long index = indexes.computeIfAbsent(new Spelt(file, unit), this::add);
      firstUses.put(key, (index << Integer.SIZE) | line);
      return;
    }
    Spelt earlier = spellings.get((int) (first >> Integer.SIZE));
    if (!unit.equals(earlier.unit)
        && !UnitNames.canonical(unit).equals(UnitNames.canonical(earlier.unit))) {
      throw new BadFieldException(
          ("%s has the unit \"%s\" here and \"%s\" on line %d%s, so its total would be wrong; give"
                  + " it one unit, or convert in the mapping file, as in"
                  + " bom.units { g = \"0.001 kg\" }")
              .formatted(
                  part,
                  unit,
                  earlier.unit,
                  (int) first,
                  earlier.file.equals(file) ? "" : " of " + earlier.file));
    }
  }

  /** In its canonical spelling, for a part that has been checked. */
  String unitOf(Value part, Value maker) {
    int index = (int) (firstUses.get(keyOf(part, maker)) >> Integer.SIZE);
    return UnitNames.canonical(spellings.get(index).unit);
  }

  private static long keyOf(Value part, Value maker) {
    return KeyedHash.of(Row.of(part, maker).copy().bytes());
  }

  private int add(Spelt spelling) {
    Fuel.spend(0, 2L * (ENTRY_BYTES + spelling.unit.length()));
    spellings.add(spelling);
    return spellings.size() - 1;
  }
}
