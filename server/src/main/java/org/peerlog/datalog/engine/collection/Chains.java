package org.peerlog.datalog.engine.collection;

import java.util.Arrays;
import org.peerlog.datalog.memory.MemoryAccount;

/**
 * Groups items 0, 1, 2, … by small keys. Each group is a list from its newest item back, so a walk
 * that has begun never meets a later item. That is what lets a join see each pair exactly once.
 */
public final class Chains {
  public static final int END = -1;

  private static final int[] NONE = {};

  private final MemoryAccount memory;

  // Both hold an item's number plus one, so that 0 is the end.
  private int[] newest = NONE;
  private int[] older = NONE;
  private int items;

  public Chains(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Adds the next item. */
  public void add(int key) {
    newest = withRoomFor(key, newest);
    older = withRoomFor(items, older);
    older[items] = newest[key];
    newest[key] = ++items;
  }

  public int newest(int key) {
    return key < newest.length ? newest[key] - 1 : END;
  }

  public int older(int item) {
    return older[item] - 1;
  }

  private int[] withRoomFor(int index, int[] array) {
    if (index < array.length) {
      return array;
    }
    int length = Math.max(8, 2 * index);
    memory.reserve((long) Integer.BYTES * (length - array.length));
    return Arrays.copyOf(array, length);
  }
}
