package org.peerlog.peer.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Gives each task an {@link OwnThread}, but reuses one that is idle. Starting a thread blocks the
 * caller until the system has run it, which on full cores is too long for an event loop.
 *
 * <p>Invariant: a task inherits no interruption and no {@link LowPriority} from the one before it,
 * provided that it is interrupted only through an {@link Interruptible}.
 */
public final class ReusedThreads implements Executor {
  private static final long IDLE_SECONDS = 2;

  private final String name;
  private final SynchronousQueue<Runnable> toIdleThread = new SynchronousQueue<>();

  public ReusedThreads(String name) {
    this.name = name;
  }

  @Override
  public void execute(Runnable task) {
    if (!toIdleThread.offer(task)) {
      // The thread must not keep its first task, whose memory is charged only while it runs.
      var first = new AtomicReference<@Nullable Runnable>(task);
      OwnThread.start(name, () -> serve(first));
    }
  }

  private void serve(AtomicReference<@Nullable Runnable> first) {
    try {
      boolean isReusable = run(first.getAndSet(null));
      while (isReusable) {
        isReusable = run(toIdleThread.poll(IDLE_SECONDS, SECONDS));
      }
    } catch (InterruptedException _) {
      // It was idle, and ends.
    }
  }

  private static boolean run(@Nullable Runnable task) {
    if (task == null) {
      return false;
    }
    task.run();
    return !Thread.interrupted() && !LowPriority.isThisThreadLowered();
  }
}
