package org.peerlog.peer.copy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** The outcome of a queued write, which can be withdrawn until its turn comes. */
public final class WriteOutcome extends CompletableFuture<Long> {
  private final AtomicBoolean isQueued = new AtomicBoolean(true);

  /** Fails the write for that reason, and it will never be saved. Does nothing if it has begun. */
  public void withdraw(RuntimeException reason) {
    if (isQueued.getAndSet(false)) {
      completeExceptionally(reason);
    }
  }

  /** Returns false if it has been withdrawn. */
  public boolean begin() {
    return isQueued.getAndSet(false);
  }
}
