package org.peerlog.datalog.engine.evaluation;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * What a node remembers in order to confirm a kept record without working it out: 32 bytes for each
 * subgoal, whoever has asked for it. It grows outside the heap, up to a budget, and then drops the
 * rows that have gone longest unused, those of long walks last. Any worker may use it.
 *
 * <p>Invariant: a reader gets a whole row that was put, or nothing. It may be another key's, so
 * {@link TokenFinder} masks each token with its key.
 */
final class TokenTable {
  static final int ROW_BYTES = 32;
  static final long LAST_VERSION = (1L << 40) - 1;
  static final int LAST_DAY = 0xFFFF;

  // The longs of a row, with the bits of each from the top.
  /** 32 of the key's hash, never all 0, and the version's low 32. It is 0 if the row is free. */
  private static final int KEY = 0;

  /** The first day 16, the last 16, the summary 16, the version's high 8, long 1, last use 7. */
  private static final int REST = 1;

  private static final int TOKEN_HIGH = 2;
  private static final int TOKEN_LOW = 3;
  private static final int LONGS = 4;
  private static final long IS_LONG = 0x80;
  private static final long LAST_USE = 0x7F;

  /** A row lies within so many of its key's place, and no free one lies between. */
  private static final int WINDOW_ROWS = 32;

  /** A segment has one lock, and grows all at once. */
  private static final int MOST_SEGMENT_BYTES = 1 << 20;

  /** Only the collector frees what a segment has outgrown, which is thus a third of it at most. */
  private static final int GROWTH = 4;

  private final Segment[] segments;
  private final int mostRows;
  private final int tickBits;
  private final AtomicLong bytes = new AtomicLong();

  /** One row, unpacked. */
  static final class Entry {
    long tokenHigh;
    long tokenLow;
    long version;
    int firstDay;
    int lastDay;
    int summary;
  }

  TokenTable(long mostBytes) {
    int count = (int) Math.max(1, Math.ceilDiv(mostBytes, MOST_SEGMENT_BYTES));
    segments = Stream.generate(Segment::new).limit(count).toArray(Segment[]::new);
    mostRows = (int) (mostBytes / count / ROW_BYTES);
    tickBits = Integer.SIZE - Integer.numberOfLeadingZeros(mostRows / 16);
  }

  long bytes() {
    return bytes.get();
  }

  /** As {@link ExpansionCache#prefetchBuckets}. It takes no lock, since it believes nothing. */
  long prefetch(long hash) {
    LongBuffer rows = segmentOf(hash).rows;
    if (rows.capacity() == 0) {
      return 0;
    }
    int at = placeOf(keyOf(hash), rows);
    return rows.get(at) + rows.get(Math.min(at + 2 * LONGS, rows.capacity() - 1));
  }

  /** Fills the entry, unless it returns false. */
  boolean get(long hash, boolean isLong, Entry found) {
    return segmentOf(hash).get(keyOf(hash), isLong, found);
  }

  /** Takes the place of any row with that hash. It may be dropped at once. */
  void put(long hash, boolean isLong, Entry entry) {
    if (mostRows > 0) {
      segmentOf(hash).put(keyOf(hash), isLong, entry);
    }
  }

  private Segment segmentOf(long hash) {
    return segments[(int) (((hash >>> Integer.SIZE) * segments.length) >>> Integer.SIZE)];
  }

  private static int keyOf(long hash) {
    return (int) hash | 1;
  }

  private static int keyAt(LongBuffer rows, int at) {
    return (int) (rows.get(at + KEY) >>> Integer.SIZE);
  }

  private static int placeOf(int key, LongBuffer rows) {
    return (int) ((Integer.toUnsignedLong(key) * (rows.capacity() / LONGS)) >>> Integer.SIZE)
        * LONGS;
  }

  private static int after(int at, LongBuffer rows) {
    return at + LONGS == rows.capacity() ? 0 : at + LONGS;
  }

  /** The row with that key, or else the free one where it belongs, or else -1. */
  private static int find(int key, LongBuffer rows) {
    int at = placeOf(key, rows);
    for (int i = 0; i < WINDOW_ROWS && rows.capacity() > 0; i++, at = after(at, rows)) {
      if (keyAt(rows, at) == key || keyAt(rows, at) == 0) {
        return at;
      }
    }
    return -1;
  }

  private final class Segment {
    volatile LongBuffer rows = LongBuffer.allocate(0);

    /** Rows that have been added, by which the others age. */
    private long added;

    synchronized boolean get(int key, boolean isLong, Entry found) {
      LongBuffer all = rows;
      int at = find(key, all);
      if (at < 0 || all.get(at + KEY) == 0) {
        return false;
      }
      long rest = all.get(at + REST);
      all.put(at + REST, (rest & ~LAST_USE) | use(isLong));
      found.tokenHigh = all.get(at + TOKEN_HIGH);
      found.tokenLow = all.get(at + TOKEN_LOW);
      found.version = (rest & 0xFF00) << 24 | (all.get(at + KEY) & 0xFFFF_FFFFL);
      found.firstDay = (int) (rest >>> 48);
      found.lastDay = (int) (rest >>> 32) & 0xFFFF;
      found.summary = (int) (rest >>> 16) & 0xFFFF;
      return true;
    }

    synchronized void put(int key, boolean isLong, Entry entry) {
      int at = find(key, rows);
      for (; at < 0 && rows.capacity() < mostRows * LONGS; at = find(key, rows)) {
        grow();
      }
      LongBuffer all = rows;
      boolean isNew = at < 0 || all.get(at + KEY) == 0;
      at = at < 0 ? leastWanted(key, all) : at;
      long wasLong = all.get(at + REST) & IS_LONG;
      if (isNew && wasLong != 0 && !isLong) {
        return;
      }
      added += isNew ? 1 : 0;
      all.put(at + KEY, (long) key << Integer.SIZE | (entry.version & 0xFFFF_FFFFL));
      all.put(
          at + REST,
          (long) entry.firstDay << 48
              | (long) entry.lastDay << 32
              | (long) entry.summary << 16
              | ((entry.version >>> 24) & 0xFF00)
              | wasLong
              | use(isLong));
      all.put(at + TOKEN_HIGH, entry.tokenHigh);
      all.put(at + TOKEN_LOW, entry.tokenLow);
    }

    /** Its clock ticks about eight times while as many rows are added as it can hold. */
    private long use(boolean isLong) {
      return (isLong ? IS_LONG : 0) | ((added >>> tickBits) & LAST_USE);
    }

    private int leastWanted(int key, LongBuffer all) {
      int worst = 0;
      long highest = -1;
      int at = placeOf(key, all);
      for (int i = 0; i < WINDOW_ROWS; i++, at = after(at, all)) {
        long rank =
            (~all.get(at + REST) & IS_LONG) | ((use(false) - all.get(at + REST)) & LAST_USE);
        if (rank > highest) {
          highest = rank;
          worst = at;
        }
      }
      return worst;
    }

    private void grow() {
      LongBuffer old = rows;
      int count = mostRows;
      while (count / GROWTH > Math.max(WINDOW_ROWS, old.capacity() / LONGS)) {
        count /= GROWTH;
      }
      LongBuffer grown =
          ByteBuffer.allocateDirect(count * ROW_BYTES)
              .order(ByteOrder.nativeOrder())
              .asLongBuffer();
      for (int from = 0; from < old.capacity(); from += LONGS) {
        int at = old.get(from + KEY) == 0 ? -1 : find(keyAt(old, from), grown);
        if (at >= 0) {
          grown.put(at, old, from, LONGS);
        }
      }
      bytes.addAndGet((long) Long.BYTES * (grown.capacity() - old.capacity()));
      rows = grown;
    }
  }
}
