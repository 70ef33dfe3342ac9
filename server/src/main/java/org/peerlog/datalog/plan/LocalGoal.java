package org.peerlog.datalog.plan;

import static java.util.Objects.requireNonNull;

import java.lang.ref.WeakReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A self-contained goal that a step calls, linked to its plan at the first call. Planning callees
 * along with their caller could take exponential time. Threads may race to link it, harmlessly.
 */
public final class LocalGoal {
  private static final WeakReference<Plan> UNLINKED = new WeakReference<>(null);

  private final Goal goal;
  private final Function<Goal, @Nullable Plan> planner;

  /** Weak, or one plan would keep all those below it, whatever its planner has dropped. */
  private WeakReference<Plan> plan = UNLINKED;

  public LocalGoal(Goal goal, Function<Goal, @Nullable Plan> planner) {
    this.goal = goal;
    this.planner = planner;
  }

  public Plan plan() {
    Plan linked = plan.get();
    if (linked == null) {
      linked = requireNonNull(planner.apply(goal));
      plan = new WeakReference<>(linked);
    }
    return linked;
  }

  /** Enough to compare the steps of one plan. Their callees tell anonymous goals apart. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LocalGoal that && goal.equals(that.goal);
  }

  @Override
  public int hashCode() {
    return goal.hashCode();
  }
}
