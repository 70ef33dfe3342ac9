package org.peerlog.engine.table;

import static java.util.Objects.requireNonNull;

import org.peerlog.engine.collection.RowSet;
import org.peerlog.engine.wire.CallHeader;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.plan.Continuation;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Projection;
import org.peerlog.value.Row;

/**
 * Runs a query's {@link Continuation} at the peer that it is for. In the audit, each row that
 * arrives is a part and its maker, and leaves for the origin with the part's status added.
 */
public final class ContinuedSubquery extends Subquery {
  private final ReturnAddress address;
  private final Continuation continuation;
  private final Projection toBinding;

  public ContinuedSubquery(GoalTable table, CallHeader header, boolean discloses) {
    super(table, header, discloses, 3);
    address = header.address();
    continuation = requireNonNull(address.continuation());
    toBinding = continuation.binding();
  }

  /**
   * A goal that makes tail calls is best called from one place, or each caller would walk its
   * recursion anew. A negation can be decided here only if it needs no other peer.
   */
  public static boolean canRun(Continuation continuation, Plan plan) {
    return continuation.negated() ? plan.isSelfContained() : !plan.forwards();
  }

  /**
   * @param first an answer of the query's first call
   */
  @Override
  public void add(long tag, Row first) {
    int kept = keep(tag, first);
    if (RowSet.isNew(kept)) {
      Row row = context.bindings.row(kept);
      Row binding = toBinding.apply(row);
      if (!toBinding.makesViews()) {
        context.memory.reserve(binding.length());
      }
      enqueue(tag, kept, binding);
    }
  }

  @Override
  void run(Request request) {
    Row first = context.bindings.row(request.kept);
    var joined =
        new Subgoal(table) {
          @Override
          public void answer(Row second) {
            if (!continuation.negated()) {
              send(request.tag, first.concat(second));
            }
          }
        };
    GoalTable.Outcome outcome = table.evaluate(request.binding, request.hash, joined);
    if (continuation.negated() && outcome == GoalTable.Outcome.OPEN) {
      // It could not be decided at once, so the origin makes the call in the ordinary way.
      context.router.deliver(peer, address, address.inbox(), request.tag, first);
      return;
    }
    if (discloses) {
      countRequest();
    }
    if (continuation.negated() && outcome == GoalTable.Outcome.EMPTY) {
      send(request.tag, first);
    }
  }

  private void send(long tag, Row row) {
    countAnswer();
    context.router.deliver(peer, address, address.continuationInbox(), tag, row);
  }
}
