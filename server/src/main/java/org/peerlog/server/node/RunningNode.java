package org.peerlog.server.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.copy.Copies;
import org.peerlog.server.node.query.QueryWarmUp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A process's {@link Node}, which starts anew when it is admitted again under another number. */
final class RunningNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RunningNode.class);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  private final Path folder;
  private final @Nullable Path data;
  private Node node;
  private boolean isClosed;
  private String obstacle = "";

  RunningNode(Path folder, @Nullable Path data) {
    this.folder = folder;
    this.data = data;
    if (Copies.hasRecords(folder)) { // Nobody is waiting for a new node.
      var _ = QueryWarmUp.run();
    }
    node = Node.start(folder, data);
  }

  /**
   * @throws ConfigException if the node has stopped, and can't start again
   */
  void keepUntilClosed() {
    while (keep()) {
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
  }

  synchronized Duration longestClose() {
    return node.longestClose();
  }

  /** False once it is closed. */
  synchronized boolean keep() {
    if (!isClosed && node.hasAnotherNumber() && couldStart()) {
      LOG.info("This node has been admitted again, and starts anew under its new number");
      node.close();
      node = Node.start(folder, data);
    }
    return !isClosed;
  }

  /** The directory may have come from another node, before this one's certificate. */
  private boolean couldStart() {
    try {
      var _ = NodeFolder.open(folder);
      return true;
    } catch (ConfigException e) {
      if (!obstacle.equals(e.getMessage())) {
        obstacle = String.valueOf(e.getMessage());
        LOG.error("This node has been admitted again, but can't serve yet. {}", obstacle);
      }
      return false;
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    node.close();
  }
}
