package org.peerlog.engine.origin;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.peerlog.engine.api.AnswerListener;
import org.peerlog.engine.api.Verdict;
import org.peerlog.engine.api.Wait;
import org.peerlog.engine.collection.RowBuffer;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.Message.Fault.Cause;
import org.peerlog.engine.wire.Message.Results.Status;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.Row;

/**
 * Stands for the client of a query that was passed here, and sends its answer to the copy that was
 * asked: see {@link Delegation}. It never sends an incomplete verdict. It returns the query
 * instead, since the first copy may reach what this one can't.
 */
public final class ResultForwarder implements AnswerListener {
  /** A frame leaves this often even with no rows, so that silence means a fault. */
  static final long INTERVAL_MILLIS = 100;

  private static final long CONGESTION_RETRY_MILLIS = 10;

  public final int firstCopy;

  private final CoordinatorContext context;
  private final long query;
  private final long deadline;
  private final MemoryAccount memory;
  private final LongConsumer wakeAt;
  private final RowBuffer unsent;
  private Status status = Status.RUNNING;
  private List<Wait> waits = List.of();

  /**
   * @param wakeAt asks for a call of {@link #send}, no later than that time
   */
  public ResultForwarder(
      CoordinatorContext context,
      int firstCopy,
      Message.Delegate request,
      MemoryAccount memory,
      LongConsumer wakeAt) {
    this.context = context;
    this.firstCopy = firstCopy;
    this.memory = memory;
    this.wakeAt = wakeAt;
    query = request.query();
    deadline = context.nowMillis() + request.millisLeft();
    unsent = new RowBuffer(memory);
    wakeAt.accept(context.nowMillis() + INTERVAL_MILLIS);
  }

  /** Sends one frame, unless the link is congested. Returns whether it was the last. */
  public boolean send(Supplier<Message.Totals> totals) {
    long now = context.nowMillis();
    if (status == Status.RETURNED || now > deadline || memory.isRevoked()) {
      context.send(firstCopy, Message.Results.returned(query, totals.get()));
      return true;
    }
    if (context.links().isCongested(firstCopy)) {
      wakeAt.accept(now + CONGESTION_RETRY_MILLIS);
      return false;
    }
    List<Row> rows = unsent.take();
    Status told = unsent.isEmpty() ? status : Status.RUNNING;
    context.send(firstCopy, new Message.Results(query, told, totals.get(), waits, rows));
    wakeAt.accept(unsent.isEmpty() ? now + INTERVAL_MILLIS : now);
    return told == Status.COMPLETE;
  }

  public void close() {
    memory.close();
  }

  @Override
  public void rows(List<Row> rows) {
    rows.forEach(unsent::add);
    if (unsent.hasFullBlock()) {
      wakeAt.accept(context.nowMillis());
    }
  }

  @Override
  public void verdict(Verdict verdict) {
    end(verdict.isComplete() ? Status.COMPLETE : Status.RETURNED);
  }

  @Override
  public void busy(int node, long sinceMillis, boolean isOverShare) {
    Cause cause = isOverShare ? Cause.OVER_SHARE : Cause.BACKLOG;
    context.send(firstCopy, new Message.Fault(query, Message.DELEGATED, cause, (int) sinceMillis));
  }

  @Override
  public void waiting(List<Wait> peers) {
    waits = peers;
    if (peers.stream().anyMatch(wait -> wait.reason() == Wait.Reason.UNREACHABLE)) {
      end(Status.RETURNED);
    }
  }

  @Override
  public void awaitsPeer() {
    end(Status.RETURNED);
  }

  private void end(Status reached) {
    status = reached;
    wakeAt.accept(context.nowMillis());
  }
}
