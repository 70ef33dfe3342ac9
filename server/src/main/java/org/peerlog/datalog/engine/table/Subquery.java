package org.peerlog.datalog.engine.table;

import org.peerlog.datalog.value.Row;

/**
 * The callee's side of a call: one goal at one peer, with one return address. It takes that call's
 * bindings, and each implementation is one way of answering them.
 */
public interface Subquery {
  /** Sees to it that the binding's answers reach the return address, with this tag. */
  void add(long tag, Row binding);

  /** Notes for the disclosure log that someone other than the peer's own rules gave a binding. */
  default void countRequest() {}
}
