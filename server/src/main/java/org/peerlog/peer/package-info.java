/**
 * What keeps a peer's data: RocksDB, replication, the links between nodes, keys, membership and
 * tokens. It uses {@code datalog}.
 */
package org.peerlog.peer;
