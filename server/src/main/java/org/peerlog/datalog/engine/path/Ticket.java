package org.peerlog.datalog.engine.path;

import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/**
 * Shows that a query's calls really lead to one link. Its halves are the key to that link's reply,
 * and its proof starts the link.
 */
record Ticket(long high, long low, long proof) {
  static final int BYTES = 3 * Long.BYTES;

  ByteWriter writeTo(ByteWriter out) {
    return out.putLong(high).putLong(low).putLong(proof);
  }

  static Ticket readFrom(ByteReader in) {
    return new Ticket(in.getLong(), in.getLong(), in.getLong());
  }
}
