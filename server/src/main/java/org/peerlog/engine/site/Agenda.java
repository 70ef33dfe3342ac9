package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;
import org.peerlog.store.Lookahead;

/**
 * A site's work to do, first come first served: breadth first makes large batches. Every task stops
 * when the fuel runs out, and leaves its rest here, so no query holds a worker for long.
 */
final class Agenda {
  /** How many tasks have their facts fetched together. */
  private static final int LOOKAHEAD = 32;

  private final Lookahead lookahead;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final IntArrayFIFOQueue levels = new IntArrayFIFOQueue();
  private final LevelCounts queued = new LevelCounts();
  private long spent;
  private long allowed;
  private int announced;

  Agenda(Lookahead lookahead) {
    this.lookahead = lookahead;
  }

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
    if (announced == 0) {
      lookAhead();
    }
    announced--;
    queued.add(levels.dequeueInt(), -1);
    tasks.remove().run();
    spent++;
  }

  private void lookAhead() {
    for (Runnable task : tasks) {
      if (task instanceof Request request) {
        request.announce(lookahead);
      }
      if (++announced == LOOKAHEAD) {
        break;
      }
    }
    lookahead.fetch();
  }
}
