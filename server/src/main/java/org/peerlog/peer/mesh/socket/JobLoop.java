package org.peerlog.peer.mesh.socket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.peerlog.datalog.transport.Jobs;
import org.peerlog.peer.process.Failures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads of an {@link EventLoop} that also runs {@link Jobs}. The main thread reads the
 * sockets, gives each job that is ready a turn, writes what the jobs sent, and sleeps. A job moves
 * to a thread of its own only while it competes with another job for the main thread, or while its
 * turns are long.
 *
 * <p>Invariant: whoever holds {@code sockets} is the loop's thread, as far as the links can tell.
 * The main thread lets go of that lock during each turn. If a turn takes long, a standby thread
 * takes the lock and serves the sockets until the turn ends. So a node whose job computes for
 * seconds, or waits for its disk, is not taken for dead.
 */
final class JobLoop {
  /**
   * How often the standby looks, and so about the longest that a job can keep the sockets waiting.
   */
  private static final long STANDBY_PERIOD_NANOS = MILLISECONDS.toNanos(40);

  /** With no turn for this long, the standby sleeps until the next one begins. */
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(500);

  private static final Duration LONGEST_STOP = Duration.ofSeconds(3);
  private static final Logger LOG = LoggerFactory.getLogger(JobLoop.class);

  private final EventLoop events;
  private final Thread main;
  private final Thread standby;
  private final ReentrantLock sockets = new ReentrantLock();
  private final LongSupplier idleNanos = this::idleNanos;
  private volatile long turnStartedAt;
  private volatile boolean turnHasEnded;
  private volatile boolean standbyIsAsleep;
  private volatile boolean isStopping;

  // Guarded by sockets.
  private JobRunner[] jobs = {};
  private boolean isStandingBy;

  JobLoop(String name, EventLoop events) {
    this.events = events;
    main = threadsNamed(name).newThread(this::run);
    standby = threadsNamed(name + "-standby").newThread(this::standBy);
    main.start();
  }

  static ThreadFactory threadsNamed(String name) {
    return Thread.ofPlatform().name(name).stackSize(Jobs.STACK_BYTES).daemon().factory();
  }

  /** From any thread. */
  Jobs.Waker add(String jobName, Jobs.Job job) {
    var runner = new JobRunner(events, jobName, job);
    events.execute(
        () -> {
          jobs = Arrays.copyOf(jobs, jobs.length + 1);
          jobs[jobs.length - 1] = runner;
          if (jobs.length == 1) {
            standby.start();
          }
        });
    return runner;
  }

  /** Waits for the sockets to close, unless a job's turn goes on and on. */
  void stop() {
    isStopping = true;
    events.wake();
    boolean wasInterrupted = Thread.interrupted();
    try {
      main.join(LONGEST_STOP);
    } catch (InterruptedException e) {
      wasInterrupted = true;
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    sockets.lock();
    while (!isStopping) {
      serve();
    }
    events.close();
    Arrays.stream(jobs).forEach(JobRunner::close);
    LockSupport.unpark(standby);
  }

  private void serve() {
    try {
      // A selector never sleeps on a thread that has been interrupted, as a job may have left it.
      Thread.interrupted();
      events.poll(idleNanos);
      events.runTasks();
      runJobs();
      // This writes what the jobs sent.
      events.runTasks();
    } catch (RuntimeException | Error e) {
      Failures.stopIfFatal(e);
      LOG.error("The sockets could not be served", e);
      LockSupport.parkNanos(STANDBY_PERIOD_NANOS);
    }
  }

  private long idleNanos() {
    long now = System.nanoTime();
    long least = turnHasEnded || isStopping ? 0 : Long.MAX_VALUE;
    for (JobRunner job : jobs) {
      least = Math.min(least, job.idleNanos(now));
    }
    return least;
  }

  private void runJobs() {
    long now = System.nanoTime();
    boolean areCompeting = false;
    for (JobRunner job : jobs) {
      areCompeting |= job.isReady(now) && job.isBehind();
    }
    boolean isFirst = true;
    for (JobRunner job : jobs) {
      if (job.isReady(now)) {
        if (isStandingBy || job.wasSlow() || (areCompeting && !isFirst)) {
          job.runOnOwnThread();
        }
        isFirst = false;
      }
    }
    for (JobRunner job : jobs) {
      if (job.isReady(now) && !isStandingBy && !isStopping) {
        runHere(job);
      }
    }
  }

  private void runHere(JobRunner job) {
    job.begin();
    turnStartedAt = System.nanoTime();
    sockets.unlock();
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
      events.wake();
      sockets.lock();
      turnHasEnded = false;
    }
  }

  private void standBy() {
    while (!isStopping) {
      LockSupport.parkNanos(STANDBY_PERIOD_NANOS);
      long sinceTurnBegan = System.nanoTime() - turnStartedAt;
      if (sinceTurnBegan >= JobRunner.LONG_TURN_NANOS && sockets.tryLock()) {
        serveUntilTheTurnEnds();
      } else if (sinceTurnBegan >= IDLE_NANOS) {
        // A turn that begins now either sees this flag, or is seen to have let go of the sockets.
        standbyIsAsleep = true;
        if (sockets.isLocked() && !isStopping) {
          LockSupport.park();
        }
        standbyIsAsleep = false;
      }
    }
  }

  private void serveUntilTheTurnEnds() {
    isStandingBy = true;
    try {
      while (!turnHasEnded && !isStopping) {
        serve();
      }
    } finally {
      isStandingBy = false;
      sockets.unlock();
    }
  }
}
