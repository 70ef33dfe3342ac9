/**
 * One RocksDB: its folder, its settings, its key spaces and its failures. Knows nothing of facts.
 * Start at {@link org.peerlog.peer.store.rocks.database.Database}.
 */
package org.peerlog.peer.store.rocks.database;
