package org.peerlog.datalog.store;

import org.jspecify.annotations.Nullable;

/**
 * The disk is full, corrupt, in use, of another format, or failed to sync. The store has stopped:
 * it takes no more writes, and serves no more reads. The message tells an operator what to do.
 */
public sealed class StoreFailedException extends RuntimeException permits StoreDamagedException {
  public StoreFailedException(String problem, @Nullable Throwable cause) {
    super(problem, cause);
  }

  /** The same failure, as a reader of a snapshot meets it. */
  public UnreadableException asUnreadable() {
    return new UnreadableException(String.valueOf(getMessage()), this);
  }
}
