package org.peerlog.plan;

/** A relation and a binding pattern: what a subquery asks for, less the bindings. */
public record Goal(String relation, Adornment adornment) {
  @Override
  public String toString() {
    return relation + "^" + adornment;
  }
}
