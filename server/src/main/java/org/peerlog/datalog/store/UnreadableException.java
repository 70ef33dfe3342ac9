package org.peerlog.datalog.store;

import org.jspecify.annotations.Nullable;

/**
 * This copy can no longer serve a snapshot: it is closed, replaced or corrupt, or the version has
 * been compacted away.
 */
public final class UnreadableException extends RuntimeException {
  public UnreadableException(String problem, @Nullable Throwable cause) {
    super(problem, cause);
  }
}
