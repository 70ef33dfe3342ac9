package org.peerlog.datalog.store;

import java.time.Duration;
import org.peerlog.datalog.release.Release;

/**
 * How the stores of one node use its memory and disk.
 *
 * @param memoryBytes for all of them together. Half is for hash index files, a quarter for write
 *     buffers, an eighth for RocksDB's blocks, and an eighth is on the heap
 * @param factCache whether to keep hash index files and to cache facts
 * @param retention how long a version stays readable after the next has replaced it
 * @param logBytes how much log each copy keeps at most, besides its last append
 * @param format the disk format that the operator has confirmed
 */
public record StoreSettings(
    long memoryBytes, boolean factCache, Duration retention, long logBytes, int format) {
  public StoreSettings(long memoryBytes, boolean factCache, Duration retention, long logBytes) {
    this(memoryBytes, factCache, retention, logBytes, Release.DISK_FORMATS.oldest());
  }

  public StoreSettings inFormat(int confirmed) {
    return new StoreSettings(memoryBytes, factCache, retention, logBytes, confirmed);
  }

  public static StoreSettings defaults() {
    return new StoreSettings(768L << 20, true, Duration.ofDays(30), 64L << 20);
  }
}
