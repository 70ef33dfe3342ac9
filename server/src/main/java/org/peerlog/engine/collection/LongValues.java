package org.peerlog.engine.collection;

import org.peerlog.memory.Fuel;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Row;

/**
 * Keeps each long value of some rows once, so that a row needs only the value's number. A note of
 * 30 KB that is joined with 60,000 parts then takes 30 KB, and not 1.8 GB.
 *
 * <p>In a shortened row each column starts with a varint. An odd one holds a long value's number;
 * an even one holds the length of the value that follows it.
 */
final class LongValues {
  private static final int LONGEST_COPIED_BYTES = 256;

  private final RowSet values;

  LongValues(MemoryAccount memory) {
    values = new RowSet(memory);
  }

  Row shorten(Row row) {
    var out = new ByteWriter(64);
    for (ByteReader in = row.reader(); in.remaining() > 0; ) {
      int from = in.position();
      in.skipValue();
      var value = new Row(row.bytes(), from, in.position());
      if (value.length() > LONGEST_COPIED_BYTES) {
        out.putVarint(2L * RowSet.numberOf(values.add(0, value)) + 1);
      } else {
        out.putVarint(2L * value.length()).putRaw(value);
      }
    }
    return out.asRow();
  }

  Row restore(Row shortened) {
    int length = 0;
    for (ByteReader in = shortened.reader(); in.remaining() > 0; ) {
      length += next(in).length();
    }
    Fuel.spendOnBytes(length);
    var out = new ByteWriter(length);
    for (ByteReader in = shortened.reader(); in.remaining() > 0; ) {
      out.putRaw(next(in));
    }
    return out.asRow();
  }

  private Row next(ByteReader in) {
    int code = in.getInt();
    return code % 2 == 1 ? values.row(code / 2) : in.getRow(code / 2);
  }
}
