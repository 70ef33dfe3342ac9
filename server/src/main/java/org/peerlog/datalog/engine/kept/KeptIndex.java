package org.peerlog.datalog.engine.kept;

import java.util.Arrays;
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

  /** Two keys that differ only in this bit lie side by side, so one load from memory has both. */
  static final long NEIGHBOUR_BIT = 1L << PLACE_BITS;

  private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;
  private static final int SHARDS = 256;
  private static final int LEAST_SLOTS = 8;
  private static final int LINE_SLOTS = 8;

  private final Shard[] shards = new Shard[SHARDS];
  private final IntPredicate isLive;

  @SuppressWarnings("UnusedVariable") // Written so that the loads are not optimized away.
  private long prefetched;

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

  /** It takes no lock, since what it reads is not used. */
  void prefetch(long[] keys, int from, int to, long flippedBits) {
    long loaded = 0;
    for (int i = from; i < to; i++) {
      long key = keys[i] ^ flippedBits;
      loaded += shardOf(key).peek(key);
    }
    prefetched = loaded;
  }

  private static long tagOf(long keyOrSlot) {
    return keyOrSlot >>> PLACE_BITS;
  }

  /** With {@link #NOWHERE}, it forgets the key. */
  void put(long key, long place) {
    shardOf(key).put(key, place);
  }

  private Shard shardOf(long key) {
    return shards[(int) key & (SHARDS - 1)];
  }

  /**
   * Open addressing, in the order of the keys, so that a miss ends as soon as a hit. A slot has a
   * key's high bits and then a place, or is 0. The last one is always 0.
   */
  private final class Shard {
    private long[] slots = new long[LEAST_SLOTS + 1];

    /** How many slots a search may begin at. */
    private int homes = LEAST_SLOTS;

    private int used;

    /** A search often goes on into the processor's next line. */
    long peek(long key) {
      long[] now = slots;
      int home = homeOf(key);
      return now[Math.min(home, now.length - 1)] + now[Math.min(home + LINE_SLOTS, now.length - 1)];
    }

    synchronized long get(long key) {
      long slot = slots[slotOf(key)];
      return tagOf(slot) == tagOf(key) ? slot & PLACE_MASK : NOWHERE;
    }

    synchronized void put(long key, long place) {
      int at = slotOf(key);
      long slot = (key & ~PLACE_MASK) | place;
      if (slots[at] != 0 && tagOf(slots[at]) == tagOf(key)) {
        slots[at] = slot | (place == NOWHERE ? 1 : 0); // Still in no segment, and never 0.
      } else if (place != NOWHERE) {
        insert(at, slot);
        if (++used > homes / 8 * 7) {
          rebuild();
        }
      }
    }

    private int homeOf(long key) {
      return (int) ((tagOf(key) * homes) >>> (Long.SIZE - PLACE_BITS));
    }

    private int slotOf(long key) {
      int at = homeOf(key);
      while (slots[at] != 0 && tagOf(slots[at]) < tagOf(key)) {
        at++;
      }
      return at;
    }

    private void insert(int at, long slot) {
      int free = at;
      while (slots[free] != 0) {
        free++;
      }
      if (free == slots.length - 1) {
        slots = Arrays.copyOf(slots, slots.length + LEAST_SLOTS);
      }
      System.arraycopy(slots, at, slots, at + 1, free - at);
      slots[at] = slot;
    }

    private void rebuild() {
      long[] old = slots;
      used = 0;
      for (long slot : old) {
        if (isLive.test(segmentOf(slot))) {
          old[used++] = slot;
        }
      }
      homes = LEAST_SLOTS + used / 4 * 7;
      slots = new long[homes + 1];
      for (int i = 0; i < used; i++) {
        insert(slotOf(old[i]), old[i]);
      }
    }
  }
}
