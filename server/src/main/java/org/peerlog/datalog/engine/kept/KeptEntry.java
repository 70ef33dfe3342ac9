package org.peerlog.datalog.engine.kept;

import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * One record in a segment: its key, its <i>giver</i> (the peer whose subgoal it is), its length,
 * and its bytes. An instance is a cursor over a run of entries, which may be damaged.
 */
final class KeptEntry {
  static final int HEAD_BYTES = Long.BYTES + 2 * Integer.BYTES;

  /** No honest record is longer. */
  static final int MOST_RECORD_BYTES = 256 << 10;

  private final ByteReader in;
  int offset;
  long key;
  int giver;
  int length;

  KeptEntry(byte[] entries) {
    in = new ByteReader(entries);
  }

  static void write(ByteWriter out, long key, int giver, Row record) {
    out.putLong(key).putFixedInt(giver).putFixedInt(record.length()).putRaw(record);
  }

  /** Reads only the head. Returns false if no entry has such a one. */
  boolean readHead() {
    if (in.remaining() < HEAD_BYTES) {
      return false;
    }
    offset = in.position();
    key = in.getLong();
    giver = in.getFixedInt();
    length = in.getFixedInt();
    return length > 0 && length <= MOST_RECORD_BYTES;
  }

  /** Moves to the next whole entry. Returns false at the end, or at damage. */
  boolean next() {
    if (!readHead() || length > in.remaining()) {
      return false;
    }
    in.skip(length);
    return true;
  }

  int end() {
    return offset + HEAD_BYTES + length;
  }
}
