package org.peerlog.datalog.engine.path;

import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/**
 * How far one peer's {@link ProbeRounds} have got, so that a restart does not begin them again.
 *
 * @param version the peer's, when this was noted
 * @param eighth that of the next round
 * @param nextAt the time of day at which that is due
 */
record ProbeProgress(int peer, long version, int roundsSinceLoad, int eighth, long nextAt) {
  ByteWriter writeTo(ByteWriter out) {
    return out.putVarint(peer)
        .putLong(version)
        .putVarint(roundsSinceLoad)
        .putVarint(eighth)
        .putLong(nextAt);
  }

  static ProbeProgress readFrom(ByteReader in) {
    return new ProbeProgress(in.getInt(), in.getLong(), in.getInt(), in.getInt(), in.getLong());
  }
}
