package org.peerlog.engine.table;

import java.util.ArrayDeque;
import org.peerlog.engine.collection.LevelCounts;
import org.peerlog.engine.evaluation.Workspace;
import org.peerlog.memory.MemoryAccount;

/**
 * A site's work to do, first come first served, since breadth first makes large batches. Work is
 * counted in fuel. Every task stops when the fuel runs out and leaves its rest here, so no query
 * holds a worker for long.
 */
public final class Agenda {
  private static final long TASK_BYTES = 96;
  private static final int MOST_TASKS_RESERVED_AHEAD = 1 << 14;

  private final Workspace workspace;
  private final MemoryAccount memory;
  private final ArrayDeque<Task> waiting = new ArrayDeque<>();

  /** The next few tasks, whose expansions have been prefetched together. */
  private final ArrayDeque<Task> ready = new ArrayDeque<>();

  private final LevelCounts queued = new LevelCounts();
  private int reservedTasks = 16;
  private long spent;
  private long allowed;

  public Agenda(Workspace workspace, MemoryAccount memory) {
    this.workspace = workspace;
    this.memory = memory;
  }

  /**
   * @param level the deepest whose tables the work may add to
   */
  public void add(int level, Runnable work) {
    add(new RunnableTask(level, work));
  }

  public boolean isEmpty() {
    return ready.isEmpty() && waiting.isEmpty();
  }

  /** -1 if it is empty. */
  public int deepestLevel() {
    return queued.deepest();
  }

  public void refuel(int fuel) {
    allowed = spent + fuel;
  }

  public void spend(int fuel) {
    spent += fuel;
  }

  public long spent() {
    return spent;
  }

  public boolean hasFuel() {
    return spent < allowed;
  }

  /** There must be a task. */
  public void runNext() {
    if (ready.isEmpty()) {
      for (int i = Math.min(Workspace.PREFETCH_GROUP, waiting.size()); i > 0; i--) {
        Task task = waiting.remove();
        task.expect(workspace);
        ready.add(task);
      }
      workspace.prefetch();
    }
    Task task = ready.remove();
    queued.add(task.level(), -1);
    spent++;
    task.run();
  }

  void add(Task task) {
    if (waiting.size() == reservedTasks) {
      // Tasks are made one by one, so a long agenda has no need to reserve far ahead.
      int more = Math.min(reservedTasks / 2, MOST_TASKS_RESERVED_AHEAD);
      memory.reserve(TASK_BYTES * more);
      reservedTasks += more;
    }
    waiting.add(task);
    queued.add(task.level(), 1);
  }

  /** For the rest of an interrupted loop, which should end before more of its kind begin. */
  void addFirst(int level, Runnable work) {
    ready.addFirst(new RunnableTask(level, work));
    queued.add(level, 1);
  }

  private record RunnableTask(int level, Runnable work) implements Task {
    @Override
    public void run() {
      work.run();
    }
  }
}
