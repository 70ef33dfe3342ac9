package org.peerlog.copy;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs one copy's events one at a time on a shared pool, so that an idle copy costs no thread.
 * Events that pile up during a sync are handled together and share the next: that is group commit.
 * A turn is some events and a flush, taken alone or in a {@link GroupCommit}.
 *
 * <p>The protocol's windows bound what a partner can post, and HTTP bounds the writes.
 */
final class Mailbox {
  /** So that a steady stream of events can't put off the flush. */
  private static final int EVENTS_IN_A_TURN = 1024;

  interface Owner {
    /** Readies the flush, and says whether it will be brief. */
    boolean stage();

    /** Says whether it wants another turn. */
    boolean flush(@Nullable GroupCommit groupCommit);

    /** Hears of anything that the above, or an event, throws. */
    void crashed(Throwable bug);
  }

  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean inTurn = new AtomicBoolean();
  private final Executor pool;
  private final Owner owner;
  private boolean wantsAnother;

  Mailbox(Executor pool, Owner owner) {
    this.pool = pool;
    this.owner = owner;
  }

  void post(Runnable event) {
    leave(event);
    wake();
  }

  /** The event waits for the next turn, which the caller must see to. */
  void leave(Runnable event) {
    events.add(event);
  }

  void wake() {
    if (inTurn.compareAndSet(false, true)) {
      alone(true);
    }
  }

  /**
   * Begins a turn in a group commit. If it does, {@link #flush} and {@link #endTurn} must follow.
   */
  boolean join() {
    if (events.isEmpty() || !inTurn.compareAndSet(false, true)) {
      return false;
    }
    try {
      runEvents();
      if (owner.stage()) {
        return true;
      }
    } catch (RuntimeException | Error bug) {
      owner.crashed(bug);
    }
    alone(false);
    return false;
  }

  void flush(@Nullable GroupCommit groupCommit) {
    wantsAnother = true;
    try {
      wantsAnother = owner.flush(groupCommit);
    } catch (RuntimeException | Error bug) {
      owner.crashed(bug);
    }
  }

  void endTurn() {
    boolean again = wantsAnother;
    inTurn.set(false);
    if (again || !events.isEmpty()) {
      wake();
    }
  }

  private void alone(boolean withEvents) {
    try {
      pool.execute(() -> takeTurn(withEvents));
    } catch (RejectedExecutionException shutDown) {
      takeTurn(withEvents); // The copy is closed, so its events only fail their callers.
    }
  }

  private void takeTurn(boolean withEvents) {
    wantsAnother = true;
    try {
      if (withEvents) {
        runEvents();
      }
      flush(null);
    } catch (RuntimeException | Error bug) {
      owner.crashed(bug);
    } finally {
      endTurn();
    }
  }

  private void runEvents() {
    for (int i = 0; i < EVENTS_IN_A_TURN && !events.isEmpty(); i++) {
      events.remove().run();
    }
  }
}
