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
 * So a node that floods this one delays only its own frames, until the quota drops its link.
 */
final class FrameIntake<T> {
  static final long ROUND_NANOS = 1_000_000;

  private static final int MOST_ARRIVALS_IN_A_ROUND = 1 << 16;

  private record Arrival<T>(int node, T event) {}

  private final Queue<Arrival<T>> arrivals = new ConcurrentLinkedQueue<>();
  private final Int2ObjectLinkedOpenHashMap<Queue<T>> byNode = new Int2ObjectLinkedOpenHashMap<>();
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

  void takeRound(Consumer<T> handler) {
    for (int i = 0;
        i < MOST_ARRIVALS_IN_A_ROUND && arrivals.poll() instanceof Arrival<T> next;
        i++) {
      byNode.computeIfAbsent(next.node, _ -> new ArrayDeque<>(2)).add(next.event);
    }
    for (int nodes = byNode.size(); nodes > 0; nodes--) {
      int node = byNode.firstIntKey();
      Queue<T> events = byNode.removeFirst();
      long start = nanoClock.getAsLong();
      do {
        handler.accept(events.remove());
      } while (!events.isEmpty() && nanoClock.getAsLong() - start < ROUND_NANOS);
      if (!events.isEmpty()) {
        byNode.put(node, events);
      }
    }
  }
}
