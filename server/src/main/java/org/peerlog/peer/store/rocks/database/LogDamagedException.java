package org.peerlog.peer.store.rocks.database;

import org.rocksdb.RocksDBException;

/**
 * A table of the log's column family is damaged. No fact is in those, so the store has not stopped:
 * it can give up its log, and go on.
 */
public final class LogDamagedException extends RuntimeException {
  LogDamagedException(RocksDBException cause) {
    super(cause.getMessage(), cause);
  }
}
