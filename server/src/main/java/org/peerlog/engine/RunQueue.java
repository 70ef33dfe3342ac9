package org.peerlog.engine;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Whose turn it is. A site that has just been given work goes before those that used up a slice, as
 * in fair queueing, so a small audit's sixty hops do not each wait behind a large one. The large
 * ones still get every other turn's worth of fuel.
 *
 * <p>Among the small, an older query gets a head start. So one that has waited to be admitted, or
 * has had to start over, catches up, and the slowest origins are helped at the cost of the fastest.
 * The head start is bounded, so nothing starves and a member gains little by lying.
 */
final class RunQueue {
  /** The head start is this fraction of a query's age. */
  private static final int AGE_DIVISOR = 16;

  private static final long OLDEST_MILLIS = 4000;

  /** A site that has used more slices than this is old because it is large. */
  private static final int SMALL_SLICES = 4;

  private final PriorityQueue<SiteSlot> fresh = new PriorityQueue<>(RunQueue::compare);
  private final ArrayDeque<SiteSlot> backlog = new ArrayDeque<>();
  private final long sliceFuel;
  private long freshFuel;
  private long arrivals;

  RunQueue(int sliceFuel) {
    this.sliceFuel = sliceFuel;
  }

  void add(SiteSlot slot, boolean isFresh, long now) {
    if (!slot.isQueued) {
      slot.countWait(now);
      slot.isQueued = true;
      slot.dueAt = now - headStartMillis(slot, now);
      slot.arrival = arrivals++;
      (isFresh ? fresh : backlog).add(slot);
    }
  }

  private long headStartMillis(SiteSlot slot, long now) {
    return slot.site != null && slot.site.fuelSpent() > SMALL_SLICES * sliceFuel
        ? 0
        : Math.clamp(now - slot.askedAt, 0, OLDEST_MILLIS) / AGE_DIVISOR;
  }

  @Nullable SiteSlot next(long now) {
    boolean backlogsTurn = !backlog.isEmpty() && (fresh.isEmpty() || freshFuel >= 2 * sliceFuel);
    SiteSlot next = backlogsTurn ? backlog.poll() : fresh.poll();
    if (backlogsTurn) {
      freshFuel = -sliceFuel;
    }
    if (next != null) {
      next.countWait(now);
      next.isQueued = false;
    }
    return next;
  }

  void spent(long fuel) {
    freshFuel += fuel;
  }

  boolean isEmpty() {
    return fresh.isEmpty() && backlog.isEmpty();
  }

  private static int compare(SiteSlot one, SiteSlot other) {
    return one.dueAt != other.dueAt
        ? Long.compare(one.dueAt, other.dueAt)
        : Long.compare(one.arrival, other.arrival);
  }
}
