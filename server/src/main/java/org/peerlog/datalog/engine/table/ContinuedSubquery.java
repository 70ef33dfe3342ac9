package org.peerlog.datalog.engine.table;

import static java.util.Objects.requireNonNull;

import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Projection;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * Runs a query's {@link Continuation} at the peer that it is for. In a crawl, each row that arrives
 * is a page and its peer, and leaves for the origin with the page's title added.
 */
public final class ContinuedSubquery extends QueuedSubquery {
  private final ReturnAddress address;
  private final boolean isNegated;
  private final boolean isOptional;
  private final Projection toBinding;
  private final Continuation continuation;
  private final Row ownName;
  private final Row view = new Row();

  public ContinuedSubquery(GoalTable table, CallHeader header, boolean discloses) {
    super(table, header, discloses, 3);
    address = header.address();
    continuation = requireNonNull(address.continuation());
    ownName = Row.of(evaluator.peer().name());
    isNegated = continuation.negated();
    isOptional = continuation.optional();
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
    if (!continuation.peerIn(first, view).equals(ownName)) {
      throw new MalformedException("an offer to a peer that its row does not name");
    }
    int kept = keep(tag, first, first);
    if (RowSet.isNew(kept)) {
      enqueue(tag, kept);
    }
  }

  /** An offer is counted when it is run, since it is the origin that asks. */
  @Override
  public void countRequest() {}

  @Override
  int caller() {
    return address.peer();
  }

  @Override
  Row bindingOf(Row first) {
    return toBinding.apply(first, first);
  }

  @Override
  void run(Request request) {
    GoalTable.Outcome outcome = evaluate(request);
    boolean isAnswered = outcome == GoalTable.Outcome.COMPLETE;
    if ((isNegated && outcome == GoalTable.Outcome.OPEN) || (isOptional && !isAnswered)) {
      // It could not be decided or answered at once, so the origin goes on in the ordinary way.
      Row first = context.keptRow(request.kept);
      context.router.deliver(evaluator.peer(), address, request.tag, first);
      return;
    }
    if (request.taken != null) {
      request.taken.addBinding();
    }
    if (isNegated && outcome == GoalTable.Outcome.EMPTY) {
      send(request, context.keptRow(request.kept));
    }
  }

  @Override
  void reply(Request request, Row second) {
    if (!isNegated) {
      send(request, context.workspace.join(context.keptRow(request.kept), second));
    }
  }

  private void send(Request request, Row row) {
    request.countAnswer();
    context.router.deliverContinued(evaluator.peer(), header, request.tag, row);
  }
}
