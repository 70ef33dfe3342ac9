package org.peerlog.peer.process;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Short reads that queries need outside the workers, so that one that hangs can be noticed. */
public final class WatchedReads {
  private final Queue<Heartbeat> underWay = new ConcurrentLinkedQueue<>(); // One for each thread.

  /** The read must wait for nothing but the disk. */
  public <T> T watch(Supplier<T> read) {
    Heartbeat own = Heartbeat.ofThisThread();
    Heartbeat.beat();
    underWay.add(own);
    try {
      return read.get();
    } finally {
      underWay.remove(own);
    }
  }

  /** Null if none is under way. A read that hangs soon becomes the oldest. */
  public @Nullable Heartbeat oldest() {
    return underWay.peek();
  }
}
