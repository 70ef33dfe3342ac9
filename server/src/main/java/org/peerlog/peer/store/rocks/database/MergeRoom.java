package org.peerlog.peer.store.rocks.database;

import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.datalog.store.StoreFailedException;
import org.rocksdb.Env;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * Keeps the merges of all a node's databases within {@link DiskReserve#MERGE}. A merge frees its
 * inputs only at its end, so it needs as much room again.
 *
 * <p>Invariant: no merge starts, RocksDB's or ours, unless it fits beside those that are running.
 */
public final class MergeRoom implements AutoCloseable {
  /**
   * RocksDB stops a database whose tables pass the limit, and starts no merge that would come
   * within the buffer of it. Only the second is wanted, so this is added to both.
   */
  private static final long OUT_OF_REACH = 1L << 60;

  private final ToLongFunction<Path> disk;
  private final SstFileManager tables;
  private final Set<Database> open = ConcurrentHashMap.newKeySet();
  private volatile long neededBytes;

  /**
   * @param disk gives the bytes that merges may take in a folder
   */
  MergeRoom(ToLongFunction<Path> disk) {
    this.disk = disk;
    try {
      tables = new SstFileManager(Env.getDefault());
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
    tables.setCompactionBufferSize(OUT_OF_REACH);
  }

  SstFileManager tables() {
    return tables;
  }

  void add(Database database) {
    open.add(database);
  }

  void remove(Database database) {
    open.remove(database);
  }

  /** Tells RocksDB what a folder's disk has to spare now, and returns that. */
  long measure(Path folder) {
    return allow(disk.applyAsLong(folder));
  }

  private long allow(long spareBytes) {
    long allowed = Math.clamp(spareBytes, 0, OUT_OF_REACH);
    tables.setMaxAllowedSpaceUsage(OUT_OF_REACH + tables.getTotalSize() + allowed);
    return allowed;
  }

  /** Once a second, on a thread that never waits for a write or a merge. */
  public void review() {
    long spare =
        allow(open.stream().map(Database::folder).mapToLong(disk).min().orElse(Long.MAX_VALUE));
    long largest = 0;
    long borrowed = 0;
    for (Database database : open) {
      try {
        largest = Math.max(largest, database.compactions().review(spare));
        borrowed += database.compactions().borrowedBytes();
      } catch (StoreFailedException _) {
        // It was closed meanwhile; or it stopped, and its listener has been told.
        database.compactions().releaseRoom();
      }
    }
    neededBytes =
        largest == 0 ? 0 : Math.max(0, largest - borrowed) + DiskReserve.MERGE.keptBytes();
  }

  /** The free space without which the largest store can't be rewritten. */
  public long neededBytes() {
    return neededBytes;
  }

  @Override
  public void close() {
    tables.close();
  }
}
