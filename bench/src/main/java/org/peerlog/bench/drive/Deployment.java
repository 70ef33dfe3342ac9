package org.peerlog.bench.drive;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A system's processes and files, kept in one folder. */
public interface Deployment {
  /** Writes the system's configuration into its empty folder. */
  void init() throws IOException;

  /** Starts whatever is not running, and returns when it serves. */
  void start() throws IOException;

  /**
   * Loads the peers that are not loaded yet, and returns the number of facts that it sent.
   *
   * @param node only the peers whose primary is there, or null for all
   */
  long load(@Nullable String node) throws IOException;

  Target connect() throws IOException;

  /** For each node with a process on this machine, its process ids now. */
  Map<String, List<Long>> processes();

  void stop() throws IOException;
}
