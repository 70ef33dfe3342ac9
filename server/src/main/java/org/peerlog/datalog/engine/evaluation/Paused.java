package org.peerlog.datalog.engine.evaluation;

import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.Match;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;

/** A loop of the interpreter that ran out of fuel, with its own copy of the rule's variables. */
public sealed interface Paused {
  /** A reference to a value, and the value apart from its text. */
  long VALUE_BYTES = 48;

  Value[] frame();

  /** About what it holds while it waits. */
  default long memoryBytes() {
    Value[] cells = this instanceof InJoin join ? join.page().cells() : Value.NONE;
    return VALUE_BYTES * (cells.length + (long) frame().length)
        + SizeLimits.textBytes(cells, cells.length)
        + SizeLimits.textBytes(frame(), frame().length);
  }

  /** A join that has yet to read the page from this row on, and the pages after it. */
  record InJoin(Branch branch, Match match, boolean negated, Page page, int row, Value[] frame)
      implements Paused {}

  /** The branches from this one on have yet to run. */
  record BetweenBranches(Branch[] branches, int next, Value[] frame) implements Paused {}
}
