package org.peerlog.datalog.engine.path;

import org.peerlog.datalog.engine.wire.Heights;

/**
 * The heights that origins have taught this node, of the calls that its peers make to other nodes.
 * It has no subgoal and no teacher, only {@link Heights#keyOf keys}, and may forget any of them.
 * See journal/holding-calls.md.
 *
 * <p>Any thread may call. There is no lock: an entry is one int, so a race can only lose it.
 */
public final class LineHeights {
  private static final int BUCKET_SLOTS = 4;
  private static final int FIRST_SLOTS = 1024;

  /** With more, over one key in 128 would be taken for another. */
  private static final int MOST_SLOTS = 1 << 21;

  private final int mostSlots;

  /** Lessons, or zero. It doubles when half of it is used. */
  private volatile int[] slots;

  private int used;

  /** With too little memory, it is {@link #isOff}. */
  LineHeights(long memoryBytes) {
    mostSlots = Integer.highestOneBit((int) Math.min(MOST_SLOTS, memoryBytes / Integer.BYTES));
    slots = new int[isOff() ? BUCKET_SLOTS : FIRST_SLOTS];
  }

  public boolean isOff() {
    return mostSlots < FIRST_SLOTS;
  }

  /** {@link Heights#UNKNOWN} if it has none. */
  public int codeOf(int key) {
    int[] table = slots;
    int first = bucketOf(key, table);
    for (int slot = first; slot < first + BUCKET_SLOTS; slot++) {
      int lesson = table[slot];
      if (Heights.keyIn(lesson) == key) {
        return Heights.codeIn(lesson);
      }
    }
    return Heights.UNKNOWN;
  }

  public void learn(int lesson) {
    int[] table = slots;
    if (put(lesson, table) && ++used > table.length / 2 && table.length < mostSlots) {
      var larger = new int[2 * table.length];
      for (int each : table) {
        var _ = each != 0 && put(each, larger);
      }
      slots = larger;
    }
  }

  public long memoryBytes() {
    return (long) Integer.BYTES * slots.length;
  }

  /** The newest comes first in its bucket. Returns whether it has taken a free slot. */
  private static boolean put(int lesson, int[] table) {
    int first = bucketOf(Heights.keyIn(lesson), table);
    int moved = lesson;
    for (int slot = first; slot < first + BUCKET_SLOTS; slot++) {
      int old = table[slot];
      table[slot] = moved;
      if (old == 0 || Heights.keyIn(old) == Heights.keyIn(lesson)) {
        return old == 0;
      }
      moved = old;
    }
    return false;
  }

  private static int bucketOf(int key, int[] table) {
    return (key * BUCKET_SLOTS) & (table.length - 1);
  }
}
