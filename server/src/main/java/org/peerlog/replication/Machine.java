package org.peerlog.replication;

/**
 * What holds a copy. A replacement has its predecessor's node number, and a machine can change its
 * key, so neither alone tells two apart.
 *
 * @param firstKey the fingerprint of the key that it had when it first held the peer
 * @param key the fingerprint of the key that it has now, by which an owner names it
 */
public record Machine(int node, String firstKey, String key) {
  boolean isSameAs(Machine other) {
    return node == other.node && (firstKey.equals(other.firstKey) || key.equals(other.key));
  }
}
