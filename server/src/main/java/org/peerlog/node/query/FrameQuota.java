package org.peerlog.node.query;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.peerlog.value.MalformedException;

/**
 * Bounds the frames that each node has waiting for this one's workers. Safe for many threads.
 *
 * <p>Overload does not reach the bound: a worker takes in all its frames between any two slices,
 * and an honest backlog then waits inside the queries that it belongs to.
 */
final class FrameQuota {
  /** What an empty frame costs while it waits. */
  private static final int OVERHEAD_BYTES = 96;

  private final long bytesPerSender;
  private final Map<Integer, AtomicLong> waiting = new ConcurrentHashMap<>();

  FrameQuota(long bytesPerSender) {
    this.bytesPerSender = bytesPerSender;
  }

  /**
   * @throws MalformedException to drop the link, which is how the sender hears of the lost frame
   */
  void enter(int sender, byte[] frame) {
    if (bytesOf(sender).addAndGet(OVERHEAD_BYTES + frame.length) > bytesPerSender) {
      leave(sender, frame);
      throw new MalformedException("it sends frames faster than they can be read");
    }
  }

  void leave(int sender, byte[] frame) {
    bytesOf(sender).addAndGet(-(OVERHEAD_BYTES + frame.length));
  }

  private AtomicLong bytesOf(int sender) {
    return waiting.computeIfAbsent(sender, _ -> new AtomicLong());
  }
}
