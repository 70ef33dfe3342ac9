package org.peerlog.datalog.engine.evaluation;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.value.Row;

/** What one caller has taken through one plan, and the disclosure log does not have yet. */
public final class Taken {
  private final int caller;
  private final Plan plan;
  private final @Nullable PackedRows packed;
  private long bindings;
  private long tuples;
  private long confirmed;

  public Taken(int caller, Plan plan) {
    this.caller = caller;
    this.plan = plan;
    this.packed = PackedRows.of(plan.goal());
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

  public void addBinding() {
    bindings++;
  }

  /** How many of the bindings had their tuples only confirmed, and not sent again. */
  public long confirmed() {
    return confirmed;
  }

  public void addConfirmed(int tuplesConfirmed) {
    bindings++;
    confirmed++;
    tuples += tuplesConfirmed;
  }

  public void addTuples(int more) {
    tuples += more;
  }

  /** Counts the rows that an answer packs, if any. It must be counted as a tuple too. */
  public void unpack(Row answer) {
    if (packed != null) {
      packed.count(answer);
    }
  }

  /** As {@link #unpack}, for all the answers of a record of this plan. */
  public void unpackAll(SubgoalRecord record) {
    if (packed != null) {
      packed.addCounts(record.packedCounts(), record.answerCount());
    }
  }

  public void unpackAll(RecordSummary record) {
    if (packed != null) {
      packed.addCounts(record.packedCounts(), record.answerCount());
    }
  }

  /**
   * How many rows of a relation the tuples held. Ask once, before {@link #logged}.
   *
   * @param relation its place in {@link org.peerlog.datalog.language.ProgramExtension#writtenNames}
   */
  public long takeRowsOf(int relation) {
    return tuples + (packed == null ? 0 : packed.takeSurplus(relation));
  }

  public void logged() {
    bindings = 0;
    tuples = 0;
    confirmed = 0;
  }
}
