package org.peerlog.engine.evaluation;

import org.peerlog.plan.Plan;

/** What one caller has taken through one plan, and the disclosure log does not have yet. */
public final class Taken {
  private final int caller;
  private final Plan plan;
  private long bindings;
  private long tuples;

  public Taken(int caller, Plan plan) {
    this.caller = caller;
    this.plan = plan;
  }

  public int caller() {
    return caller;
  }

  public Plan plan() {
    return plan;
  }

  public long bindings() {
    return bindings;
  }

  public long tuples() {
    return tuples;
  }

  public void addBinding() {
    bindings++;
  }

  public void addTuples(int more) {
    tuples += more;
  }

  public void logged() {
    bindings = 0;
    tuples = 0;
  }
}
