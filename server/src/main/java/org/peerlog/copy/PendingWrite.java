package org.peerlog.copy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerlog.replication.Receipt;
import org.peerlog.replication.UnavailableException;

/** A write's outcome as a future, which ends even if this node's own disk hangs. */
final class PendingWrite implements Receipt {
  private static final long LONGEST_WAIT_SECONDS = 120;

  private final CompletableFuture<Long> outcome = new CompletableFuture<>();
  private final long startNanos = System.nanoTime();
  private final CopyMeters meters;
  private final Future<?> alarm;

  PendingWrite(ScheduledExecutorService timer, CopyMeters meters) {
    this.meters = meters;
    Runnable giveUp =
        () ->
            outcome.completeExceptionally(new UnavailableException("the primary's disk is stuck"));
    alarm = timer.schedule(giveUp, LONGEST_WAIT_SECONDS, TimeUnit.SECONDS);
  }

  CompletableFuture<Long> outcome() {
    return outcome;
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
