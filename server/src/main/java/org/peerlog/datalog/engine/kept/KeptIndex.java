package org.peerlog.datalog.engine.kept;

import java.util.function.IntPredicate;

/**
 * From a key to the place of its newest record, in about 12 bytes of heap. It holds only 34 bits of
 * a key, so two keys may share a place, and the reader must compare. Thread-safe.
 *
 * <p>It is many small tables, so that none is a huge array, or stops a worker for long to grow.
 */
final class KeptIndex {
  static final int BYTES_A_RECORD = 12;
  static final int OFFSET_BITS = 24;
  static final int SEGMENT_BITS = 14;

  /** No segment has the number 0. */
  static final long NOWHERE = 0;

  private static final int PLACE_BITS = SEGMENT_BITS + OFFSET_BITS;
  private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;
  private static final int SHARDS = 256;
  private static final int LEAST_SLOTS = 8;

  private final Shard[] shards = new Shard[SHARDS];
  private final IntPredicate isLive;

  /**
   * @param isLive of a segment's number. The places in others are dropped when room is needed.
   */
  KeptIndex(IntPredicate isLive) {
    this.isLive = isLive;
    for (int i = 0; i < SHARDS; i++) {
      shards[i] = new Shard();
    }
  }

  static long place(int segment, int offset) {
    return (long) segment << OFFSET_BITS | offset;
  }

  static int segmentOf(long place) {
    return (int) ((place & PLACE_MASK) >>> OFFSET_BITS);
  }

  static int offsetOf(long place) {
    return (int) place & ((1 << OFFSET_BITS) - 1);
  }

  long get(long key) {
    return shardOf(key).get(key);
  }

  /** With {@link #NOWHERE}, it forgets the key. */
  void put(long key, long place) {
    shardOf(key).put(key, place);
  }

  private Shard shardOf(long key) {
    return shards[(int) key & (SHARDS - 1)];
  }

  /** Open addressing. A slot has a key's high bits and then a place, or is 0. */
  private final class Shard {
    private long[] slots = new long[LEAST_SLOTS];
    private int used;

    synchronized long get(long key) {
      return slots[slotOf(key)] & PLACE_MASK;
    }

    synchronized void put(long key, long place) {
      int at = slotOf(key);
      long slot = (key & ~PLACE_MASK) | place;
      if (slots[at] != 0) {
        slots[at] = slot;
      } else if (place != NOWHERE) {
        slots[at] = slot;
        if (++used > slots.length / 8 * 7 - 1) {
          rebuild();
        }
      }
    }

    private int slotOf(long key) {
      int at = (int) (((key >>> PLACE_BITS) * slots.length) >>> (Long.SIZE - PLACE_BITS));
      while (slots[at] != 0 && ((slots[at] ^ key) & ~PLACE_MASK) != 0) {
        at = at + 1 == slots.length ? 0 : at + 1;
      }
      return at;
    }

    private void rebuild() {
      long[] old = slots;
      used = 0;
      for (long slot : old) {
        if (isLive.test(segmentOf(slot))) {
          old[used++] = slot;
        }
      }
      slots = new long[LEAST_SLOTS + used / 4 * 7];
      for (int i = 0; i < used; i++) {
        slots[slotOf(old[i])] = old[i];
      }
    }
  }
}
