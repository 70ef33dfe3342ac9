package org.peerlog.server.http.exchange;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.fairness.FairQueue;
import org.peerlog.datalog.fairness.Usage;

/**
 * The steps of which one client can ask an event loop for very many, such as the parts of long
 * answers. They are taken by {@link FairQueue}. Confined to that loop.
 *
 * <p>Invariant: the loop looks at its sockets, and runs its other tasks, after about one step. So a
 * small request is held up by one step at each of its stages, however many are waiting.
 */
final class BulkQueue {
  private static final long HALF_LIFE_MILLIS = 1000;

  /** Steps that are shorter than this share a turn. */
  private static final long TURN_NANOS = 500_000;

  private final EventLoop loop;
  private final Usage usedNanos = new Usage(HALF_LIFE_MILLIS);
  private final FairQueue<Step> waiting = new FairQueue<>(usedNanos);
  private boolean hasTurn;

  private record Step(Asker asker, Runnable action) {}

  BulkQueue(EventLoop loop) {
    this.loop = loop;
  }

  void add(Asker asker, Runnable action) {
    waiting.add(asker, new Step(asker, action));
    askForTurn();
  }

  /** Netty runs 64 plain tasks before it looks at its clock, whatever its quantum is. */
  private void askForTurn() {
    if (!hasTurn && waiting.size() > 0) {
      hasTurn = true;
      var _ = loop.schedule(this::takeTurn, 0, NANOSECONDS);
    }
  }

  private void takeTurn() {
    long start = System.nanoTime();
    long now = start;
    try {
      while (now - start < TURN_NANOS
          && waiting.poll(NANOSECONDS.toMillis(now)) instanceof Step step) {
        long began = now;
        step.action.run();
        now = System.nanoTime();
        usedNanos.add(step.asker, now - began, NANOSECONDS.toMillis(now));
      }
    } finally {
      hasTurn = false;
      askForTurn();
    }
  }
}
