package org.peerlog.datalog.engine.exchange;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.function.IntConsumer;
import org.peerlog.datalog.engine.collection.LevelCounts;

/**
 * The calls that a site's negations and aggregates are waiting on. The site reports their levels,
 * and the origin releases a level once nothing is left to do below it. Away from the origin, that
 * only sets off {@link Inquiries}.
 *
 * <p>Invariant: a release covers only the waits that the origin had heard of. A later wait's call
 * may still be on its way.
 */
public final class Waits {
  private final Int2ObjectMap<ArrayDeque<Wait>> byLevel = new Int2ObjectOpenHashMap<>(0);
  private final LevelCounts undecided = new LevelCounts();
  private int nextReport;

  /**
   * @param report the one that first tells the origin of this wait
   */
  private record Wait(IntConsumer onRelease, int seed, int report) {}

  /**
   * @param onRelease is given the seed, even if that has been decided by then
   */
  public void add(int level, IntConsumer onRelease, int seed) {
    byLevel
        .computeIfAbsent(level, _ -> new ArrayDeque<>())
        .add(new Wait(onRelease, seed, nextReport));
    undecided.add(level, 1);
  }

  /** To be called once for each wait, however it ends. */
  public void decided(int level) {
    undecided.add(level, -1);
  }

  public void release(int level, int throughReport) {
    ArrayDeque<Wait> waits = byLevel.get(level);
    while (waits != null && !waits.isEmpty() && waits.element().report() <= throughReport) {
      Wait wait = waits.remove();
      wait.onRelease().accept(wait.seed());
    }
  }

  /** -1 if every wait is decided. */
  int deepestLevel() {
    return undecided.deepest();
  }

  /** The levels that have undecided waits, for the report with this number. */
  int[] levelsFor(int report) {
    nextReport = report + 1;
    return undecided.occupied();
  }
}
