package org.peerlog.datalog.engine.wire;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/**
 * The origin's choice of which of an attempt's calls go by way of itself.
 *
 * @param isDirect whether the batches of tables go straight to their callees, and not only those of
 *     thin chains
 * @param areHopsCheap whether the network is known to be fast, so that few paths are worth checking
 * @param directPeers those that only their true callers call, since they have refused a visit
 */
public record Pulling(boolean isDirect, boolean areHopsCheap, IntSet directPeers) {
  private static final int DIRECT = 1;
  private static final int CHEAP_HOPS = 2;

  /** Among so few nodes, direct calls still merge well. */
  public static final int FEW_NODES = 16;

  /**
   * Among many nodes, a site that is woken more often is where calls merge. Direct calls from there
   * would cost the origin more time in reports than they save it in hops.
   */
  private static final int DIRECT_REPORTS = 2;

  /** Only thin chains go directly. */
  public static final Pulling USUAL = new Pulling(false, false, IntSet.of());

  public Pulling withDirect(IntSet morePeers) {
    if (directPeers.containsAll(morePeers)) {
      return this;
    }
    IntSet all = new IntAVLTreeSet(directPeers);
    all.addAll(morePeers);
    return new Pulling(isDirect, areHopsCheap, all);
  }

  /** With how many of a site's first reports all its batches go straight to their callees. */
  public int directReports(int nodes) {
    if (!isDirect) {
      return 0;
    }
    return nodes <= FEW_NODES ? Integer.MAX_VALUE : DIRECT_REPORTS;
  }

  void writeTo(ByteWriter out) {
    out.putByte((isDirect ? DIRECT : 0) | (areHopsCheap ? CHEAP_HOPS : 0))
        .putVarint(directPeers.size());
    directPeers.forEach(out::putVarint);
  }

  static Pulling readFrom(ByteReader in) {
    int flags = in.getInt(DIRECT | CHEAP_HOPS);
    // A member could choose keys that collide in a table.
    var pulling =
        new Pulling((flags & DIRECT) != 0, (flags & CHEAP_HOPS) != 0, new IntAVLTreeSet());
    for (int left = in.getCount(); left > 0; left--) {
      pulling.directPeers.add(in.getInt());
    }
    return pulling;
  }
}
