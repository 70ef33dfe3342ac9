package org.peerlog.datalog.store;

import org.jspecify.annotations.Nullable;

/**
 * A store's files do not hold what was written to them. The disk itself may work, so the store can
 * be {@link Stores#setAside set aside} and filled again from the other copy.
 */
public final class StoreDamagedException extends StoreFailedException {
  public StoreDamagedException(String problem, @Nullable Throwable cause) {
    super(problem, cause);
  }
}
