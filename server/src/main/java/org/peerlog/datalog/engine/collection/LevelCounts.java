package org.peerlog.datalog.engine.collection;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** How many of something there are at each level. */
public final class LevelCounts {
  private int[] counts = new int[2];

  public void add(int level, int change) {
    if (level >= counts.length) {
      counts = Arrays.copyOf(counts, 2 * level);
    }
    counts[level] += change;
  }

  /** -1 if there are none at all. */
  public int deepest() {
    int level = counts.length - 1;
    while (level >= 0 && counts[level] == 0) {
      level--;
    }
    return level;
  }

  public int[] occupied() {
    var levels = new IntArrayList();
    for (int level = 0; level < counts.length; level++) {
      if (counts[level] != 0) {
        levels.add(level);
      }
    }
    return levels.toIntArray();
  }
}
