package org.peerlog.peer.store.rocks.database;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
 *
 * <p>A store is <i>tight</i> while the disk has no room to rewrite it. RocksDB may then keep
 * choosing a merge that {@link MergeRoom} refuses, so writes do not wait for its merges, and the
 * tail takes in what fits.
 */
public final class Compactions {
  private static final Duration QUIET = Duration.ofSeconds(3);
  private static final int FEWEST_IN_A_TAIL = 4;
  private static final int CROWD = 2 * Tuning.RUNS_IN_A_TIER;
  private static final String TABLE_BYTES = "rocksdb.live-sst-files-size";

  /** Some seconds of work, which closing the database must wait for. */
  private static final long LARGEST_TAIL_BYTES = 256 << 20;

  private final Database database;
  private final MergeRoom room;
  private final RunningMerges running;
  private final CompactRangeOptions whole = new CompactRangeOptions();
  private long flushedBytes;
  private long lastFlushNanos;
  private boolean mayHaveTail;
  private boolean isCancelled;

  /** The column families whose writes wait for no merge. For the thread that reviews. */
  private final Set<Integer> unwaiting = new HashSet<>();

  private volatile boolean isTight;

  Compactions(Database database, MergeRoom room) {
    this.database = database;
    this.room = room;
    running = new RunningMerges(database.folder());
    whole.setCanceled(false);
  }

  synchronized void flushed(long bytes) {
    flushedBytes += bytes;
    lastFlushNanos = System.nanoTime();
    mayHaveTail = true;
  }

  /** Returns the size of the tables. See {@link MergeRoom#review}. */
  long review(long spareBytes) {
    return database.call(
        db -> {
          long bytes = db.getAggregatedLongProperty(TABLE_BYTES);
          running.review(db, database.families(), bytes);
          isTight = bytes > spareBytes;
          for (ColumnFamilyHandle family : database.families()) {
            if (isTight
                ? isCrowded(db, family) && unwaiting.add(family.getID())
                : unwaiting.remove(family.getID())) {
              try {
                db.setOptions(family, Tuning.waitsForMerges(!isTight));
              } catch (RocksDBException _) {
                // They hold though a full disk has no room for RocksDB's note of them.
              }
            }
          }
          return bytes;
        });
  }

  private static boolean isCrowded(RocksDB db, ColumnFamilyHandle family) throws RocksDBException {
    return Integer.parseInt(db.getProperty(family, "rocksdb.num-files-at-level0")) >= CROWD;
  }

  /** A database that has stopped merges no more. */
  void releaseRoom() {
    running.end();
  }

  long borrowedBytes() {
    return running.borrowedBytes();
  }

  /** Whether the disk has room for {@link #mergeAll} just now. */
  public boolean hasRoomForAll() {
    return database.call(
        db -> {
          long bytes = 0;
          for (ColumnFamilyHandle family : database.factFamilies()) {
            bytes += db.getLongProperty(family, TABLE_BYTES);
          }
          return bytes <= room.measure(database.folder());
        });
  }

  /**
   * Once flushes have ceased, merges the newest runs. It rewrites no more than has been flushed
   * since the last time, so a trickle of writes never has a large run rewritten.
   */
  public void mergeTail(long nowNanos) {
    if (isTight) {
      mergeWhatFits();
    }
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

  /** Takes no run that is over twice the size of those before it, so each is rewritten seldom. */
  private void mergeWhatFits() {
    database.call(
        db -> {
          if (!isCrowded(db, database.factFamilies().getFirst())) {
            return db;
          }
          long most = Math.min(room.measure(database.folder()), LARGEST_TAIL_BYTES);
          List<String> files = new ArrayList<>();
          long bytes = 0;
          for (SstFileMetaData run : newestFirst(db)) {
            if (run.beingCompacted()
                || bytes + run.size() > most
                || (bytes > 0 && run.size() > 2 * bytes)) {
              break;
            }
            bytes += run.size();
            files.add(run.fileName());
          }
          if (files.size() > 1) {
            merge(db, files);
          }
          return db;
        });
  }

  private static List<SstFileMetaData> newestFirst(RocksDB db) {
    var runs = new ArrayList<>(db.getColumnFamilyMetaData().levels().getFirst().files());
    runs.sort(Comparator.comparingLong(SstFileMetaData::largestSeqno).reversed());
    return runs;
  }

  private List<String> tail(RocksDB db, long budget) {
    List<String> tail = new ArrayList<>();
    long bytes = 0;
    for (SstFileMetaData file : newestFirst(db)) {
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
      throwIfOfTheDisk(e); // Or else it has no room, or RocksDB has taken one of the files.
    }
  }

  /**
   * Rewrites all the facts as one run, without what has been deleted or replaced. Returns false if
   * that had no room, or was cancelled.
   */
  public boolean mergeAll() {
    return database.call(
        db -> {
          try {
            for (ColumnFamilyHandle family : database.factFamilies()) {
              room.measure(database.folder());
              db.compactRange(family, null, null, whole);
            }
            return true;
          } catch (RocksDBException e) {
            throwIfOfTheDisk(e);
            return false;
          }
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
    running.end();
  }
}
