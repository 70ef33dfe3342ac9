package org.peerlog.transport.netty.socket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.ScheduledFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.peerlog.transport.Jobs;

/**
 * Knows when one job wants a turn. It is confined to its {@link JobLoop}, but for {@link #wake} and
 * the turns themselves.
 *
 * <p>Invariant: between {@link #begin} and {@link #end} the job is not ready, so it never has two
 * turns at once.
 */
final class JobRunner implements Jobs.Waker {
  /** A turn that lasts this long has probably waited for the disk, and the next may do so too. */
  static final long LONG_TURN_NANOS = MILLISECONDS.toNanos(10);

  /** After this long on its own thread, a job returns, and the loop decides afresh. */
  private static final long LONGEST_AWAY_NANOS = MILLISECONDS.toNanos(50);

  private final JobLoop loop;
  private final Jobs.Job job;
  private final ExecutorService ownThread;
  private volatile boolean isWoken;
  private boolean isRunning;
  private boolean isBehind;
  private boolean wasSlow;
  private @Nullable ScheduledFuture<?> timer;
  private long timerDueAt;

  JobRunner(JobLoop loop, String name, Jobs.Job job) {
    this.loop = loop;
    this.job = job;
    this.ownThread = Executors.newSingleThreadExecutor(JobLoop.threadsNamed(name));
  }

  @Override
  public void wake() {
    if (!isWoken) {
      isWoken = true;
      loop.noticeJobs();
    }
  }

  boolean isReady() {
    return !isRunning && (isBehind || isWoken);
  }

  /** Whether its last turn ended with work left over. */
  boolean isBehind() {
    return isBehind;
  }

  /** Whether its last turn was long. */
  boolean wasSlow() {
    return wasSlow;
  }

  void begin() {
    isRunning = true;
  }

  long runTurn() {
    isWoken = false;
    long start = System.nanoTime();
    long nextTurnAt = job.runTurn();
    wasSlow = System.nanoTime() - start >= LONG_TURN_NANOS;
    return nextTurnAt;
  }

  void end(long nextTurnAt) {
    isRunning = false;
    long delay = nextTurnAt - System.nanoTime();
    isBehind = delay <= 0;
    // A timer that is too early only costs an empty turn, so it is left as it is.
    if (!isBehind && (timer == null || nextTurnAt - timerDueAt < 0)) {
      if (timer != null) {
        timer.cancel(/* mayInterruptIfRunning= */ false);
      }
      timerDueAt = nextTurnAt;
      timer = loop.schedule(this::timerIsDue, delay, NANOSECONDS);
    }
  }

  /** Gives the job turns on its own thread, while it has work. */
  void runOnOwnThread() {
    begin();
    ownThread.execute(
        () -> {
          long start = System.nanoTime();
          long nextTurnAt;
          long now;
          do {
            nextTurnAt = runTurn();
            now = System.nanoTime();
          } while ((isWoken || nextTurnAt - now <= 0) && now - start < LONGEST_AWAY_NANOS);
          returnToLoop(nextTurnAt);
        });
  }

  void close() {
    ownThread.shutdown();
  }

  private void returnToLoop(long nextTurnAt) {
    try {
      loop.execute(() -> end(nextTurnAt));
    } catch (RejectedExecutionException stopped) {
      // The links are closed, so the job has had its last turn.
    }
  }

  private void timerIsDue() {
    timer = null;
    isWoken = true;
  }
}
