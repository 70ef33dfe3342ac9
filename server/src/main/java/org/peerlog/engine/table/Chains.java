package org.peerlog.engine.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Groups items 0, 1, 2, … by small keys. Each group is a list from its newest item back, so a walk
 * that has begun never meets a later item. That is what lets a join see each pair exactly once.
 */
public final class Chains {
  public static final int END = -1;

  private final IntArrayList newest = new IntArrayList();
  private final IntArrayList older = new IntArrayList();

  /** Adds the next item. */
  public void add(int key) {
    while (newest.size() <= key) {
      newest.add(END);
    }
    older.add(newest.set(key, older.size()));
  }

  public int newest(int key) {
    return key < newest.size() ? newest.getInt(key) : END;
  }

  public int older(int item) {
    return older.getInt(item);
  }
}
