package org.peerlog.peer.access;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A replica's requests for its primary's present list. Anyone with a wrong token causes one, so
 * only one is under way, and those who come meanwhile share the next. Any thread may call.
 *
 * <p>Invariant: a caller is told yes only for a list that was asked for after it came.
 */
final class ListRefresh {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private CompletableFuture<Boolean> asked = CompletableFuture.completedFuture(false);
  private @Nullable CompletableFuture<Boolean> next;

  /**
   * @param queueRequest must lead to {@link #asking}, and then to a new offer
   */
  synchronized CompletableFuture<Boolean> await(Runnable queueRequest) {
    CompletableFuture<Boolean> shared = next;
    if (shared == null) {
      shared = new CompletableFuture<>();
      next = shared.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
      var _ = asked.thenRun(queueRequest);
    }
    return shared;
  }

  synchronized void asking() {
    if (next != null) {
      asked = next;
      next = null;
    }
  }

  /** The primary has replied to the latest offer. */
  synchronized void answered(boolean hasList) {
    asked.complete(hasList);
  }
}
