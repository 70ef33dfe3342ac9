package org.peerlog.engine;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Load;
import org.peerlog.fairness.Usage;

/**
 * Decides whose turn it is at one worker, and measures how many are waiting.
 *
 * <p>A site that has just been given work is <em>fresh</em>, and one that has used up a slice is in
 * the <em>backlog</em>. Fresh sites go first, as in fair queueing, so a small audit's sixty hops do
 * not each wait behind a large one. The backlog still gets a third of the fuel.
 *
 * <p>Within each class, a query that is falling behind gets a head start. Among the fresh, that is
 * an older one, which may have waited to be admitted or had to start over. In the backlog, it is
 * one that has waited for far longer than it has worked, as the largest do in an overload. The head
 * start is bounded, so nothing starves and a member gains little by lying.
 *
 * <p>The sites of {@linkplain Usage#isHeavy heavy askers} wait in a queue of their own, which works
 * in the same way. While others are waiting it gets a third of the fuel, however many sites it
 * holds.
 */
final class RunQueue {
  /** The head start is this fraction of how far a query is behind. */
  private static final int HEAD_START_DIVISOR = 16;

  private static final long MOST_BEHIND_MILLIS = 4000;

  /** A queue that is gone within about this time is a passing one, and says nothing about load. */
  private static final long INTERVAL_MILLIS = 100;

  /** A site that has used more slices than this is old because it is large. */
  private static final int SMALL_SLICES = 4;

  private static final long HALF_LIFE_MILLIS = 1500;

  /** Recent work that comes to about an eighth of the worker. */
  private static final long HEAVY_MILLIS = 300;

  private final Queues light = new Queues();
  private final Queues heavy = new Queues();

  private final Usage usage = new Usage(HALF_LIFE_MILLIS);
  private final long sliceFuel;

  /** Where the last site to have a turn came from. */
  private Queues served = light;

  /** The fuel that the light have had beyond two thirds. It is negative after a long heavy turn. */
  private long lightLead;

  private long arrivals;
  private long turns;

  RunQueue(int sliceFuel) {
    this.sliceFuel = sliceFuel;
  }

  void add(SiteSlot slot, boolean isFresh, long now) {
    if (!slot.isQueued) {
      slot.countedUntil = now;
      slot.turnsAtArrival = turns;
      slot.isQueued = true;
      slot.dueAt =
          now
              - Math.clamp(millisBehind(slot, isFresh, now), 0, MOST_BEHIND_MILLIS)
                  / HEAD_START_DIVISOR;
      slot.arrival = arrivals++;
      Queues queues = usage.isHeavy(slot.asker, HEAVY_MILLIS, now) ? heavy : light;
      (isFresh ? queues.fresh : queues.backlog).add(slot);
    }
  }

  private long millisBehind(SiteSlot slot, boolean isFresh, long now) {
    if (!isFresh) {
      Load load = slot.criticalPath.load();
      return load.queuedMillis() - 2 * load.workedMillis();
    }
    boolean isLarge = slot.site != null && slot.site.fuelSpent() > SMALL_SLICES * sliceFuel;
    return isLarge ? 0 : now - slot.askedAt;
  }

  @Nullable SiteSlot next(long now) {
    if (light.size() == 0 || heavy.size() == 0) {
      lightLead = 0;
    }
    served = heavy.size() > 0 && (light.size() == 0 || lightLead >= 2 * sliceFuel) ? heavy : light;
    SiteSlot next = served.poll();
    if (next != null) {
      countWait(next, now);
      // The heavy queue counts as one site to the others, since that is all that it costs them.
      int ofLight = light.standingLength(now);
      int ofHeavy = heavy.standingLength(now);
      next.add(new Load(ofLight + (served == heavy ? ofHeavy : Math.min(1, ofHeavy)), 0, 0));
      next.isQueued = false;
      turns++;
    }
    return next;
  }

  /** A wait counts only if another query had a turn in it, so a query alone is never queued. */
  void countWait(SiteSlot slot, long now) {
    if (slot.isQueued && turns > slot.turnsAtArrival) {
      slot.add(new Load(0, now - slot.countedUntil, 0));
      slot.countedUntil = now;
    }
  }

  void countWork(SiteSlot slot, long millis, long now) {
    slot.add(new Load(0, 0, millis));
    usage.add(slot.asker, millis, now);
  }

  /** The fuel that the last turn took. */
  void spent(long fuel) {
    lightLead += served == heavy ? -2 * fuel : fuel;
    served.freshFuel += fuel;
  }

  boolean isEmpty() {
    return light.size() + heavy.size() == 0;
  }

  private final class Queues {
    final PriorityQueue<SiteSlot> fresh = new PriorityQueue<>(RunQueue::compare);
    final PriorityQueue<SiteSlot> backlog = new PriorityQueue<>(RunQueue::compare);
    long freshFuel;

    // The shortest that they have been in this interval, and in the one before.
    private int shortest;
    private int shortestBefore;
    private long intervalEndsAt = Long.MIN_VALUE;

    @Nullable SiteSlot poll() {
      if (!backlog.isEmpty() && (fresh.isEmpty() || freshFuel >= 2 * sliceFuel)) {
        freshFuel = -sliceFuel;
        return backlog.poll();
      }
      return fresh.poll();
    }

    int size() {
      return fresh.size() + backlog.size();
    }

    /**
     * The <em>standing queue</em>, as in CoDel (RFC 8289): the fewest that have lately been left
     * waiting at the start of a turn. One large audit adds at most one to it, and a pause or a
     * clump of frames adds nothing if the worker soon catches up.
     */
    int standingLength(long now) {
      if (now >= intervalEndsAt) {
        shortestBefore = shortest;
        shortest = size();
        intervalEndsAt = now + INTERVAL_MILLIS;
      }
      shortest = Math.min(shortest, size());
      return Math.min(shortest, shortestBefore);
    }
  }

  private static int compare(SiteSlot one, SiteSlot other) {
    return one.dueAt != other.dueAt
        ? Long.compare(one.dueAt, other.dueAt)
        : Long.compare(one.arrival, other.arrival);
  }
}
