package org.peerlog.copy;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs one copy's events one at a time on a shared pool, so that an idle copy costs no thread.
 * Events that pile up during a sync are handled together and share the next: that is group commit.
 *
 * <p>The protocol's windows bound what a partner can post, and HTTP bounds the writes.
 */
final class Mailbox {
  /** So that a steady stream of events can't put off the flush. */
  private static final int EVENTS_IN_A_TURN = 1024;

  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final Executor pool;
  private final BooleanSupplier flush;
  private final Consumer<Throwable> onBug;

  /**
   * @param flush ends each turn, and says whether it wants another
   * @param onBug hears of anything that an event or the flush throws
   */
  Mailbox(Executor pool, BooleanSupplier flush, Consumer<Throwable> onBug) {
    this.pool = pool;
    this.flush = flush;
    this.onBug = onBug;
  }

  void post(Runnable event) {
    events.add(event);
    schedule();
  }

  private void schedule() {
    if (scheduled.compareAndSet(false, true)) {
      try {
        pool.execute(this::takeTurn);
      } catch (RejectedExecutionException shutDown) {
        takeTurn(); // The copy is closed, so its events only fail their callers.
      }
    }
  }

  private void takeTurn() {
    boolean again = true;
    try {
      for (int i = 0; i < EVENTS_IN_A_TURN && !events.isEmpty(); i++) {
        events.remove().run();
      }
      again = flush.getAsBoolean();
    } catch (RuntimeException | Error bug) {
      onBug.accept(bug);
    } finally {
      scheduled.set(false);
    }
    if (again || !events.isEmpty()) {
      schedule();
    }
  }
}
