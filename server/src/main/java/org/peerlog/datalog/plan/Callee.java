package org.peerlog.datalog.plan;

import java.util.function.Supplier;

/** What a call evaluates. */
public sealed interface Callee {
  /** A relation, at whichever peer the call names. */
  record Named(Goal goal) implements Callee {}

  /** One of the query's own relations. No peer has it, so no atom that names a peer finds it. */
  record OfQuery(Goal goal) implements Callee {}

  /** A part of the calling rule, such as an aggregate's body. It never leaves its peer. */
  record Inline(Plan plan) implements Callee {
    @Override
    public Goal goal() {
      return plan.goal();
    }
  }

  /**
   * Like {@link Inline}, but planned only when it is called. Equal only to itself. The remainder of
   * a body is called so, since planning one for each way in which arithmetic can fail would take
   * exponential time.
   */
  final class Deferred implements Callee {
    private final Goal goal;
    private final LocalGoal link;

    public Deferred(Goal goal, Supplier<Plan> compiler) {
      this.goal = goal;
      link = new LocalGoal(goal, _ -> compiler.get());
    }

    public Plan plan() {
      return link.plan();
    }

    @Override
    public Goal goal() {
      return goal;
    }
  }

  Goal goal();
}
