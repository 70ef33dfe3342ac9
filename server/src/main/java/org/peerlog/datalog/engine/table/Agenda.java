package org.peerlog.datalog.engine.table;

import static java.util.stream.Collectors.partitioningBy;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.peerlog.datalog.engine.collection.LevelCounts;
import org.peerlog.datalog.engine.evaluation.Workspace;
import org.peerlog.datalog.memory.MemoryAccount;

/**
 * A site's work to do, first come first served, since breadth first makes large batches. Work is
 * counted in fuel. Every task stops when the fuel runs out and leaves its rest here, so no query
 * holds a worker for long.
 *
 * <p>Fuel, memory and new tasks are put down to the peer that is being worked for, so that a
 * verdict can name the peers that are late, and not their neighbours.
 */
public final class Agenda {
  private static final long TASK_BYTES = 96;
  private static final int MOST_TASKS_RESERVED_AHEAD = 1 << 14;

  /** Among so many tasks, a loop that makes more waits for them, since tasks can't lie on disk. */
  private static final int MANY_TASKS = 1 << 14;

  /** But only if one turn of it has made so many, since a loop that waits holds memory too. */
  private static final int MANY_NEW_TASKS = 64;

  private static final int NOBODY = -1;

  private final Workspace workspace;
  private final MemoryAccount memory;
  private final LongSupplier unreadBytes;
  private final ArrayDeque<Task> waiting = new ArrayDeque<>();

  /** The next few tasks, whose expansions have been prefetched together. */
  private final ArrayDeque<Task> ready = new ArrayDeque<>();

  private final LevelCounts queued = new LevelCounts();
  private int reservedTasks = 16;
  private long spent;
  private long allowed;
  private long spentAtReordering;

  /** Only for peers that have been opened here, whose tables take far more memory. */
  private final Int2ObjectMap<Share> shares = new Int2ObjectLinkedOpenHashMap<>(4);

  private final Share nobody = new Share(NOBODY);
  private Share current = nobody;
  private long spentAtSwitch;
  private long bytesAtSwitch;

  /** It stays set if a task ends by running out of memory. */
  private boolean isInTask;

  /** Whether any task has had its first turn since {@link #giveWay}. */
  private boolean hasAdvanced;

  /** One peer's part in the site's work. */
  public static final class Share {
    private final int peer;
    private int tasks;
    private long fuel;
    private long bytes;

    private Share(int peer) {
      this.peer = peer;
    }

    public int peer() {
      return peer;
    }
  }

  /**
   * @param unreadBytes what the site holds for batches whose peers are not known yet
   */
  public Agenda(Workspace workspace, MemoryAccount memory, LongSupplier unreadBytes) {
    this.unreadBytes = unreadBytes;
    this.workspace = workspace;
    this.memory = memory;
  }

  /**
   * @param level the deepest whose tables the work may add to
   */
  public void add(int level, Runnable work) {
    add(new RunnableTask(level, current, work));
  }

  public Share current() {
    return current;
  }

  /**
   * What follows is done for that peer.
   *
   * @return the share that was current
   */
  public Share workFor(int peer) {
    return workFor(current.peer == peer ? current : shares.computeIfAbsent(peer, Share::new));
  }

  /** For work that adds no task, and for which no verdict may name a peer. */
  public void workForNobody() {
    workFor(nobody);
  }

  public Share workFor(Share share) {
    Share previous = current;
    previous.fuel += spent - spentAtSwitch;
    spentAtSwitch = spent;
    if (!share.equals(previous)) {
      countBytes();
    }
    current = share;
    return previous;
  }

  private void countBytes() {
    long held = memory.reservedBytes() - unreadBytes.getAsLong();
    if (held > 0) { // A closed account has forgotten what it held.
      current.bytes += held - bytesAtSwitch;
      bytesAtSwitch = held;
    }
  }

  /**
   * Of the peers that are still at work, the one for which the most memory is held. Otherwise of
   * all, or else the given one.
   */
  public int largestPeer(int otherwise) {
    countBytes();
    return peerWithMost(
        share -> share.tasks > 0 || (share.equals(current) && isInTask) ? share.bytes : 0,
        peerWithMost(share -> share.bytes, otherwise));
  }

  /** The peer that has spent the most fuel, or the given one if none has spent any. */
  public int busiestPeer(int otherwise) {
    workFor(current);
    return peerWithMost(share -> share.fuel, otherwise);
  }

  private int peerWithMost(ToLongFunction<Share> measure, int otherwise) {
    int found = otherwise;
    long most = 0;
    for (Share share : shares.values()) {
      if (measure.applyAsLong(share) > most) {
        found = share.peer;
        most = measure.applyAsLong(share);
      }
    }
    return found;
  }

  public List<Integer> peersWithTasks() {
    return isEmpty()
        ? List.of()
        : shares.values().stream().filter(each -> each.tasks > 0).map(each -> each.peer).toList();
  }

  /**
   * If one peer's loop has had all the fuel since the last call, other peers' tasks go first. That
   * copies the agenda, so it waits until as much fuel has been spent as the agenda has tasks.
   */
  public void giveWay() {
    if (!hasAdvanced
        && spent - spentAtReordering >= size()
        && ready.peek() instanceof Task loop
        && loop.share().tasks < size()) {
      spentAtReordering = spent;
      Map<Boolean, List<Task>> byIsLoops =
          Stream.concat(ready.stream(), waiting.stream())
              .collect(partitioningBy(task -> task.share() == loop.share()));
      ready.clear();
      waiting.clear();
      waiting.addAll(byIsLoops.get(false));
      waiting.addAll(byIsLoops.get(true));
    }
    hasAdvanced = false;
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
      hasAdvanced = true;
    }
    Task task = ready.remove();
    queued.add(task.level(), -1);
    task.share().tasks--;
    workFor(task.share());
    spent++;
    isInTask = true;
    int readyBefore = ready.size();
    int waitingBefore = waiting.size();
    task.run();
    isInTask = false;
    if (ready.size() > readyBefore
        && waiting.size() > Math.max(waitingBefore + MANY_NEW_TASKS, MANY_TASKS)) {
      waiting.addAll(ready);
      ready.clear();
    }
  }

  void add(Task task) {
    if (size() >= reservedTasks) {
      // Tasks are made one by one, so a long agenda has no need to reserve far ahead.
      int more = Math.min(reservedTasks / 2, MOST_TASKS_RESERVED_AHEAD);
      memory.reserve(TASK_BYTES * more);
      reservedTasks += more;
    }
    waiting.add(task);
    queued.add(task.level(), 1);
    task.share().tasks++;
  }

  /** For the rest of an interrupted loop, which should end before more of its kind begin. */
  void addFirst(int level, Runnable work) {
    ready.addFirst(new RunnableTask(level, current, work));
    queued.add(level, 1);
    current.tasks++;
  }

  private int size() {
    return ready.size() + waiting.size();
  }

  private record RunnableTask(int level, Share share, Runnable work) implements Task {
    @Override
    public void run() {
      work.run();
    }
  }
}
