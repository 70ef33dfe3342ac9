package org.peerlog.datalog.engine.path;

import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/**
 * A link's public id, and the 128-bit secret from which its tickets are made. Only its own peer and
 * its callers have the secret, and they know its binding anyway.
 */
public record LinkKey(long id, long high, long low) {
  ByteWriter writeTo(ByteWriter out) {
    return out.putLong(id).putLong(high).putLong(low);
  }

  static LinkKey readFrom(ByteReader in) {
    return new LinkKey(in.getLong(), in.getLong(), in.getLong());
  }
}
