package org.peerlog.engine.site;

import java.util.ArrayDeque;
import org.peerlog.engine.table.DedupSet;
import org.peerlog.engine.table.LevelCounts;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.store.Lookahead;

/**
 * A site's work to do, first come first served: breadth first makes large batches. Every task stops
 * when the fuel runs out, and leaves its rest here, so no query holds a worker for long.
 *
 * <p>Tasks are readied in groups, so that their waits for memory overlap: repeats are sifted out,
 * by one dedup set for all the site's peers, and the others' facts are fetched.
 */
final class Agenda {
  private static final int GROUP = 32;

  private final Lookahead lookahead;
  private final DedupSet dedupSet;
  private final ArrayDeque<Task> waiting = new ArrayDeque<>();
  private final ArrayDeque<Task> ready = new ArrayDeque<>();
  private final LevelCounts queued = new LevelCounts();
  private long spent;
  private long allowed;

  Agenda(Lookahead lookahead, MemoryAccount memory) {
    this.lookahead = lookahead;
    this.dedupSet = new DedupSet(memory);
  }

  void add(Task task) {
    waiting.add(task);
    queued.add(task.level, 1);
  }

  /**
   * @param level the deepest whose tables the work may add to
   */
  void add(int level, Runnable work) {
    add(new Chore(level, work));
  }

  /**
   * For the rest of an interrupted loop, which should be finished before it spawns more of its
   * kind.
   */
  void addFirst(int level, Runnable work) {
    ready.addFirst(new Chore(level, work));
    queued.add(level, 1);
  }

  boolean isEmpty() {
    return ready.isEmpty() && waiting.isEmpty();
  }

  int size() {
    return ready.size() + waiting.size();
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
    if (ready.isEmpty()) {
      readyGroup();
    }
    if (ready.poll() instanceof Task task) {
      retire(task);
      task.run();
    }
  }

  private void readyGroup() {
    int count = Math.min(GROUP, waiting.size());
    long sifted = 0;
    for (int i = 0; i < count; i++) {
      Task task = waiting.remove();
      sifted |= task.identify(dedupSet) ? 1L << i : 0;
      ready.add(task);
    }
    long repeated = Long.expand(~dedupSet.sift(), sifted);
    for (int i = 0; i < count; i++) {
      Task task = ready.remove();
      if ((repeated >> i & 1) == 0) {
        task.announce(lookahead);
        ready.add(task);
      } else {
        retire(task);
      }
    }
    lookahead.fetch();
  }

  private void retire(Task task) {
    queued.add(task.level, -1);
    spent++;
  }

  private static final class Chore extends Task {
    private final Runnable work;

    Chore(int level, Runnable work) {
      super(level);
      this.work = work;
    }

    @Override
    void run() {
      work.run();
    }
  }
}
