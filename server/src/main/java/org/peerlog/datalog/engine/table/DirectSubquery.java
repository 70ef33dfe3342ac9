package org.peerlog.datalog.engine.table;

import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.value.Row;

/**
 * A call that its caller made itself, to a goal that makes no tail calls. The caller sends each
 * binding once, and nobody else answers it. So this peer can tell a negation or an aggregate that a
 * binding is complete, which saves it from waiting for the origin to say so.
 */
public final class DirectSubquery extends QueuedSubquery {
  public DirectSubquery(GoalTable table, CallHeader header, boolean discloses) {
    super(table, header, discloses, 0);
  }

  @Override
  public void add(long tag, Row binding) {
    enqueue(tag, context.bindings.addUnindexed(binding));
  }

  @Override
  void run(Request request) {
    if (evaluate(request) != GoalTable.Outcome.OPEN && header.address().awaits()) {
      context.router.complete(evaluator.peer(), header.address(), request.tag);
    }
  }
}
