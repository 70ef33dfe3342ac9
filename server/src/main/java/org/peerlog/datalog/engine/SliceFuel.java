package org.peerlog.datalog.engine;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryLimitException;

/**
 * Pays for the work in one of a site's slices that the engine does not count by itself: making
 * plans, and built-in functions. Such work can't be paused half-way, so much of it ends the slice
 * as soon as may be, and a peer that needs far too much of it is given up. A large query's own text
 * is planned before it reaches the engine.
 */
final class SliceFuel implements Fuel.Payer {
  /** Ordinary plans are made once and shared, so a small amount is not held against the query. */
  private static final long FREE_STEPS = 16_384;

  private static final long MOST_STEPS = 2_000_000;

  private final MemoryAccount memory;
  private final IntConsumer slice;
  private final IntSupplier peer;
  private final Int2LongOpenHashMap spentByPeer = new Int2LongOpenHashMap(0);
  private long spent;

  /**
   * @param slice takes fuel from the site's slice
   * @param peer says whom the work is for, so that no peer answers for its neighbours' plans
   */
  SliceFuel(MemoryAccount memory, IntConsumer slice, IntSupplier peer) {
    this.peer = peer;
    this.memory = memory;
    this.slice = slice;
  }

  @Override
  public void pay(long steps, long bytes) {
    spent += steps;
    int payer = peer.getAsInt();
    if (spentByPeer.addTo(payer, steps) + steps > MOST_STEPS) {
      spentByPeer.remove(payer); // The walks all count as one, and the next is not to blame.
      throw MemoryLimitException.outOfFuel();
    }
    memory.reserve(bytes);
    if (spent > FREE_STEPS) {
      slice.accept((int) steps);
    }
  }
}
