package org.peerlog.peer.mesh.socket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.peerlog.datalog.transport.Jobs;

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

  private final EventLoop loop;
  private final Jobs.Job job;
  private final ExecutorService ownThread;
  private volatile boolean isWoken;
  private boolean isRunning;
  private boolean isBehind;
  private boolean wasSlow;
  private boolean hasHadTurn;
  private long nextTurnAt;

  JobRunner(EventLoop loop, String name, Jobs.Job job) {
    this.loop = loop;
    this.job = job;
    this.ownThread = Executors.newSingleThreadExecutor(JobLoop.threadsNamed(name));
    ownThread.execute(() -> {}); // Started now, since there may be no thread to be had later.
  }

  @Override
  public void wake() {
    if (!isWoken) {
      isWoken = true;
      loop.wake();
    }
  }

  @Override
  public long sleptNanos() {
    return loop.sleptNanos();
  }

  boolean isReady(long now) {
    return idleNanos(now) <= 0;
  }

  /** How long it will be until the job is ready, unless it is woken. */
  long idleNanos(long now) {
    if (isRunning) {
      return Long.MAX_VALUE;
    }
    return isWoken ? 0 : hasHadTurn ? nextTurnAt - now : Long.MAX_VALUE;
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
    long wantedAt = job.runTurn();
    wasSlow = System.nanoTime() - start >= LONG_TURN_NANOS;
    return wantedAt;
  }

  void end(long wantedAt) {
    isRunning = false;
    hasHadTurn = true;
    nextTurnAt = wantedAt;
    isBehind = wantedAt - System.nanoTime() <= 0;
  }

  /** Gives the job turns on its own thread, while it has work. */
  void runOnOwnThread() {
    begin();
    ownThread.execute(
        () -> {
          long start = System.nanoTime();
          long wantedAt;
          long now;
          do {
            wantedAt = runTurn();
            now = System.nanoTime();
          } while ((isWoken || wantedAt - now <= 0) && now - start < LONGEST_AWAY_NANOS);
          returnToLoop(wantedAt);
        });
  }

  void close() {
    ownThread.shutdown();
  }

  private void returnToLoop(long wantedAt) {
    loop.execute(() -> end(wantedAt));
  }
}
