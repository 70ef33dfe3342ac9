package org.peerlog.peer.replication;

/** One catch-up's part of the bytes that all copies may have on their way to the partner's node. */
public interface SendWindow extends AutoCloseable {
  /** If there is no room, the copy is put in line, and is flushed again when its turn comes. */
  boolean tryTake(long bytes);

  void release(long bytes);

  /** Releases all that it holds, and leaves the line. */
  @Override
  void close();
}
