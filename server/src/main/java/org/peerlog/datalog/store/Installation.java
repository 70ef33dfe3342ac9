package org.peerlog.datalog.store;

/**
 * A backup's {@link Checkpoint}, being restored. Its files are checked only for damage, so none may
 * come from another node; see {@link Reception}. The store keeps its old state until {@link
 * #commit}, and after a crash has either the old state or the new. Used by one thread at a time.
 */
public interface Installation extends AutoCloseable {
  /**
   * Adds bytes to the end of a file, which the first call creates. Files come one after another.
   *
   * @param file the name that it has in the checkpoint
   * @throws org.peerlog.datalog.value.MalformedException if no checkpoint has such a name
   */
  void write(String file, byte[] bytes, int offset, int length);

  /**
   * Checks the files and makes them the store's state, durably. The store keeps its own {@link
   * Store#metadata}. Snapshots taken before become unreadable.
   *
   * @throws org.peerlog.datalog.value.MalformedException if the files are not a whole, sound
   *     checkpoint; the store is then unchanged
   */
  void commit();

  /** Deletes what has arrived, unless it was committed. */
  @Override
  void close();
}
