package org.peerlog.datalog.value;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Rows at the start of an array, each as {@link ByteWriter#putRow} writes it. They are passed on
 * together, with no object for each. Like a {@link Row}, a block does not own its array.
 */
public final class RowBlock {
  public static final RowBlock EMPTY = new RowBlock(Row.EMPTY.bytes(), 0, 0);

  private final byte[] bytes;
  private final int length;
  private final int count;

  public RowBlock(byte[] bytes, int length, int count) {
    this.bytes = bytes;
    this.length = length;
    this.count = count;
  }

  public byte[] bytes() {
    return bytes;
  }

  /** The number of bytes. */
  public int length() {
    return length;
  }

  /** The number of rows. */
  public int count() {
    return count;
  }

  /** A row is valid only during its call. */
  public void forEach(Consumer<Row> action) {
    var row = new Row();
    for (var in = new ByteReader(bytes, 0, length); in.remaining() > 0; ) {
      action.accept(in.getRow(row));
    }
  }

  /** Copies of the rows. */
  public List<Row> toList() {
    List<Row> rows = new ArrayList<>(count);
    forEach(row -> rows.add(row.copy()));
    return rows;
  }
}
