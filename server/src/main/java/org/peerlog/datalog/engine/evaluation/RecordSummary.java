package org.peerlog.datalog.engine.evaluation;

import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * What the disclosure log needs of a whole record, and the outline of its {@link Basis}. It has no
 * value in it, so most records of a peer share a few. An instance is a view.
 */
public final class RecordSummary {
  private final ByteReader in = Row.EMPTY.reader();
  private final Row packedCounts = new Row();
  private int callCount;
  private int answerCount;
  private boolean hasUncalled;

  /** The outline is to follow, if the record has a basis. */
  static ByteWriter write(SubgoalRecord record, ByteWriter out) {
    int calls = 0;
    for (record.rewind(); record.nextCall(); ) {
      calls++;
    }
    out.putByte(record.hasUncalled() ? 1 : 0);
    return out.putVarint(calls).putVarint(record.answerCount()).putRow(record.packedCounts());
  }

  /** Returns a reader of the outline. */
  ByteReader read(Row summary) {
    hasUncalled = in.wrap(summary).getByte() != 0;
    callCount = in.getInt();
    answerCount = in.getInt();
    in.getRow(packedCounts);
    return in;
  }

  /** See {@link SubgoalRecord#hasUncalled}. */
  public boolean hasUncalled() {
    return hasUncalled;
  }

  public int callCount() {
    return callCount;
  }

  public int answerCount() {
    return answerCount;
  }

  /** See {@link PackedRows#writeCounts}. */
  Row packedCounts() {
    return packedCounts;
  }
}
