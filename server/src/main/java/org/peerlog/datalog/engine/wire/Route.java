package org.peerlog.datalog.engine.wire;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/**
 * Which copy of each peer an attempt uses. Every site works it out alike, so one attempt meets one
 * copy.
 *
 * @param down nodes that are not to be used
 * @param suspected nodes that are silent just now, to be used only where there is no other choice
 * @param shunned nodes that gave trouble of late, and are next to last
 * @param unavailable single copies that are not to be used, by {@link #copy}
 */
public record Route(
    int originNode,
    int originPeer,
    IntSet down,
    IntSet suspected,
    IntSet shunned,
    LongSet unavailable) {
  /** No copy may be used. */
  public static final int NOWHERE = -1;

  private static final int SHUNNED = 3;
  private static final int UNUSABLE = Integer.MAX_VALUE;

  public static long copy(int peer, int node) {
    return (long) peer << Integer.SIZE | node;
  }

  public int nodeOf(Peer peer) {
    if (peer.id() == originPeer) {
      return originNode;
    }
    if (peer.hasThreeCopies()) {
      return nodeAmongThree(peer);
    }
    int primary = cost(peer, peer.primary());
    int replica = cost(peer, peer.replica());
    return replica < primary ? peer.replica() : primary < UNUSABLE ? peer.primary() : NOWHERE;
  }

  /** A replica must ask another copy before it answers, so a primary that is well is preferred. */
  private int nodeAmongThree(Peer peer) {
    int primary = cost(peer, peer.primary());
    if (primary < SHUNNED) {
      return peer.primary();
    }
    int first = cost(peer, peer.replica());
    int second = cost(peer, peer.secondReplica());
    if (Math.min(first, second) < primary) {
      return second < first ? peer.secondReplica() : peer.replica();
    }
    return primary < UNUSABLE ? peer.primary() : NOWHERE;
  }

  /**
   * A peer's two nodes are neighbours in the directory. Keeping to those of the origin's parity
   * therefore halves the nodes that a query touches, and still spreads a hub's load over both of
   * its copies.
   */
  private int cost(Peer peer, int node) {
    if ((!down.isEmpty() && down.contains(node))
        || (!unavailable.isEmpty() && unavailable.contains(copy(peer.id(), node)))) {
      return UNUSABLE;
    }
    if (!suspected.isEmpty() && suspected.contains(node)) {
      return 4;
    }
    if (!shunned.isEmpty() && shunned.contains(node)) {
      return SHUNNED;
    }
    return node == originNode ? 0 : 1 + ((node ^ originNode) & 1);
  }

  void writeTo(ByteWriter out) {
    out.putVarint(originNode).putVarint(originPeer);
    writeNodes(down, out);
    writeNodes(suspected, out);
    writeNodes(shunned, out);
    out.putVarint(unavailable.size());
    unavailable.forEach(out::putVarint);
  }

  /** The sets are trees, since a member could choose keys that collide in a table. */
  static Route readFrom(ByteReader in) {
    int originNode = in.getInt(Codec.MAX_NODE);
    int originPeer = in.getInt();
    IntSet down = readNodes(in);
    IntSet suspected = readNodes(in);
    IntSet shunned = readNodes(in);
    LongSet unavailable = new LongAVLTreeSet();
    for (int left = in.getCount(); left > 0; left--) {
      unavailable.add(in.getVarint());
    }
    return new Route(originNode, originPeer, down, suspected, shunned, unavailable);
  }

  private static void writeNodes(IntSet nodes, ByteWriter out) {
    out.putVarint(nodes.size());
    nodes.forEach(out::putVarint);
  }

  private static IntSet readNodes(ByteReader in) {
    IntSet nodes = new IntAVLTreeSet();
    for (int left = in.getCount(); left > 0; left--) {
      nodes.add(in.getInt(Codec.MAX_NODE));
    }
    return nodes;
  }
}
