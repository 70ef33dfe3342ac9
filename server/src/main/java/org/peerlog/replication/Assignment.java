package org.peerlog.replication;

import java.util.Set;

/**
 * What one directory says of a copy.
 *
 * @param formerKeys the keys of the nodes that the peer has left
 * @param offKeys those of them that the owner has signed are off
 */
public record Assignment(
    long serial,
    int node,
    int partnerNode,
    String partnerKey,
    Set<String> formerKeys,
    Set<String> offKeys) {}
