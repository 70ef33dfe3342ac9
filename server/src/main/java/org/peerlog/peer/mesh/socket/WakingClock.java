package org.peerlog.peer.mesh.socket;

import java.util.function.LongSupplier;

/**
 * Counts only the time for which this thread was awake to listen. A pause of our own (garbage
 * collection, SIGSTOP, a starved core) shows as a late tick, and is not held against anyone else.
 *
 * <p>Invariant: while a tick is due, the clock runs at most one longest gap past the last tick.
 */
public final class WakingClock {
  private final LongSupplier realNanos;
  private final long longestGapNanos;
  private long asleepNanos;
  private long lastTick;
  private boolean tickDue;

  public WakingClock(LongSupplier realNanos, long longestGapNanos) {
    this.realNanos = realNanos;
    this.longestGapNanos = longestGapNanos;
  }

  public long now() {
    long now = realNanos.getAsLong() - asleepNanos;
    long excess = tickDue ? Math.max(0, now - lastTick - longestGapNanos) : 0;
    asleepNanos += excess;
    return now - excess;
  }

  public void tick(boolean anotherIsDue) {
    lastTick = now();
    tickDue = anotherIsDue;
  }
}
