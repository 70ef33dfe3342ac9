package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;

/**
 * A site's work to do, first come first served: breadth first makes large batches. Every task stops
 * when the fuel runs out, and leaves its rest here, so no query holds a worker for long.
 */
final class Agenda {
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final IntArrayFIFOQueue levels = new IntArrayFIFOQueue();
  private final LevelCounts queued = new LevelCounts();
  private long spent;
  private long allowed;

  /**
   * @param level the deepest whose tables the task may add to
   */
  void add(int level, Runnable task) {
    tasks.add(task);
    levels.enqueue(level);
    queued.add(level, 1);
  }

  /**
   * For the rest of an interrupted loop, which should be finished before it spawns more of its
   * kind.
   */
  void addFirst(int level, Runnable task) {
    tasks.addFirst(task);
    levels.enqueueFirst(level);
    queued.add(level, 1);
  }

  boolean isEmpty() {
    return tasks.isEmpty();
  }

  int size() {
    return tasks.size();
  }

  int deepestLevel() {
    return queued.deepest();
  }

  void refuel(int fuel) {
    allowed = spent + fuel;
  }

  void spend(int fuel) {
    spent += fuel;
  }

  long spent() {
    return spent;
  }

  boolean hasFuel() {
    return spent < allowed;
  }

  void runNext() {
    queued.add(levels.dequeueInt(), -1);
    tasks.remove().run();
    spent++;
  }
}
