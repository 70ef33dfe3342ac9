package org.peerlog.peer.process;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one rule for what a thread throws: an {@link Error} stops the node, and an exception ends
 * only the work that threw it. An error can strike between any two steps, as between marking work
 * as running and starting its thread, and a node that went on might say {@code serving} for ever.
 */
public final class Failures {
  private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

  private Failures() {}

  /** A stack overflow is excepted, since input can cause one, and nobody may stop a node. */
  public static boolean isFatal(Throwable failure) {
    return failure instanceof Error && !(failure instanceof StackOverflowError);
  }

  /**
   * For whoever catches errors. A fatal one goes to the thread's handler of uncaught exceptions,
   * which in a node's own process does not return.
   */
  public static void stopIfFatal(Throwable failure) {
    if (isFatal(failure)) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }
  }

  /** For a timer's task. A scheduled executor would hide a failure, and never run it again. */
  public static Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        stopIfFatal(e);
        LOG.error("A task of the thread {} failed", Thread.currentThread().getName(), e);
      }
    };
  }
}
