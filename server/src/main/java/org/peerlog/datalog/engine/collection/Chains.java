package org.peerlog.datalog.engine.collection;

import org.peerlog.datalog.memory.MemoryAccount;

/**
 * Groups items 0, 1, 2, … by small keys. Each group is a list from its newest item back, so a walk
 * that has begun never meets a later item. That is what lets a join see each pair exactly once.
 */
public final class Chains {
  public static final int END = -1;

  // Both hold an item's number plus one, so that 0 is the end.
  private final Ints newest;
  private final Ints older;
  private int items;

  public Chains(MemoryAccount memory) {
    newest = new Ints(memory);
    older = new Ints(memory);
  }

  /** Adds the next item. */
  public void add(int key) {
    older.set(items, newest.get(key));
    newest.set(key, items + 1);
    items++;
  }

  public int newest(int key) {
    return newest.get(key) - 1;
  }

  public int older(int item) {
    return older.get(item) - 1;
  }
}
