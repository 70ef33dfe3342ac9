package org.peerlog.transport.netty.socket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.Arrays;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.peerlog.transport.Jobs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Netty event loop that also runs {@link Jobs}. Its main thread reads the sockets, gives each job
 * that is ready a turn, writes what the jobs sent, and sleeps. A job moves to a thread of its own
 * only while it competes with another job for the main thread, or while its turns are long.
 *
 * <p>Invariant: whoever holds {@code sockets} is the event loop, as far as Netty and the links can
 * tell. The main thread lets go of that lock during each turn. If a turn takes long, a standby
 * thread takes the lock and serves the sockets until the turn ends. So a node whose job computes
 * for seconds, or waits for its disk, is not taken for dead.
 */
final class JobLoop extends SingleThreadIoEventLoop {
  /** Netty's default lets tasks keep sockets, and so pings, waiting for a whole second. */
  private static final long TASK_QUANTUM_MILLIS = 2;

  /**
   * How often the standby looks, and so about the longest that a job can keep the sockets waiting.
   */
  private static final long STANDBY_PERIOD_NANOS = MILLISECONDS.toNanos(40);

  /** With no turn for this long, the standby sleeps until the next one begins. */
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(500);

  private static final Logger LOG = LoggerFactory.getLogger(JobLoop.class);

  private final Thread standby;
  private final ReentrantLock sockets = new ReentrantLock();
  private volatile @Nullable Thread holder;
  private volatile long turnStartedAt;
  private volatile boolean turnHasEnded;
  private volatile boolean standbyIsAsleep;

  // Guarded by sockets.
  private JobRunner[] jobs = {};
  private boolean isStandingBy;

  JobLoop(String name, IoHandlerFactory handlers) {
    super(
        null,
        threadsNamed(name),
        handlers,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
    standby = threadsNamed(name + "-standby").newThread(this::standBy);
  }

  static ThreadFactory threadsNamed(String name) {
    return task -> {
      var thread = new FastThreadLocalThread(null, task, name, Jobs.STACK_BYTES);
      thread.setDaemon(true);
      return thread;
    };
  }

  /** From any thread. */
  Jobs.Waker add(String jobName, Jobs.Job job) {
    var runner = new JobRunner(this, jobName, job);
    execute(
        () -> {
          jobs = Arrays.copyOf(jobs, jobs.length + 1);
          jobs[jobs.length - 1] = runner;
          if (jobs.length == 1) {
            standby.start();
          }
        });
    return runner;
  }

  /** From any thread. It costs a system call only if the loop sleeps. */
  void noticeJobs() {
    wakeup(/* inEventLoop= */ false);
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return thread.equals(holder);
  }

  @Override
  protected void run() {
    takeSockets();
    try {
      super.run();
    } finally {
      Arrays.stream(jobs).forEach(JobRunner::close);
      LockSupport.unpark(standby);
    }
  }

  /** Netty asks this before it sleeps. */
  @Override
  protected boolean hasTasks() {
    return super.hasTasks() || turnHasEnded || firstReady() != null;
  }

  @Override
  protected int runIo() {
    if (firstReady() instanceof JobRunner first && !isShuttingDown()) {
      runJobs(first);
      // This writes what the jobs sent. Netty would first look at the sockets once more.
      runAllTasks(MILLISECONDS.toNanos(TASK_QUANTUM_MILLIS));
    }
    return super.runIo();
  }

  private @Nullable JobRunner firstReady() {
    for (JobRunner job : jobs) {
      if (job.isReady()) {
        return job;
      }
    }
    return null;
  }

  private void runJobs(JobRunner first) {
    boolean areCompeting = false;
    for (JobRunner job : jobs) {
      areCompeting |= job.isReady() && job.isBehind();
    }
    for (JobRunner job : jobs) {
      if (job.isReady()
          && (isStandingBy || job.wasSlow() || (areCompeting && !job.equals(first)))) {
        job.runOnOwnThread();
      }
    }
    for (JobRunner job : jobs) {
      if (job.isReady() && !isStandingBy) {
        runHere(job);
      }
    }
  }

  private void runHere(JobRunner job) {
    job.begin();
    turnStartedAt = System.nanoTime();
    releaseSockets();
    if (standbyIsAsleep) {
      LockSupport.unpark(standby);
    }
    long nextTurnAt;
    try {
      nextTurnAt = job.runTurn();
    } finally {
      takeSockets();
    }
    job.end(nextTurnAt);
  }

  private void takeSockets() {
    if (!sockets.tryLock()) {
      turnHasEnded = true;
      noticeJobs();
      sockets.lock();
      turnHasEnded = false;
    }
    holder = Thread.currentThread();
  }

  private void releaseSockets() {
    holder = null;
    sockets.unlock();
  }

  private void standBy() {
    while (!isShuttingDown()) {
      LockSupport.parkNanos(STANDBY_PERIOD_NANOS);
      long sinceTurnBegan = System.nanoTime() - turnStartedAt;
      if (sinceTurnBegan >= JobRunner.LONG_TURN_NANOS && sockets.tryLock()) {
        serveUntilTheTurnEnds();
      } else if (sinceTurnBegan >= IDLE_NANOS) {
        // A turn that begins now either sees this flag, or is seen to have let go of the sockets.
        standbyIsAsleep = true;
        if (holder != null && !isShuttingDown()) {
          LockSupport.park();
        }
        standbyIsAsleep = false;
      }
    }
  }

  private void serveUntilTheTurnEnds() {
    holder = Thread.currentThread();
    isStandingBy = true;
    try {
      while (!turnHasEnded && !isShuttingDown()) {
        runIo();
        runAllTasks(MILLISECONDS.toNanos(TASK_QUANTUM_MILLIS));
      }
    } catch (RuntimeException e) {
      LOG.error("The standby could not serve the sockets", e);
    } finally {
      isStandingBy = false;
      releaseSockets();
    }
  }
}
