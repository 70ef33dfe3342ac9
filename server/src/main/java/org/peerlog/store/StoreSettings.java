package org.peerlog.store;

import java.time.Duration;

/**
 * How the stores of one node use its memory and disk.
 *
 * @param memoryBytes for all of them together. Half is for cached and packed facts, which is on the
 *     heap and never takes more than a third of it; the rest is for blocks and write buffers, off
 *     the heap
 * @param factCache whether to cache facts, and to pack the indexes that are read often
 * @param retention how long a version stays readable after the next has replaced it
 * @param logBytes how much log each copy keeps at most, besides its last append
 */
public record StoreSettings(
    long memoryBytes, boolean factCache, Duration retention, long logBytes) {
  public static StoreSettings defaults() {
    return new StoreSettings(768L << 20, true, Duration.ofDays(30), 64L << 20);
  }
}
