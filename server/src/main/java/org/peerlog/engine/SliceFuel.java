package org.peerlog.engine;

import java.util.function.IntConsumer;
import org.peerlog.memory.Fuel;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.memory.MemoryLimitException;

/**
 * Pays for the work in one of a site's slices that the engine does not count by itself: making
 * plans, and built-in functions. Such work can't be paused half-way, so much of it ends the slice
 * as soon as may be, and far too much ends the query as too big. A large query's own text is
 * planned before it reaches the engine.
 */
final class SliceFuel implements Fuel.Payer {
  /** Ordinary plans are made once and shared, so a small amount is not held against the query. */
  private static final long FREE_STEPS = 16_384;

  private static final long MOST_STEPS = 2_000_000;

  private final MemoryAccount memory;
  private final IntConsumer slice;
  private long spent;

  /**
   * @param slice takes fuel from the site's slice
   */
  SliceFuel(MemoryAccount memory, IntConsumer slice) {
    this.memory = memory;
    this.slice = slice;
  }

  @Override
  public void pay(long steps, long bytes) {
    spent += steps;
    if (spent > MOST_STEPS) {
      spent = 0; // The next peer to be called in this slice is not to blame.
      throw MemoryLimitException.outOfFuel();
    }
    memory.reserve(bytes);
    if (spent > FREE_STEPS) {
      slice.accept((int) steps);
    }
  }
}
