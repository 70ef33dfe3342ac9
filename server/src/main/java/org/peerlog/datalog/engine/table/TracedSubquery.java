package org.peerlog.datalog.engine.table;

import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.value.Row;

/**
 * A chain of tail calls whose first caller has many bindings. Forwarding each would walk a shared
 * part of the graph once for each. Instead, a binding is evaluated once, under a new tag of its own
 * that is called a vertex, and the caller is told which tags lead to that vertex. The caller's
 * {@link CallGraph} works out from those edges which answers belong to which of its bindings.
 */
public final class TracedSubquery extends QueuedSubquery {
  public TracedSubquery(GoalTable table, CallHeader header, boolean discloses) {
    super(table, header, discloses, 2);
  }

  @Override
  public void add(long tag, Row binding) {
    int kept = keep(ANY_TAG, binding, binding);
    if (!context.barren.get(RowSet.numberOf(kept))) {
      enqueue(tag, kept);
    }
  }

  /** A repeat runs after the first request for its binding, and so knows if that was barren. */
  @Override
  void run(Request request) {
    int number = RowSet.numberOf(request.kept);
    long parent = request.tag;
    request.tag = context.tags.ofVertex(context.siteId, number);
    if (RowSet.isNew(request.kept) && evaluate(request) == GoalTable.Outcome.EMPTY) {
      context.barren.set(number);
    }
    if (!context.barren.get(number)) {
      context.router.edge(evaluator.peer(), header.address(), parent, request.tag);
    }
  }
}
