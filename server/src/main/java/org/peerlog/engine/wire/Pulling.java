package org.peerlog.engine.wire;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;

/**
 * The origin's choice of which of an attempt's calls go by way of itself.
 *
 * @param isDirect whether all calls go straight to their callees, and not only those of thin chains
 * @param directPeers those that only their true callers call, since they have refused a visit
 */
public record Pulling(boolean isDirect, IntSet directPeers) {
  /** Only thin chains go directly. */
  public static final Pulling USUAL = new Pulling(false, IntSet.of());

  void writeTo(ByteWriter out) {
    out.putByte(isDirect ? 1 : 0).putVarint(directPeers.size());
    directPeers.forEach(out::putVarint);
  }

  static Pulling readFrom(ByteReader in) {
    // A member could choose keys that collide in a table.
    var pulling = new Pulling(in.getInt(1) == 1, new IntAVLTreeSet());
    for (int left = in.getCount(); left > 0; left--) {
      pulling.directPeers.add(in.getInt());
    }
    return pulling;
  }
}
