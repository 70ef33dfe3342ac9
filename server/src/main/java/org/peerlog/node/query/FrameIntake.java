package org.peerlog.node.query;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The events that wait for one worker, by the node that they come from. Any thread adds, and the
 * worker takes them in rounds, between which it runs queries.
 *
 * <p>Invariant: one node's events keep their order, and get about {@link #ROUND_NANOS} of a round.
 * So a node that floods this one delays only its own frames. While a node's events have cost
 * little, they may take as long as the last round did, so that they don't pile up behind long
 * turns.
 */
final class FrameIntake<T> {
  static final long ROUND_NANOS = 1_000_000;

  private static final int MOST_ARRIVALS_IN_A_ROUND = 1 << 16;

  private static final long LITTLE_NANOS = 100 * ROUND_NANOS;

  private static final class Sender<T> {
    final Queue<T> events = new ArrayDeque<>(2);

    /** Since it last had none waiting. */
    long spentNanos;
  }

  private record Arrival<T>(int node, T event) {}

  private final Queue<Arrival<T>> arrivals = new ConcurrentLinkedQueue<>();
  private final Int2ObjectLinkedOpenHashMap<Sender<T>> byNode = new Int2ObjectLinkedOpenHashMap<>();
  private final LongSupplier nanoClock;

  FrameIntake(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void add(int node, T event) {
    arrivals.add(new Arrival<>(node, event));
  }

  boolean isEmpty() {
    return byNode.isEmpty() && arrivals.isEmpty();
  }

  /**
   * @param lastRoundNanos with the work that followed it; 0 if the worker has been idle since
   */
  void takeRound(long lastRoundNanos, Consumer<T> handler) {
    for (int i = 0;
        i < MOST_ARRIVALS_IN_A_ROUND && arrivals.poll() instanceof Arrival<T> next;
        i++) {
      byNode.computeIfAbsent(next.node, _ -> new Sender<>()).events.add(next.event);
    }
    for (int nodes = byNode.size(); nodes > 0; nodes--) {
      int node = byNode.firstIntKey();
      Sender<T> sender = byNode.removeFirst();
      long allowed =
          Math.max(ROUND_NANOS, Math.min(lastRoundNanos, LITTLE_NANOS - sender.spentNanos));
      long start = nanoClock.getAsLong();
      do {
        handler.accept(sender.events.remove());
      } while (!sender.events.isEmpty() && nanoClock.getAsLong() - start < allowed);
      if (!sender.events.isEmpty()) {
        sender.spentNanos += nanoClock.getAsLong() - start;
        byNode.put(node, sender);
      }
    }
  }
}
