package org.peerlog.datalog.plan.compiler;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Plan;

/**
 * The plans of one planner. Callers choose the binding patterns, so there could be very many, and
 * only so many bytes of them are kept. Safe for many threads.
 *
 * <p>Invariant: a goal has the same plan for as long as anyone holds that plan. A running query
 * finds its tables by their plans, so a second plan would give it a second table for one goal.
 */
final class PlanCache {
  private final long mostBytes;
  private final LongConsumer onChange;
  private final Map<Goal, Plan> kept = new ConcurrentHashMap<>();
  private long keptBytes;

  /** Plans that were dropped, and that a query may still hold. Null until there are any. */
  private @Nullable Cache<Goal, Plan> dropped;

  /**
   * @param onChange hears by how many bytes the kept plans have grown, or shrunk
   */
  PlanCache(long mostBytes, LongConsumer onChange) {
    this.onChange = onChange;
    this.mostBytes = mostBytes;
  }

  @Nullable Plan ifKept(Goal goal) {
    return kept.get(goal);
  }

  /** The compiler runs without a lock, since it spends fuel. */
  Plan get(Goal goal, Supplier<Plan> compiler) {
    if (existing(goal) instanceof Plan known) {
      return known;
    }
    var bytes = new AtomicLong();
    Plan compiled = Fuel.observedBy((_, more) -> bytes.addAndGet(more), compiler);
    return keep(goal, compiled, bytes.get());
  }

  private synchronized @Nullable Plan existing(Goal goal) {
    Plan plan = kept.get(goal);
    return plan != null || dropped == null ? plan : dropped.getIfPresent(goal);
  }

  private synchronized Plan keep(Goal goal, Plan plan, long bytes) {
    if (existing(goal) instanceof Plan first) {
      return first;
    }
    if (bytes > mostBytes - keptBytes) {
      if (dropped == null) {
        dropped = Caffeine.newBuilder().weakValues().executor(Runnable::run).build();
      }
      dropped.putAll(kept);
      kept.clear();
      onChange.accept(-keptBytes);
      keptBytes = 0;
    }
    kept.put(goal, plan);
    keptBytes += bytes;
    onChange.accept(bytes);
    return plan;
  }
}
