package org.peerlog.datalog.store;

import java.util.function.Consumer;

/**
 * Another copy's {@link Transfer}, arriving. It may be forged. The store keeps its old state until
 * {@link #commit}, and after a crash has either the old state or the new. Used by one thread at a
 * time, and only to be closed once it has thrown.
 */
public interface Reception extends AutoCloseable {
  /**
   * @throws org.peerlog.datalog.value.MalformedException if no store would have sent this next
   */
  void take(byte[] piece);

  /**
   * Makes what has arrived the store's state, durably, with an empty log. The store keeps its own
   * {@link Store#metadata}. Snapshots taken before become unreadable.
   *
   * @param check sees the whole state first, and refuses it by throwing
   * @throws org.peerlog.datalog.value.MalformedException if it is no store's state; nothing changes
   */
  void commit(Consumer<Contents> check);

  default void commit() {
    commit(_ -> {});
  }

  /** Keeps what has arrived for {@link Store#bookmark}, unless it was refused or committed. */
  @Override
  void close();
}
