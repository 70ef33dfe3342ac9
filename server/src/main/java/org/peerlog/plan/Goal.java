package org.peerlog.plan;

/** A relation and a binding pattern: what a subquery asks for, less the bindings. */
public record Goal(String relation, Adornment adornment, Evidence evidence) {
  /** The wanted columns, and after them the proof if there is one. */
  public int answerWidth() {
    return adornment.wanted() + (evidence == Evidence.NONE ? 0 : 1);
  }

  @Override
  public String toString() {
    return relation + "^" + adornment;
  }
}
