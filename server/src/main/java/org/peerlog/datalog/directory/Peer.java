package org.peerlog.datalog.directory;

import java.util.List;
import org.peerlog.datalog.value.Text;

/**
 * One member's facts and rules, and the nodes that hold its two or three copies. Peers and nodes
 * are known on the wire by small numbers, which the directory gives out and never reuses.
 *
 * @param secondReplica {@link #NO_NODE} unless the owner has placed one
 */
public record Peer(int id, Text name, int primary, int replica, int secondReplica) {
  public static final int NO_NODE = Integer.MIN_VALUE;

  /** With two copies. */
  public Peer(int id, Text name, int primary, int replica) {
    this(id, name, primary, replica, NO_NODE);
  }

  /**
   * @param nodes two or three, the primary's first
   */
  public static Peer on(int id, Text name, List<Integer> nodes) {
    return new Peer(
        id, name, nodes.get(0), nodes.get(1), nodes.size() > 2 ? nodes.get(2) : NO_NODE);
  }

  public boolean hasThreeCopies() {
    return secondReplica != NO_NODE;
  }

  public boolean livesOn(int node) {
    return node == primary || node == replica || node == secondReplica;
  }

  /** Whether that node has a copy without which a write may be acknowledged. */
  public boolean maySkip(int node) {
    return hasThreeCopies() && (node == replica || node == secondReplica);
  }

  /** The primary's first. */
  public List<Integer> nodes() {
    return hasThreeCopies() ? List.of(primary, replica, secondReplica) : List.of(primary, replica);
  }

  /** The nodes of the copies that are not on this one. */
  public List<Integer> othersThan(int node) {
    return nodes().stream().filter(other -> other != node).toList();
  }
}
