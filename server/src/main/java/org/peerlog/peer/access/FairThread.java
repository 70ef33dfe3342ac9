package org.peerlog.peer.access;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.fairness.FairQueue;
import org.peerlog.datalog.fairness.Usage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread, whose next task is that of the asker who has had the least of its time lately. Each
 * asker's tasks run in order. Any thread may call.
 *
 * <p>Invariant: the executor holds at most one turn, and tasks wait in the fair queue. So however
 * many one asker has queued, they hold up neither the others' nor a repeated task.
 */
final class FairThread implements TokenThread {
  private static final Logger LOG = LoggerFactory.getLogger(FairThread.class);
  private static final Duration HALF_LIFE = Duration.ofSeconds(1);
  private static final Duration LONGEST_CLOSING = Duration.ofSeconds(5);

  private record Task(Asker asker, Runnable work) {}

  private final ScheduledExecutorService executor;
  private final Usage usage = new Usage(HALF_LIFE.toMillis());
  private final FairQueue<Task> waiting = new FairQueue<>(usage);
  private boolean isClosed;

  /** When the running task began, or {@link Long#MAX_VALUE}. */
  private volatile long busySinceMillis = Long.MAX_VALUE;

  FairThread(String name) {
    executor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name(name).daemon().factory());
  }

  @Override
  public synchronized void execute(Asker asker, Runnable work) {
    if (isClosed) {
      throw new RejectedExecutionException("the thread is closed");
    }
    waiting.add(asker, new Task(asker, work));
    if (waiting.size() == 1) {
      executor.execute(this::takeTurn);
    }
  }

  @Override
  public void repeat(Runnable work, Duration pause) {
    var _ = executor.scheduleWithFixedDelay(work, 0, pause.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public boolean isHeldUp(Duration limit) {
    if (busySinceMillis >= nowMillis() - limit.toMillis()) {
      return false;
    }
    synchronized (this) {
      return waiting.size() > 0;
    }
  }

  /** Returns whether a task was waiting. */
  private boolean takeTurn() {
    Task task;
    synchronized (this) {
      task = waiting.poll(nowMillis());
      if (waiting.size() > 0 && !isClosed) {
        executor.execute(this::takeTurn);
      }
    }
    if (task == null) {
      return false;
    }
    long startNanos = System.nanoTime();
    busySinceMillis = nowMillis();
    try {
      task.work.run();
    } catch (RuntimeException e) {
      LOG.error("a task on tokens failed", e);
    }
    busySinceMillis = Long.MAX_VALUE;
    synchronized (this) {
      usage.add(task.asker, System.nanoTime() - startNanos, nowMillis());
    }
    return true;
  }

  private static long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Runs what is waiting, but gives up on a flood. Nothing that is left has been confirmed. */
  @Override
  public void close() {
    synchronized (this) {
      if (isClosed) {
        return;
      }
      isClosed = true;
      executor.execute(this::finish);
    }
    executor.close();
  }

  private void finish() {
    long endMillis = nowMillis() + LONGEST_CLOSING.toMillis();
    boolean hasMore = true;
    while (hasMore && nowMillis() < endMillis) {
      hasMore = takeTurn();
    }
  }
}
