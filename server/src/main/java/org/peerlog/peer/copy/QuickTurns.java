package org.peerlog.peer.copy;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.transport.Jobs;

/**
 * Runs the copies' turns that need no sync on the links' thread. Three of a write's four frames
 * need none, and waking another thread would cost more than handling them.
 *
 * <p>Invariant: a turn that hangs here holds the other copies up for two ticks at most. They then
 * go to the pool.
 */
final class QuickTurns implements Executor, Jobs.Job {
  private static final long IDLE_NANOS = TimeUnit.HOURS.toNanos(1);

  private final Executor pool;

  /** At most one for each copy. */
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  private volatile Jobs.@Nullable Waker waker;
  private volatile boolean isHeldUp;
  private @Nullable Runnable firstAtLastTick;

  QuickTurns(Executor pool) {
    this.pool = pool;
  }

  void start(Jobs jobs) {
    waker = jobs.add("replication-quick", this);
  }

  @Override
  public void execute(Runnable turn) {
    Jobs.Waker links = waker;
    if (links == null || isHeldUp) {
      pool.execute(turn);
    } else {
      waiting.add(turn);
    }
    if (links != null) {
      links.wake();
    }
  }

  @Override
  public long runTurn() {
    isHeldUp = false;
    drainTo(Runnable::run);
    return System.nanoTime() + IDLE_NANOS;
  }

  void tick() {
    Runnable first = waiting.peek();
    if (first != null && first.equals(firstAtLastTick)) {
      isHeldUp = true;
      drainTo(pool);
    }
    firstAtLastTick = first;
  }

  private void drainTo(Executor executor) {
    for (int left = waiting.size(); left > 0 && waiting.poll() instanceof Runnable turn; left--) {
      executor.execute(turn);
    }
  }
}
