/**
 * What spares a read from RocksDB. A lookup tries a {@code HashIndex} file, and whatever that can't
 * answer goes through the {@code ScanCache}. Neither is ever invalidated: each knows the version
 * that it was made at, and the {@link org.peerlog.peer.store.rocks.read.ChangeFeed} says whether it
 * holds at the reader's. Start there.
 */
package org.peerlog.peer.store.rocks.read;
