package org.peerlog.peer.copy;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Helps the copies' pool while all its threads are in long turns, such as those that build indexes.
 * Otherwise a few peers could keep every other on the node from taking writes.
 *
 * <p>A copy has one turn at a time, so no more of these are busy than there are copies.
 */
final class SpareThreads {
  private static final long IDLE_MILLIS = 1000;

  private final BlockingQueue<Runnable> waiting;
  private final ThreadFactory threads =
      Thread.ofPlatform().name("replication-spare-", 0).daemon().factory();
  private @Nullable Runnable firstAtLastTick;

  SpareThreads(BlockingQueue<Runnable> waiting) {
    this.waiting = waiting;
  }

  /** Starts one more if no turn has begun since the last tick, though one was waiting. */
  void tick() {
    Runnable first = waiting.peek();
    if (first != null && first.equals(firstAtLastTick)) {
      try {
        threads.newThread(this::takeTurns).start();
      } catch (OutOfMemoryError _) {
        // There is no thread to be had just now, and the pool will come to that turn in the end.
      }
    }
    firstAtLastTick = first;
  }

  private void takeTurns() {
    try {
      while (waiting.poll(IDLE_MILLIS, TimeUnit.MILLISECONDS) instanceof Runnable turn) {
        turn.run();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
