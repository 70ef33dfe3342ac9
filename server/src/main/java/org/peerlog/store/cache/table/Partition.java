package org.peerlog.store.cache.table;

import org.jspecify.annotations.Nullable;

/**
 * A few megabytes of a table: its bins one after another, all on the heap or all in the file.
 *
 * @param starts where each bin starts, and then where the last one ends
 * @param bytes null if they are in the file
 * @param position where in the file
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Partition(int bins, int[] starts, byte @Nullable [] bytes, long position) {
  /** Rises with the hash, taken as unsigned. */
  static int binOf(int hash, int bins) {
    return (int) ((Integer.toUnsignedLong(hash) * bins) >>> Integer.SIZE);
  }

  int start(int bin) {
    return starts[bin];
  }

  long heapBytes() {
    return (long) Integer.BYTES * starts.length + (bytes == null ? 0 : bytes.length);
  }
}
