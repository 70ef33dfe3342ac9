package org.peerlog.datalog.engine.collection;

import org.peerlog.datalog.memory.MemoryAccount;

/** How the plain part of {@link Ints}, {@link Longs} and {@link Bytes} grows. */
final class Growth {
  private static final int FEW = 2048;

  /** Beyond so many elements, pages cost less than copying. */
  private static final int MOST_PLAIN = 1 << 17;

  /** A plain array can't wait on disk, so it grows only while so many like it would fit. */
  private static final int ARRAYS = 64;

  private Growth() {}

  /**
   * The length that a plain array takes to have room for that index: 8, 32, 128 and so on. It is 0
   * if the index is to lie in pages, as one far beyond the array does.
   */
  static int lengthFor(int index, int length, int elementBytes, MemoryAccount memory) {
    if (index >= FEW) {
      boolean grows =
          index < Math.min(2 * length, MOST_PLAIN)
              && memory.allowsWhole(2L * length * elementBytes * ARRAYS);
      return grows ? 2 * length : 0;
    }
    int longer = 8;
    while (longer <= index) {
      longer *= 4;
    }
    return longer;
  }
}
