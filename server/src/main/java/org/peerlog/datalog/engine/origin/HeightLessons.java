package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.peerlog.datalog.engine.wire.Heights;

/**
 * For each node, the {@link Heights} that this engine's walks have found it to lack. They wait for
 * the next visit there, and are never worth a frame of their own.
 */
final class HeightLessons {
  private static final int MOST = 1 << 16;

  /** The oldest first. */
  private final Int2ObjectLinkedOpenHashMap<IntArrayList> byNode =
      new Int2ObjectLinkedOpenHashMap<>();

  private int count;

  void add(int node, int lesson) {
    IntArrayList lessons = byNode.computeIfAbsent(node, _ -> new IntArrayList(4));
    if (lessons.size() < Heights.MOST_LESSONS) {
      lessons.add(lesson);
      if (++count > MOST) {
        count -= byNode.removeFirst().size();
      }
    }
  }

  int[] take(int node) {
    if (!(byNode.remove(node) instanceof IntArrayList lessons)) {
      return IntArrays.EMPTY_ARRAY;
    }
    count -= lessons.size();
    return lessons.toIntArray();
  }
}
