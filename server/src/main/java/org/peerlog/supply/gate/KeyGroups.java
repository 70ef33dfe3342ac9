package org.peerlog.supply.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.StagedRow;

/**
 * A cursor's rows, grouped by their first columns. Another cursor can be merged with it, so keys
 * must be asked for in rising order.
 */
final class KeyGroups {
  private final RowCursor cursor;
  private final int columns;
  private final RowMemory memory = new RowMemory();

  /** Whether the cursor is at a row that has not been taken. It moves only when it must. */
  private boolean hasRow;

  KeyGroups(RowCursor cursor) {
    this(cursor, 1);
  }

  KeyGroups(RowCursor cursor, int columns) {
    this.columns = columns;
    this.cursor = cursor;
  }

  boolean hasNext() {
    hasRow = hasRow || cursor.next();
    return hasRow;
  }

  /** The next group's key. */
  byte[] key() {
    var _ = hasNext();
    return cursor.sortKey(columns);
  }

  /** Whether a row has this key. The group is not taken. */
  boolean has(byte[] key) {
    int order = hasRow ? Arrays.compareUnsigned(key(), key) : -1;
    if (order < 0) {
      hasRow = cursor.nextWith(key);
      return hasRow && Arrays.equals(key(), key);
    }
    return order == 0;
  }

  /** All the rows with this key. Their memory is charged. */
  List<StagedRow> take(byte[] key) {
    List<StagedRow> rows = new ArrayList<>();
    for (long bytes = 0; has(key); hasRow = false) {
      rows.add(new StagedRow(cursor.row(), cursor.origin()));
      bytes += RowMemory.bytesOf(rows.getLast().row());
      memory.hold(bytes);
    }
    return rows;
  }

  /** The next row. */
  Value[] peek() {
    var _ = hasNext();
    return cursor.row();
  }

  /** Takes the next group, and gives only its first row. */
  StagedRow takeFirst() {
    var first = new StagedRow(peek(), cursor.origin());
    var _ = skip();
    return first;
  }

  /** Takes the next group, and gives only its size. */
  long skip() {
    long rows = 0;
    for (byte[] key = key(); hasRow && Arrays.equals(key(), key); rows++) {
      hasRow = cursor.next();
    }
    return rows;
  }
}
