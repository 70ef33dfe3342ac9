package org.peerlog.store;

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

  /** Also closes the stores that are still open. */
  @Override
  void close();
}
