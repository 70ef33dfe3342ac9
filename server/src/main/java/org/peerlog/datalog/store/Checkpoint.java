package org.peerlog.datalog.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A store's whole state at one version, as files that do not change. They hold disk space until
 * this is closed. Any thread may read them.
 */
public interface Checkpoint extends AutoCloseable {
  long version();

  /** All in one folder. Some may be empty. */
  List<Path> files();

  /** Not one of its files. It has a line for each epoch: its first version, and its number. */
  Path epochs();

  /**
   * Reads all the files, and checks every checksum.
   *
   * @throws IOException if a store would refuse them. The store that they are of then checks itself
   */
  void verify() throws IOException;

  @Override
  void close();
}
