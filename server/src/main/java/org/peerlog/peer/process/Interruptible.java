package org.peerlog.peer.process;

import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * One piece of work that any thread may interrupt. Unlike a cancelled {@code FutureTask}, it still
 * gives its own outcome, which for a write may be that it was saved.
 *
 * <p>Invariant: once the work has ended, its thread is left alone.
 */
public final class Interruptible {
  private @Nullable Thread thread;
  private boolean isInterrupted;

  /** Work that has not begun will begin interrupted. */
  public synchronized void interrupt() {
    isInterrupted = true;
    if (thread != null) {
      thread.interrupt();
    }
  }

  public <T> T call(Callable<T> work) throws Exception {
    runsOn(Thread.currentThread());
    try {
      return work.call();
    } finally {
      runsOn(null);
    }
  }

  private synchronized void runsOn(@Nullable Thread current) {
    thread = current;
    if (isInterrupted) {
      interrupt();
    }
  }
}
