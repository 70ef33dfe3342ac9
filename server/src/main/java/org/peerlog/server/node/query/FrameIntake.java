package org.peerlog.server.node.query;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The events that wait for one worker, by the node that they come from. Any thread adds, and the
 * worker takes them in rounds, between which it runs queries.
 *
 * <p>Invariant: one node's events keep their order, and are sure of a fifth of the worker's time,
 * which a token bucket counts. Within that, they may take as long as the last round did, so that
 * they don't pile up behind long turns. Beyond it they get {@link #ROUND_NANOS} of a round, and
 * only while the worker has time to spare. So a node that floods this one delays only its own
 * frames.
 */
final class FrameIntake<T> {
  static final long ROUND_NANOS = 1_000_000;

  private static final int MOST_ARRIVALS_IN_A_ROUND = 1 << 16;

  private static final long MOST_CREDIT_NANOS = 100 * ROUND_NANOS;

  /** A node earns a nanosecond of credit in so many that are spent on other things. */
  private static final int NANOS_PER_CREDIT = 4;

  private static final class Sender<T> {
    final Queue<T> events = new ArrayDeque<>(2);
    long creditNanos = MOST_CREDIT_NANOS;
    long countedUntil;
  }

  private record Arrival<T>(int node, T event) {}

  private final Queue<Arrival<T>> arrivals = new ConcurrentLinkedQueue<>();
  private final Int2ObjectMap<Sender<T>> byNode = new Int2ObjectOpenHashMap<>();
  private final Queue<Sender<T>> waiting = new ArrayDeque<>();
  private final LongSupplier nanoClock;

  FrameIntake(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void add(int node, T event) {
    arrivals.add(new Arrival<>(node, event));
  }

  boolean isEmpty() {
    return arrivals.isEmpty() && waiting.isEmpty();
  }

  /**
   * @param lastRoundNanos with the work that followed it; 0 if the worker has been idle since
   */
  void takeRound(long lastRoundNanos, boolean hasSpareTime, Consumer<T> handler) {
    for (int i = 0;
        i < MOST_ARRIVALS_IN_A_ROUND && arrivals.poll() instanceof Arrival<T> next;
        i++) {
      Sender<T> sender = byNode.computeIfAbsent(next.node, _ -> new Sender<>());
      if (sender.events.isEmpty()) {
        waiting.add(sender);
      }
      sender.events.add(next.event);
    }
    for (int nodes = waiting.size(); nodes > 0; nodes--) {
      Sender<T> sender = waiting.remove();
      long start = nanoClock.getAsLong();
      long earned = (start - sender.countedUntil) / NANOS_PER_CREDIT;
      long credit = Math.min(MOST_CREDIT_NANOS, sender.creditNanos + earned);
      if (credit > 0 || hasSpareTime) {
        long allowed = Math.max(ROUND_NANOS, Math.min(lastRoundNanos, credit));
        do {
          handler.accept(sender.events.remove());
          sender.countedUntil = nanoClock.getAsLong();
        } while (!sender.events.isEmpty() && sender.countedUntil - start < allowed);
        // Spare time is not owed later, so the debt is that of one round at the most.
        sender.creditNanos = Math.max(0, credit) - (sender.countedUntil - start);
      }
      if (!sender.events.isEmpty()) {
        waiting.add(sender);
      }
    }
  }
}
