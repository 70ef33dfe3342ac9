package org.peerlog.datalog.store;

import java.nio.file.Path;

/** Opens the stores of one node, which share its memory and threads. Safe for any thread. */
public interface Stores extends AutoCloseable {
  /**
   * Opens the store in a folder of its own, which is created if need be. An empty store is at
   * version 0.
   *
   * @throws StoreFailedException if the folder can't be used
   */
  Store open(Path folder);

  /**
   * As {@link #open}, when a node starts. A read error may pass. So if the store is still empty,
   * and the data that was {@linkplain #setAside set aside} now passes every check, that is put
   * back.
   */
  Store openAgain(Path folder);

  /**
   * For a node that is stopping. From now on, an append that builds an index or has more than one
   * change of rules ends early with a {@link StoreFailedException}, and leaves what a crash would.
   */
  default void abandonLongAppends() {}

  /**
   * For a store that stopped as damaged, and is closed. If its facts pass every check, this drops
   * its replication log if that is damaged, and the store can be opened again. Otherwise it returns
   * false, and the store is as it was.
   *
   * @param version one that it had stored, and that its files must still reach
   */
  boolean salvage(Path folder, long version);

  /**
   * Moves a damaged store's data out of the way and keeps it, so that the store next opens empty.
   * The store must be closed.
   *
   * @param version one that it is known to have reached; 0 if none is known
   * @throws StoreFailedException if the folder can't be changed
   */
  void setAside(Path folder, long version);

  /** Also closes the stores that are still open. */
  @Override
  void close();
}
