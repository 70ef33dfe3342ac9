package org.peerlog.server.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.process.Heartbeat;
import org.peerlog.peer.process.KernelThread;

/**
 * Tells when a query worker is stuck, as on a disk that hangs, and when it has come free.
 *
 * <p>Invariant: a worker is stuck only if it has made no step at all for the whole of the patience,
 * and spent that time blocked. So a slow disk, a long computation and a wait for a core do not
 * count, and nor does a wait for another thread that may lack a core. Time is counted in looks, so
 * nor does a pause of the whole process.
 */
final class Watchdog implements AutoCloseable {
  static final long LOOK_MILLIS = 100;

  /** A step that computes for so many times the patience is taken for an endless loop. */
  static final int ENDLESS = 40;

  /** A thread that used less than this between two looks was not computing. */
  private static final long LEAST_WORK_NANOS = MILLISECONDS.toNanos(LOOK_MILLIS) / 20;

  /** The threads of a deadlock wait for each other without end. */
  private static final int MOST_LOCK_OWNERS = 8;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final List<Watch> watches;
  private final long patienceLooks;
  private final Consumer<Boolean> onChange;
  private final BooleanSupplier isProcessBusy;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("watchdog").daemon().factory());
  private boolean isStuck;

  /**
   * @param turns for each worker, the heartbeat of its turn, or null between turns
   * @param onChange hears whether any worker is stuck. It must not block.
   */
  Watchdog(
      List<Supplier<@Nullable Heartbeat>> turns, Duration patience, Consumer<Boolean> onChange) {
    this(turns, patience, onChange, KernelThread::doOthersOnlyCompute);
  }

  Watchdog(
      List<Supplier<@Nullable Heartbeat>> turns,
      Duration patience,
      Consumer<Boolean> onChange,
      BooleanSupplier isProcessBusy) {
    this.isProcessBusy = isProcessBusy;
    this.watches = turns.stream().map(Watch::new).toList();
    this.patienceLooks = patience.toMillis() / LOOK_MILLIS;
    this.onChange = onChange;
  }

  void start() {
    // Loads the classes that a look needs, since the disk that they are on may be the one to hang.
    timer.execute(() -> new Watch(() -> null).isBlocked(Heartbeat.ofThisThread()));
    var _ = timer.submit(() -> isProcessBusy.getAsBoolean());
    var _ =
        timer.scheduleWithFixedDelay(
            Failures.guarded(this::look), LOOK_MILLIS, LOOK_MILLIS, MILLISECONDS);
  }

  void look() {
    boolean isAnyStuck = false;
    for (Watch watch : watches) {
      isAnyStuck |= watch.isStuck();
    }
    if (isAnyStuck != isStuck) {
      isStuck = isAnyStuck;
      onChange.accept(isStuck);
    }
  }

  @Override
  public void close() {
    timer.close();
  }

  /** The thread itself, or else the one that holds the lock for which it waits. */
  private static long awaitedBy(long thread) {
    long awaited = thread;
    for (int i = 0;
        i < MOST_LOCK_OWNERS
            && THREADS.getThreadInfo(awaited) instanceof ThreadInfo info
            && info.getLockOwnerId() > 0;
        i++) {
      awaited = info.getLockOwnerId();
    }
    return awaited;
  }

  private final class Watch {
    private final Supplier<@Nullable Heartbeat> turn;
    private @Nullable Heartbeat last;
    private long beats;
    private long looks;
    private long blockedLooks;
    private long awaited;
    private long cpuNanos;

    Watch(Supplier<@Nullable Heartbeat> turn) {
      this.turn = turn;
    }

    boolean isStuck() {
      Heartbeat now = turn.get();
      if (now == null || !now.equals(last) || now.beats() != beats) {
        last = now;
        beats = now == null ? 0 : now.beats();
        looks = 0;
        blockedLooks = 0;
        return false;
      }
      looks++;
      blockedLooks += isBlocked(now) ? 1 : 0;
      return blockedLooks >= patienceLooks || looks >= ENDLESS * patienceLooks;
    }

    private boolean isBlocked(Heartbeat heartbeat) {
      long before = cpuNanos;
      long awaitedBefore = awaited;
      awaited = awaitedBy(heartbeat.threadId());
      cpuNanos = THREADS.getThreadCpuTime(awaited);
      boolean hasWorked =
          looks > 1 && awaited == awaitedBefore && cpuNanos - before >= LEAST_WORK_NANOS;
      return !hasWorked && !heartbeat.isRunnable() && !mayAwaitABusyThread(heartbeat);
    }

    /**
     * Java names no thread as the cause of most waits: for a class, a future, a native lock, or a
     * lock of a virtual thread. So any thread that has or wants a core may be that cause, unless
     * another waits for a disk.
     */
    private boolean mayAwaitABusyThread(Heartbeat heartbeat) {
      // The kernel can't be asked about a lock's owner, but only native code waits for a disk.
      if (awaited != heartbeat.threadId()
          && THREADS.getThreadInfo(awaited) instanceof ThreadInfo owner) {
        return !owner.isInNative()
            && (owner.getThreadState() == Thread.State.RUNNABLE || isProcessBusy.getAsBoolean());
      }
      return heartbeat.awaitsAnotherThread() && isProcessBusy.getAsBoolean();
    }
  }
}
