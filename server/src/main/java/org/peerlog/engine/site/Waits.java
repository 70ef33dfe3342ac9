package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import org.peerlog.engine.table.LevelCounts;

/**
 * The calls that a site's negations and aggregates are waiting on. A release covers only those that
 * the origin had heard of: a later one's subquery may still be on its way.
 */
final class Waits {
  private final Int2ObjectMap<ArrayDeque<Wait>> byLevel = new Int2ObjectOpenHashMap<>(0);
  private final LevelCounts undecided = new LevelCounts();

  private record Wait(AwaitTable table, int seed, int report) {}

  /**
   * @param report the one that will first tell the origin of this wait
   */
  void add(int level, AwaitTable table, int seed, int report) {
    byLevel.computeIfAbsent(level, _ -> new ArrayDeque<>()).add(new Wait(table, seed, report));
    undecided.add(level, 1);
  }

  void decided(int level) {
    undecided.add(level, -1);
  }

  void release(int level, int throughReport) {
    ArrayDeque<Wait> waits = byLevel.get(level);
    while (waits != null && !waits.isEmpty() && waits.element().report() <= throughReport) {
      Wait wait = waits.remove();
      wait.table().complete(wait.seed());
    }
  }

  int[] levels() {
    return undecided.occupied();
  }
}
