package org.peerlog.peer.process;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * For work that may keep its thread for long, by computing or by waiting for the disk. On a virtual
 * thread it would hold up all the others of its core, since only the system takes turns away.
 */
public final class OwnThread {
  private OwnThread() {}

  /** Uses a virtual thread after all if no other can be started. The caller bounds how many run. */
  public static void start(String name, Runnable task) {
    try {
      Thread.ofPlatform().name(name).daemon().start(task);
    } catch (OutOfMemoryError atLimitOfThreads) {
      Thread.startVirtualThread(task);
    }
  }

  /** Runs tasks in turn on a thread that starts now, since there may be none to be had later. */
  public static Executor queue(String name) {
    var tasks = new LinkedBlockingQueue<Runnable>();
    start(
        name,
        () -> {
          try {
            while (true) {
              Failures.guarded(tasks.take()).run();
            }
          } catch (InterruptedException _) {
            // The process is ending.
          }
        });
    return tasks::add;
  }

  /** Waits for the result, and throws what the work threw. An interruption is passed on. */
  public static <T> T call(String name, Callable<T> work) throws Exception {
    var task = new FutureTask<>(work);
    start(name, task);
    try {
      return task.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof Exception cause ? cause : e;
    } finally {
      task.cancel(/* mayInterruptIfRunning= */ true);
    }
  }
}
