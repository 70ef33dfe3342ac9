package org.peerlog.datalog.engine.table;

import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.value.Row;

/**
 * A call that is part of a chain of tail calls, so that the same binding may come by many paths.
 *
 * <p>Invariant: a binding is evaluated once for each return address and tag. This is what stops a
 * subquery from circling a loop forever.
 */
public final class ForwardedSubquery extends QueuedSubquery {
  private final int bindingWidth;

  public ForwardedSubquery(GoalTable table, CallHeader header, boolean discloses) {
    super(table, header, discloses, 1);
    bindingWidth = table.plan().bindingWidth();
  }

  @Override
  public void add(long tag, Row binding) {
    int kept = keep(tag, binding, binding);
    if (RowSet.isNew(kept)) {
      enqueue(tag, kept);
    }
  }

  /** A {@link FusedSubquery} keeps one more column. */
  @Override
  Row bindingOf(Row kept) {
    return kept.keepFirst(bindingWidth);
  }

  @Override
  void run(Request request) {
    evaluate(request);
  }
}
