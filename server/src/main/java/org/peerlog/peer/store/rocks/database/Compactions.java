package org.peerlog.peer.store.rocks.database;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/**
 * The merges that we ask one database for. RocksDB's own wait for a dozen runs of a size, so that a
 * load rewrites each fact once. That leaves a tail of small runs, each of which slows every lookup,
 * and it never gets round to what a sweep has dropped. Both merges block, for one thread.
 */
public final class Compactions {
  private static final Duration QUIET = Duration.ofSeconds(3);
  private static final int FEWEST_IN_A_TAIL = 4;

  /** Some seconds of work, which closing the database must wait for. */
  private static final long LARGEST_TAIL_BYTES = 256 << 20;

  private final Database database;
  private final CompactRangeOptions whole = new CompactRangeOptions();
  private long flushedBytes;
  private long lastFlushNanos;
  private boolean mayHaveTail;
  private boolean isCancelled;

  Compactions(Database database) {
    this.database = database;
    whole.setCanceled(false);
  }

  synchronized void flushed(long bytes) {
    flushedBytes += bytes;
    lastFlushNanos = System.nanoTime();
    mayHaveTail = true;
  }

  /**
   * Once flushes have ceased, merges the newest runs. It rewrites no more than has been flushed
   * since the last time, so a trickle of writes never has a large run rewritten.
   */
  public void mergeTail(long nowNanos) {
    long budget;
    synchronized (this) {
      if (!mayHaveTail || nowNanos - lastFlushNanos < QUIET.toNanos()) {
        return;
      }
      mayHaveTail = false;
      budget = Math.min(flushedBytes, LARGEST_TAIL_BYTES);
    }
    database.call(
        db -> {
          List<String> tail = tail(db, budget);
          if (tail.size() >= FEWEST_IN_A_TAIL) {
            merge(db, tail);
          }
          return tail;
        });
  }

  private List<String> tail(RocksDB db, long budget) {
    var newestFirst = new ArrayList<>(db.getColumnFamilyMetaData().levels().getFirst().files());
    newestFirst.sort(Comparator.comparingLong(SstFileMetaData::largestSeqno).reversed());
    List<String> tail = new ArrayList<>();
    long bytes = 0;
    for (SstFileMetaData file : newestFirst) {
      bytes += file.size();
      if (bytes > budget) {
        break;
      }
      if (file.beingCompacted()) {
        flushed(0); // Look again when RocksDB has done.
        return List.of();
      }
      tail.add(file.fileName());
    }
    return tail;
  }

  private void merge(RocksDB db, List<String> files) throws RocksDBException {
    try (var options = new CompactionOptions().setCompression(CompressionType.LZ4_COMPRESSION)) {
      db.compactFiles(options, files, 0, -1, null);
      synchronized (this) {
        flushedBytes = 0;
      }
    } catch (RocksDBException e) {
      throwIfOfTheDisk(e); // Or else RocksDB has taken one of the files meanwhile.
    }
  }

  /** Rewrites all the facts as one run, without what has been deleted or replaced. */
  public void mergeAll() {
    database.call(
        db -> {
          try {
            for (ColumnFamilyHandle family : database.factFamilies()) {
              db.compactRange(family, null, null, whole);
            }
          } catch (RocksDBException e) {
            throwIfOfTheDisk(e); // Or else it was cancelled.
          }
          return db;
        });
  }

  private static void throwIfOfTheDisk(RocksDBException e) throws RocksDBException {
    Status.Code code = e.getStatus() == null ? Status.Code.IOError : e.getStatus().getCode();
    if (code == Status.Code.IOError || code == Status.Code.Corruption) {
      throw e;
    }
  }

  /** Cuts {@link #mergeAll} short. */
  synchronized void cancel() {
    if (!isCancelled) {
      isCancelled = true;
      whole.setCanceled(true);
    }
  }

  /** Once no merge is running. */
  void close() {
    whole.close();
  }
}
