package org.peerlog.peer.copy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.replication.Receipt;
import org.peerlog.peer.replication.UnavailableException;

/** A write's outcome as a future, which ends even if this node's own disk hangs. */
final class PendingWrite implements Receipt {
  static final Duration FACTS_WAIT = Duration.ofMinutes(2);

  /** New rules may ask for an index over every fact, and a load may have any number of them. */
  private static final Duration BULK_WAIT = Duration.ofHours(2);

  private final WriteOutcome outcome = new WriteOutcome();
  private final long startNanos = System.nanoTime();
  private final CopyMeters meters;
  private final Future<?> alarm;

  PendingWrite(Write write, ScheduledExecutorService timer, CopyMeters meters) {
    this(isBulk(write) ? BULK_WAIT : FACTS_WAIT, timer, meters);
  }

  PendingWrite(Duration wait, ScheduledExecutorService timer, CopyMeters meters) {
    this.meters = meters;
    Runnable giveUp =
        () ->
            outcome.completeExceptionally(
                new UnavailableException("the write was not synced in time"));
    alarm = timer.schedule(giveUp, wait.toSeconds(), TimeUnit.SECONDS);
  }

  private static boolean isBulk(Write write) {
    return write instanceof Write.Rules
        || (write instanceof Write.Difference load && load.parts().hasNext());
  }

  CompletableFuture<Long> outcome() {
    return outcome;
  }

  @Override
  public boolean begin() {
    return outcome.begin();
  }

  @Override
  public void acknowledged(long version) {
    end(null);
    outcome.complete(version);
  }

  @Override
  public void failed(RuntimeException reason) {
    end(reason);
    outcome.completeExceptionally(reason);
  }

  private void end(@Nullable Throwable failure) {
    alarm.cancel(false);
    meters.wrote(System.nanoTime() - startNanos, failure);
  }
}
