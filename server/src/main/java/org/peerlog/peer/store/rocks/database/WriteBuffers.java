package org.peerlog.peer.store.rocks.database;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the write buffers of all a node's databases within one budget, by flushing the fullest.
 * RocksDB's own manager flushes whichever is being written, so idle copies would keep the memory
 * while a busy one made tiny files.
 */
public final class WriteBuffers {
  private static final long WORTH_FLUSHING_BYTES = 256 << 10;
  private static final Duration IDLE = Duration.ofSeconds(2);

  private final long budgetBytes;
  private final long largestBytes;
  private final Set<Database> written = ConcurrentHashMap.newKeySet();
  private final AtomicLong totalBytes = new AtomicLong();

  WriteBuffers(long budgetBytes, long largestBytes) {
    this.budgetBytes = budgetBytes;
    this.largestBytes = largestBytes;
  }

  void wrote(Database database, long bytes) {
    written.add(database);
    totalBytes.addAndGet(bytes);
    if (database.bufferedBytes() > largestBytes) {
      flush(database);
    }
    if (totalBytes.get() > budgetBytes) {
      Database fullest = database;
      for (Database other : written) {
        fullest = other.bufferedBytes() > fullest.bufferedBytes() ? other : fullest;
      }
      flush(fullest);
    }
  }

  /** After a load, this gives back the memory, and makes reads and the next start faster. */
  public void flushIdle() {
    for (Database database : written) {
      if (database.bufferedBytes() > WORTH_FLUSHING_BYTES
          && System.nanoTime() - database.lastWriteNanos() > IDLE.toNanos()) {
        flush(database);
      }
    }
  }

  void forget(Database database, long bufferedBytes) {
    written.remove(database);
    totalBytes.addAndGet(-bufferedBytes);
  }

  private void flush(Database database) {
    totalBytes.addAndGet(-database.startFlush());
  }
}
