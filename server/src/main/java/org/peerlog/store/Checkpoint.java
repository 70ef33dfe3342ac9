package org.peerlog.store;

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

  @Override
  void close();
}
