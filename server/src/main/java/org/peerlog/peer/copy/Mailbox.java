package org.peerlog.peer.copy;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.process.Failures;

/**
 * Runs one copy's events one at a time on a shared pool, so that an idle copy costs no thread.
 * Events that pile up during a sync are handled together and share the next: that is group commit.
 * A turn is some events and a flush.
 *
 * <p>The frame quota bounds what a partner can post, and HTTP bounds the writes.
 */
final class Mailbox {
  /** So that a steady stream of events can't put off the flush. */
  private static final int EVENTS_IN_A_TURN = 1024;

  interface Owner {
    /** Says whether it wants another turn. */
    boolean flush();

    /** Whether a quick event, or a flush, would need no sync and no long work. */
    boolean isSteady();

    /** Hears of anything that the above, or an event, throws. */
    void crashed(Throwable bug);
  }

  private record Quick(Runnable event) implements Runnable {
    @Override
    public void run() {
      event.run();
    }
  }

  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean inTurn = new AtomicBoolean();
  private final Executor pool;
  private final Executor quick;
  private final Owner owner;

  /** Set by an event that ends its turn. */
  private @Nullable Runnable afterFlush;

  Mailbox(Executor pool, Executor quick, Owner owner) {
    this.quick = quick;
    this.pool = pool;
    this.owner = owner;
  }

  void post(Runnable event) {
    post(event, pool);
  }

  /** If no turn is under way, that executor is given the next, and must take it soon. */
  void post(Runnable event, Executor first) {
    events.add(event);
    wake(first, () -> takeTurn(/* isQuick= */ false));
  }

  /** For an event that takes no time if the owner {@linkplain Owner#isSteady is steady}. */
  void postQuick(Runnable event) {
    events.add(new Quick(event));
    wake(quick, () -> takeTurn(/* isQuick= */ true));
  }

  /** For an event: the flush comes next, and then this, even if the flush throws. */
  void endTurn(Runnable then) {
    afterFlush = then;
  }

  private void wake() {
    wake(pool, () -> takeTurn(/* isQuick= */ false));
  }

  private void wake(Executor executor, Runnable turn) {
    if (inTurn.compareAndSet(false, true)) {
      try {
        executor.execute(turn);
      } catch (RejectedExecutionException shutDown) {
        turn.run(); // The copy is closed, so its events only fail their callers.
      } catch (Error e) {
        Failures.stopIfFatal(e); // Or the turn that has been claimed would never be taken.
        throw e;
      }
    }
  }

  private void takeTurn(boolean isQuick) {
    boolean wantsAnother = true;
    try {
      for (int i = 0; i < EVENTS_IN_A_TURN && afterFlush == null && !events.isEmpty(); i++) {
        if (isQuick && !(events.peek() instanceof Quick && owner.isSteady())) {
          break;
        }
        events.remove().run();
      }
      wantsAnother = (isQuick && !owner.isSteady()) || owner.flush();
    } catch (RuntimeException | Error bug) {
      Failures.stopIfFatal(bug);
      owner.crashed(bug);
    } finally {
      if (afterFlush != null) {
        afterFlush.run();
        afterFlush = null;
      }
      inTurn.set(false);
      if (wantsAnother || !events.isEmpty()) {
        wake();
      }
    }
  }
}
