package org.peerlog.peer.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.peerlog.datalog.store.Contents;
import org.peerlog.datalog.store.Write;

/**
 * The writes of a primary whose epoch has ended only because the peer has a new placement. The
 * copies get that one by one, and meet again within a second or so, so the writes wait for the next
 * epoch where they would otherwise be refused.
 *
 * <p>Invariant: a write that was logged is told its outcome only once a replica shows a log that
 * has its very place, as in the {@link Pipeline}.
 */
final class HeldWrites {
  /** Of {@link ReplicationLimits#retryTicks}. */
  private static final int MOST_RETRIES = 6;

  private record Logged(Position place, Pipeline.Decided write) {}

  private final ReplicationLimits limits;
  private final List<Logged> logged = new ArrayList<>();
  private final List<Pipeline.Queued> queued = new ArrayList<>();
  private int ticksLeft;

  HeldWrites(ReplicationLimits limits) {
    this.limits = limits;
  }

  /** This copy or a replica that was in step has just got a new placement. */
  void beginMove() {
    if (isEmpty()) {
      ticksLeft = MOST_RETRIES * limits.retryTicks();
    }
  }

  boolean isAmidMove() {
    return ticksLeft > 0;
  }

  boolean isEmpty() {
    return logged.isEmpty() && queued.isEmpty();
  }

  /** Returns whether the time for holding has just run out. */
  boolean tick() {
    return ticksLeft > 0 && --ticksLeft == 0;
  }

  /** Returns whether there was room. */
  boolean add(Write write, Receipt receipt) {
    return queued.size() < limits.queuedWrites() && queued.add(new Pipeline.Queued(write, receipt));
  }

  void add(Pipeline.Decided write, Contents log) {
    logged.add(new Logged(Position.at(write.version(), log), write));
  }

  /** A replica shows the new epoch's log up to this version. */
  void resume(long shownVersion, Contents log, Pipeline pipeline, Executor outbox) {
    for (Logged each : logged) {
      if (each.place.version() <= shownVersion && each.place.isIn(log)) {
        outbox.execute(each.write::tell);
      } else {
        fail(each.write.receipt(), Replicator.MOVING, outbox);
      }
    }
    queued.forEach(each -> pipeline.add(each.write(), each.receipt()));
    logged.clear();
    queued.clear();
  }

  void abandon(String reason, Executor outbox) {
    logged.forEach(each -> fail(each.write.receipt(), reason, outbox));
    queued.forEach(each -> fail(each.receipt(), reason, outbox));
    logged.clear();
    queued.clear();
    ticksLeft = 0;
  }

  private static void fail(Receipt receipt, String reason, Executor outbox) {
    outbox.execute(() -> receipt.failed(new UnavailableException(reason)));
  }
}
