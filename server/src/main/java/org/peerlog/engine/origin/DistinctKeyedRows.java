package org.peerlog.engine.origin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.peerlog.engine.api.KeyedRows;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.Row;
import org.peerlog.value.SecretSeed;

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

  /** By key. */
  final FoundRows found;

  private final MemoryAccount memory;

  /** By key, one of the two constants, or else a hash, which is odd. */
  private long[] firstRows = {};

  private int given;

  DistinctKeyedRows(MemoryAccount memory) {
    this.memory = memory;
    this.found = new FoundRows(memory);
  }

  /** Returns whether this row of the walk is the key's first, and so is to be given by its key. */
  boolean addFirst(int key, Row rest) {
    if (firstRowOf(key) != NO_ROW) {
      return false;
    }
    found.add(key, /* isOfWalk= */ true);
    firstRows[key] = hashOf(rest);
    given++;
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
          found.add(number[0], areOfWalk);
          continue;
        }
      }
      others.add(row);
    }
    return others;
  }

  /** Whether the present attempt has found every row that earlier ones did. */
  boolean areAllOfThisAttempt() {
    return found.count() == given;
  }

  private long firstRowOf(int key) {
    if (key >= firstRows.length) {
      int length = Math.max(64, key + key / 2);
      memory.reserve((long) Long.BYTES * (length - firstRows.length));
      firstRows = Arrays.copyOf(firstRows, length);
    }
    return firstRows[key];
  }

  private static long hashOf(Row rest) {
    return rest.hash(SecretSeed.VALUE) | 1;
  }
}
