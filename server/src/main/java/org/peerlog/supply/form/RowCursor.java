package org.peerlog.supply.form;

import java.util.Iterator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Value;

/** Writes the rows of a {@link Summary} one by one. */
public interface RowCursor {
  boolean hasNext();

  /** Writes as {@link ByteWriter#putRow} does. Returns what the row counts as, if anything. */
  @Nullable Result writeNext(ByteWriter out);

  /** Says what a row counts as. The first row's previous one is empty. */
  interface Counting {
    @Nullable Result of(Value[] row, Value[] previous);
  }

  static RowCursor over(Stream<Value[]> all) {
    return over(all, (_, _) -> null);
  }

  static RowCursor over(Stream<Value[]> all, Counting counting) {
    Iterator<Value[]> rows = all.iterator();
    return new RowCursor() {
      private Value[] previous = {};

      @Override
      public boolean hasNext() {
        return rows.hasNext();
      }

      @Override
      public @Nullable Result writeNext(ByteWriter out) {
        Value[] row = rows.next();
        out.putRow(row);
        Result result = counting.of(row, previous);
        previous = row;
        return result;
      }
    };
  }
}
