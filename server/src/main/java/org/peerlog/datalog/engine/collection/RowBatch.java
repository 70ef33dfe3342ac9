package org.peerlog.datalog.engine.collection;

import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;

/** A few rows that join a {@link RowSet} together, since in a large one each waits for memory. */
public final class RowBatch {
  public static final int SIZE = 32;

  private final ByteWriter bytes = new ByteWriter(0);
  private final Row[] rows = new Row[SIZE];
  private final int[] numbers = new int[SIZE];
  private int size;

  /** Copies a row that is in two pieces. Returns whether the batch is now full. */
  public boolean add(Row first, Row second) {
    int start = bytes.size();
    bytes.putRaw(first).putRaw(second);
    return endRow(start);
  }

  /** Copies a row. Returns whether the batch is now full. */
  public boolean add(byte[] source, int from, int to) {
    int start = bytes.size();
    bytes.putRaw(source, from, to - from);
    return endRow(start);
  }

  public int size() {
    return size;
  }

  /** Empties the batch into the set, with no tag, and returns how many rows it had. */
  public int addTo(RowSet set) {
    int count = size;
    clear();
    set.addAll(rows, count, numbers);
    return count;
  }

  /** After {@link #addTo}, the number that the row in that place has there. */
  public int number(int place) {
    return numbers[place];
  }

  public void clear() {
    size = 0;
    bytes.clear();
  }

  private boolean endRow(int start) {
    if (rows[size] == null) {
      rows[size] = new Row();
    }
    rows[size].wrap(bytes.array(), start, bytes.size());
    return ++size == SIZE || bytes.size() > SizeLimits.TEXT_BYTES;
  }
}
