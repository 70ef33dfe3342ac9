package org.peerlog.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;

/**
 * A store's whole state at one version, as files that do not change. They hold disk space until
 * this is closed. Any thread may read them.
 */
public interface Checkpoint extends AutoCloseable {
  long version();

  /** All in one folder. Some may be empty. */
  List<Path> files();

  /** The epoch of every version up to this one's, by the first version of each epoch. */
  NavigableMap<Long, Long> epochs();

  /**
   * Reads all the files, and checks every checksum.
   *
   * @throws IOException if a store would refuse them. The store that they are of then checks itself
   */
  void verify() throws IOException;

  @Override
  void close();
}
