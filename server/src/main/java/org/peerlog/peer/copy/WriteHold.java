package org.peerlog.peer.copy;

import java.util.concurrent.CompletableFuture;
import org.peerlog.datalog.store.Write;

/** From {@link Copy#holdWrites}. Close it once. */
public interface WriteHold extends AutoCloseable {
  /** As {@link Copy#write}, ahead of the writes that are held. */
  CompletableFuture<Long> write(Write write);

  @Override
  void close();
}
