package org.peerlog.form;

import java.util.Iterator;
import java.util.stream.Stream;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Value;

/** Writes the rows of a {@link Summary} one by one. */
public interface RowCursor {
  boolean hasNext();

  /** Writes as {@link ByteWriter#putRow} does, and returns whether the row is a finding. */
  boolean writeNext(ByteWriter out);

  /**
   * @param resultColumn negative if the rows have no {@link Result}
   */
  static RowCursor over(Stream<Value[]> all, int resultColumn) {
    Iterator<Value[]> rows = all.iterator();
    return new RowCursor() {
      @Override
      public boolean hasNext() {
        return rows.hasNext();
      }

      @Override
      public boolean writeNext(ByteWriter out) {
        Value[] row = rows.next();
        out.putRow(row);
        return resultColumn >= 0 && row[resultColumn].equals(Result.FINDING.text());
      }
    };
  }
}
