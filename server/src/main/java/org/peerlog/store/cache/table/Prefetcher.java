package org.peerlog.store.cache.table;

import java.util.Arrays;

/**
 * Touches the memory that finding some keys will need, in loops whose loads do not wait for one
 * another. What is in a file is left there.
 */
public final class Prefetcher {
  private static final int CAPACITY = 64;
  private static final int LINE_BYTES = 64;

  private final HashedTable[] tables = new HashedTable[CAPACITY];
  private final Partition[] partitions = new Partition[CAPACITY];
  private final long[] hashes = new long[CAPACITY];
  private final int[] starts = new int[CAPACITY];
  private final long[][] filters = new long[CAPACITY][];
  private final int[] words = new int[CAPACITY];
  private int keys;

  @SuppressWarnings("UnusedVariable") // Loads whose results go nowhere would be optimized away.
  private long touched;

  /** With a key goes the word of a filter that will be consulted first. */
  public void add(HashedTable table, long hash, long[] filter, int word) {
    if (keys == CAPACITY) {
      run();
    }
    filters[keys] = filter;
    words[keys] = word;
    tables[keys] = table;
    hashes[keys++] = hash;
  }

  public void run() {
    long sum = 0;
    for (int i = 0; i < keys; i++) {
      partitions[i] = tables[i].partition(hashes[i]);
      sum += filters[i][words[i]];
    }
    for (int i = 0; i < keys; i++) {
      starts[i] = partitions[i].start(Partition.binOf((int) hashes[i], partitions[i].bins()));
    }
    for (int i = 0; i < keys; i++) {
      if (partitions[i].bytes() instanceof byte[] bytes && starts[i] < bytes.length) {
        int last = bytes.length - 1;
        sum += bytes[starts[i]];
        sum += bytes[Math.min(starts[i] + LINE_BYTES, last)];
        sum += bytes[Math.min(starts[i] + 2 * LINE_BYTES, last)];
      }
    }
    touched = sum;
    // A table that has been dropped must not be kept alive from here.
    Arrays.fill(filters, 0, keys, null);
    Arrays.fill(tables, 0, keys, null);
    Arrays.fill(partitions, 0, keys, null);
    keys = 0;
  }
}
