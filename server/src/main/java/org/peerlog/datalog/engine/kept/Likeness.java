package org.peerlog.datalog.engine.kept;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * Says that the records of one second call are nearly always those of another, so that one kept
 * record serves both. It is only a guess, and a wrong one costs time.
 *
 * @param relation the other's
 * @param column of a record's first answer, in which the two differ by a value that is the same for
 *     all of a giver's subgoals; or {@link #NO_COLUMN}
 */
public record Likeness(String relation, int column) {
  public static final int NO_COLUMN = -1;

  /** That record's value in the column. Null if it has none, or is damaged. */
  public @Nullable Row valueIn(Row record) {
    try {
      Row first = firstAnswerOf(record);
      ByteReader in = first.reader();
      for (int i = 0; i < column; i++) {
        in.skipValue();
      }
      int from = in.position();
      in.skipValue();
      return new Row(record.bytes(), from, in.position());
    } catch (MalformedException _) {
      return null;
    }
  }

  /** Appends that record with another value in the column. Returns false if it has none. */
  public boolean writeWith(Row record, Row value, ByteWriter out) {
    if (!(valueIn(record) instanceof Row old)) {
      return false;
    }
    Row first = firstAnswerOf(record);
    int answersEnd = record.reader().getRow(new Row()).to();
    byte[] bytes = record.bytes();
    int answers = out.beginRow();
    out.putVarint(first.length() - old.length() + value.length())
        .putRaw(bytes, first.from(), old.from() - first.from())
        .putRaw(value)
        .putRaw(bytes, old.to(), answersEnd - old.to());
    var _ = out.endRow(answers);
    out.putRaw(bytes, answersEnd, record.to() - answersEnd);
    return true;
  }

  private static Row firstAnswerOf(Row record) {
    return record.reader().getRow(new Row()).reader().getRow(new Row());
  }
}
