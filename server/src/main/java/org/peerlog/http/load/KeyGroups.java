package org.peerlog.http.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.load.Origin;
import org.peerlog.store.load.RowCursor;
import org.peerlog.value.Value;

/** A cursor's rows, grouped by their first columns. Another cursor can be merged with it. */
final class KeyGroups {
  /** The origin is null for a row that is only stored. */
  record Line(Value[] row, @Nullable Origin origin) {}

  private final RowCursor cursor;
  private final int columns;
  private boolean hasRow;

  KeyGroups(RowCursor cursor) {
    this(cursor, 1);
  }

  KeyGroups(RowCursor cursor, int columns) {
    this.columns = columns;
    this.cursor = cursor;
    this.hasRow = cursor.next();
  }

  boolean hasNext() {
    return hasRow;
  }

  /** The next group's key, as {@link #take} wants it. */
  byte[] key() {
    return cursor.sortKey(columns);
  }

  /** The first rows with this key, if there are any. Keys must be asked for in rising order. */
  List<Line> take(byte[] key) {
    List<Line> lines = new ArrayList<>();
    for (; hasRow; hasRow = cursor.next()) {
      int order = Arrays.compareUnsigned(cursor.sortKey(columns), key);
      if (order > 0) {
        break;
      }
      if (order == 0 && lines.size() < StandardTables.MOST_ROWS_OF_A_KEY) {
        lines.add(new Line(cursor.row(), cursor.origin()));
      }
    }
    return lines;
  }
}
