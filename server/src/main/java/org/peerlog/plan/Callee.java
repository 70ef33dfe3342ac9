package org.peerlog.plan;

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

  Goal goal();
}
