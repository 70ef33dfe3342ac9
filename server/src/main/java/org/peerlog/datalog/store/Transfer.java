package org.peerlog.datalog.store;

import org.jspecify.annotations.Nullable;

/**
 * A store's state at one version, in pieces for another copy's {@link Reception}. It has no log. It
 * is read once from start to end, by one thread at a time.
 */
public interface Transfer extends AutoCloseable {
  /** Of the state that the receiver will have. */
  long version();

  /**
   * Null after the last. A piece may pass the limit by one fact, or by one version's rules.
   *
   * @throws org.peerlog.datalog.value.MalformedException if the state is damaged. That does not
   *     stop the store, which may be the only copy, and can still answer for its sound parts
   */
  byte @Nullable [] next(int maxBytes);

  @Override
  void close();
}
