package org.peerlog.datalog.engine.site;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteWriter;

/**
 * The queue and the reply of one visit. Most visits are answered in one slice, so a thread's visits
 * can share one pair, which stays in the processor's cache.
 */
final class VisitBuffers {
  private static final ThreadLocal<@Nullable VisitBuffers> SPARE = new ThreadLocal<>();
  private static final int LARGEST_SPARE_BYTES = 512 << 10;
  private static final int LARGEST_SPARE_QUEUE = 8192;

  final ByteWriter reply = new ByteWriter(0);
  int[] queue = {};

  /** By place in the queue. Null if the peer's version is gone. */
  @Nullable WalkPeer[] peers = {};

  private VisitBuffers() {}

  static VisitBuffers take() {
    VisitBuffers spare = SPARE.get();
    SPARE.set(null);
    return spare == null ? new VisitBuffers() : spare;
  }

  /** Nothing may have a view of them afterwards. */
  void giveBack() {
    if (reply.array().length <= LARGEST_SPARE_BYTES && peers.length <= LARGEST_SPARE_QUEUE) {
      reply.clear();
      SPARE.set(this);
    }
  }
}
