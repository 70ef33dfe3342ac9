package org.peerlog.replication;

import org.jspecify.annotations.Nullable;

/** A checkpoint of this copy's store, read once from start to end. */
public interface Transfer extends AutoCloseable {
  /** The next bytes of one file. An empty file has one empty part. */
  record Part(String file, byte[] bytes) {}

  /** Null after the last. */
  @Nullable Part next(int maxBytes);

  @Override
  void close();
}
