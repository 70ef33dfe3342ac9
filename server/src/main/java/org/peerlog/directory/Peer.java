package org.peerlog.directory;

import org.peerlog.value.Text;

/**
 * One member's facts and rules, and the nodes that hold its two copies. Peers and nodes are known
 * on the wire by small numbers, which the directory gives out and never reuses.
 */
public record Peer(int id, Text name, int primary, int replica) {
  public boolean livesOn(int node) {
    return node == primary || node == replica;
  }

  /** The node of the copy that is not on {@code node}. */
  public int partnerOf(int node) {
    return node == primary ? replica : primary;
  }
}
