package org.peerlog.engine;

import java.util.function.IntConsumer;
import org.peerlog.memory.Fuel;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.memory.MemoryLimitException;

/**
 * Pays for the plans that a site makes in one slice. A plan can't be paused half-way, so much
 * planning ends the slice as soon as may be, and far too much ends the query as too big. Large
 * queries never meet that, since they are planned before they reach the engine.
 */
final class PlanningFuel implements Fuel.Payer {
  /** Ordinary plans are made once and shared, so the query that happens to be first goes free. */
  private static final long FREE_STEPS = 16_384;

  private static final long MOST_STEPS = 2_000_000;

  private final MemoryAccount memory;
  private final IntConsumer slice;
  private long spent;

  /**
   * @param slice takes fuel from the site's slice
   */
  PlanningFuel(MemoryAccount memory, IntConsumer slice) {
    this.memory = memory;
    this.slice = slice;
  }

  @Override
  public void pay(long steps, long bytes) {
    spent += steps;
    if (spent > MOST_STEPS) {
      throw MemoryLimitException.tooLarge();
    }
    memory.reserve(bytes);
    if (spent > FREE_STEPS) {
      slice.accept((int) steps);
    }
  }
}
