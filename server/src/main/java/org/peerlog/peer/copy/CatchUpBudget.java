package org.peerlog.peer.copy;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.peerlog.peer.replication.SendWindow;

/**
 * The unconfirmed bytes of all catch-ups to one node. A link that holds too much drops everything,
 * and the catch-ups would then start over for ever. Any thread may call.
 *
 * <p>Invariant: no more than the limit is outstanding, or else a single frame. Those that wait are
 * served in order, so a large frame is not starved by small ones. One catch-up holds at most half,
 * or else a single frame, so one that hangs leaves room for the others.
 */
final class CatchUpBudget {
  /** A third of the least that a link lets one node hold, which leaves room for writes. */
  static final long BYTES = 16 << 20;

  private final SequencedSet<Window> waiting = new LinkedHashSet<>();
  private long outstanding;

  /**
   * @param wake must not block or call back
   */
  SendWindow open(Runnable wake) {
    return new Window(wake);
  }

  private final class Window implements SendWindow {
    private final Runnable wake;
    private long held;
    private long wanted;

    Window(Runnable wake) {
      this.wake = wake;
    }

    @Override
    public boolean tryTake(long bytes) {
      Runnable next;
      synchronized (CatchUpBudget.this) {
        if (held > 0 && held + bytes > BYTES / 2) {
          return false; // It asks again when a frame of its own is confirmed.
        }
        wanted = bytes;
        waiting.add(this);
        if (!equals(waiting.getFirst()) || !fits()) {
          return false;
        }
        waiting.remove(this);
        held += bytes;
        outstanding += bytes;
        next = nextInLine();
      }
      next.run();
      return true;
    }

    @Override
    public void release(long bytes) {
      Runnable next;
      synchronized (CatchUpBudget.this) {
        held -= bytes;
        outstanding -= bytes;
        next = nextInLine();
      }
      next.run();
    }

    @Override
    public void close() {
      long all;
      synchronized (CatchUpBudget.this) {
        waiting.remove(this);
        all = held;
      }
      release(all);
    }

    private boolean fits() {
      return outstanding == 0 || outstanding + wanted <= BYTES;
    }
  }

  private Runnable nextInLine() {
    return !waiting.isEmpty() && waiting.getFirst().fits() ? waiting.getFirst().wake : () -> {};
  }
}
