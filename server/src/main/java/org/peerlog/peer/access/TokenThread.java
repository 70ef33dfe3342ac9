package org.peerlog.peer.access;

import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import org.peerlog.datalog.fairness.Asker;
import org.slf4j.LoggerFactory;

/** Runs all work on a node's tokens, one task at a time, and each asker's in order. */
interface TokenThread extends AutoCloseable {
  int NOBODY = -1;

  /** Each other node has a share for its frames, and the peers here divide this node's. */
  static Asker ownWork(String peer) {
    return new Asker(NOBODY, peer);
  }

  /**
   * @throws RejectedExecutionException once it is closed
   */
  void execute(Asker asker, Runnable work);

  /** The same, but does nothing once it is closed. */
  default void later(Asker asker, Runnable work) {
    try {
      execute(asker, work);
    } catch (RejectedExecutionException e) {
      LoggerFactory.getLogger(Keyrings.class)
          .debug("tokens arrived while closing; the partner will offer them again");
    }
  }

  /** Whether work waits behind a task that has run for longer than this. From any thread. */
  default boolean isHeldUp(Duration limit) {
    return false;
  }

  void repeat(Runnable work, Duration pause);

  @Override
  void close();
}
