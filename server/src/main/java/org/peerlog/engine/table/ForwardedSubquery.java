package org.peerlog.engine.table;

import org.peerlog.engine.collection.RowSet;
import org.peerlog.engine.wire.CallHeader;
import org.peerlog.value.Row;

/**
 * A call that is part of a chain of tail calls, so that the same binding may come by many paths.
 *
 * <p>Invariant: a binding is evaluated once for each return address and tag. This is what stops a
 * subquery from circling a supply loop forever.
 */
public final class ForwardedSubquery extends Subquery {
  public ForwardedSubquery(GoalTable table, CallHeader header, boolean discloses) {
    super(table, header, discloses, 1);
  }

  @Override
  public void add(long tag, Row binding) {
    int kept = keep(tag, binding);
    if (RowSet.isNew(kept)) {
      enqueue(tag, kept, context.bindings.row(kept));
    }
  }

  @Override
  void run(Request request) {
    evaluate(request, request.tag);
  }
}
