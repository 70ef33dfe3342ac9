package org.peerlog.supply.feed.csv;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Map;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Value;

/**
 * Refuses to add up lines that a column of {@code only} tells apart, such as those of two plants or
 * of two alternative bills. It holds two hashes for each line and such column.
 */
final class SummedLines {
  private static final int ENTRY_BYTES = 64;

  private final Long2LongMap values = new Long2LongOpenHashMap();

  /**
   * @param line what equal lines share
   * @param fields by their columns' names
   */
  void check(long line, Map<String, String> fields) {
    fields.forEach(
        (column, field) -> {
          long key = IndentedBills.hash(Value.of(line), Value.of(column));
          long value = IndentedBills.hash(Value.of(field));
          if (!values.containsKey(key)) {
            Fuel.spend(0, ENTRY_BYTES);
            values.put(key, value);
          } else if (values.get(key) != value) {
            throw new BadFieldException(
                ("repeated = sum would add this line to one whose %s is not \"%s\"; take just one"
                        + " of those values, or if both lines count, name %1$s in ignore too")
                    .formatted(column, field));
          }
        });
  }
}
