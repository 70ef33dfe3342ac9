package org.peerlog.datalog.engine.origin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SecretSeed;

/**
 * Does for {@link KeyedRows} what {@link DistinctRows} does for other rows, in eight bytes a key.
 *
 * <p>Invariant: only the first row that has a key is given by that key. A later one is a repeat if
 * it has the same secret hash, and otherwise is an ordinary row. A peer that made two of its rows
 * hash alike would only withhold the second, as it can anyway.
 */
final class DistinctKeyedRows {
  private static final long NO_ROW = 0;
  private static final long ORDINARY_ROWS = 2;
  private static final long KEY_BYTES = Long.BYTES + 1;

  /** A shorter array grows faster, since copying it costs more than its memory does. */
  private static final int SMALL_KEYS = 4096;

  private final MemoryAccount memory;

  /** By key, one of the two constants, or else a hash, which is odd. */
  private long[] firstRows = {};

  /** The keys whose rows a forgotten walk gave, and the present one has not found. */
  private final BitSet lackedByWalk = new BitSet(0);

  /** Those of them that the present attempt's tables have not found either. */
  private final BitSet lacked = new BitSet(0);

  DistinctKeyedRows(MemoryAccount memory) {
    this.memory = memory;
  }

  void startAttempt() {
    lacked.clear();
    lacked.or(lackedByWalk);
  }

  /** Later attempts will not go on with the walk, and so must find its rows again. */
  void forgetWalk() {
    for (int key = 0; key < firstRows.length; key++) {
      lackedByWalk.set(key, (firstRows[key] & 1) != 0);
    }
    lacked.or(lackedByWalk);
  }

  /** Returns whether this row of the walk is the key's first, and so is to be given by its key. */
  boolean addFirst(int key, Row rest) {
    if (firstRowOf(key) != NO_ROW) {
      return false;
    }
    firstRows[key] = hashOf(rest);
    return true;
  }

  /** Leaves out those that have been given by their keys. */
  List<Row> others(List<Row> rows, boolean areOfWalk, KeyedRows keyed) {
    List<Row> others = new ArrayList<>(rows.size());
    Row kind = keyed.kind();
    Row[] view = {new Row()};
    var number = new int[1];
    for (Row row : rows) {
      if (row.hasAt(0, kind)) {
        view[0].wrap(row.bytes(), row.from() + kind.length(), row.to());
        int restFrom = view[0].keepFirst(KeyedRows.KEY_COLUMNS).to();
        keyed.number(view, 1, number);
        long first = firstRowOf(number[0]);
        if (first == NO_ROW) {
          firstRows[number[0]] = ORDINARY_ROWS;
        } else if (first == hashOf(view[0].wrap(row.bytes(), restFrom, row.to()))) {
          lacked.clear(number[0]);
          if (areOfWalk) {
            lackedByWalk.clear(number[0]);
          }
          continue;
        }
      }
      others.add(row);
    }
    return others;
  }

  /** Whether the present attempt has found every row that earlier ones did. */
  boolean areAllOfThisAttempt() {
    return lacked.isEmpty();
  }

  private long firstRowOf(int key) {
    if (key >= firstRows.length) {
      int length = Math.max(64, key < SMALL_KEYS ? 3 * key : key + key / 2);
      memory.reserve(KEY_BYTES * (length - firstRows.length));
      firstRows = Arrays.copyOf(firstRows, length);
    }
    return firstRows[key];
  }

  private static long hashOf(Row rest) {
    return rest.hash(SecretSeed.VALUE) | 1;
  }
}
