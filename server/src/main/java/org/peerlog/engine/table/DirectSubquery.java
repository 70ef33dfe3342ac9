package org.peerlog.engine.table;

import org.peerlog.engine.collection.RowSet;
import org.peerlog.engine.wire.CallHeader;
import org.peerlog.value.Row;

/**
 * A call that its caller made itself, to a goal that makes no tail calls. The caller sends each
 * binding once, and nobody else answers it. So this peer can tell a negation or an aggregate that a
 * binding is complete, which saves it from waiting for the origin to say so.
 */
public final class DirectSubquery extends Subquery {
  public DirectSubquery(GoalTable table, CallHeader header, boolean discloses) {
    super(table, header, discloses, 0);
  }

  @Override
  public void add(long tag, Row binding) {
    int kept = keep(ANY_TAG, binding);
    enqueue(tag, kept, context.bindings.row(RowSet.numberOf(kept)));
  }

  @Override
  void run(Request request) {
    if (evaluate(request, request.tag) != GoalTable.Outcome.OPEN && header.address().awaits()) {
      context.router.complete(peer, header.address(), request.tag);
    }
  }
}
