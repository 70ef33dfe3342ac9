/**
 * One RocksDB: its folder, its settings, its key spaces and its failures. Knows nothing of facts.
 * Start at {@link org.peerlog.store.rocks.database.Database}.
 */
package org.peerlog.store.rocks.database;
