package org.peerlog.server.admission;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.peerlog.datalog.engine.wire.Codec;

/**
 * When each other node last sent a frame of a bulk transfer, to any of this node's workers: a full
 * batch, or one of a walk's many smaller replies.
 *
 * <p>A query with megabytes to send sends them as fast as the link drains. So one such query keeps
 * a queue in the link, and refusing others would not shorten it. That query's own token pays for
 * it, by its {@link Account}.
 */
final class BulkArrivals {
  /** Half of what a site gathers before it sends a batch with work still to do. */
  private static final int BULK_BYTES = 512 << 10;

  /** Most frames are smaller, and take no lock. */
  private static final int COUNTED_BYTES = 4 << 10;

  private final Map<Integer, Sender> senders = new ConcurrentHashMap<>();

  /** Finds the query that sends more than all others together, by a Boyer-Moore majority vote. */
  private static final class Sender {
    volatile long bulkArrivedAt = Long.MIN_VALUE;
    private long leader;
    private int leadBytes;

    synchronized void received(long query, int frameBytes, long now) {
      leadBytes =
          Math.min(leadBytes + (query == leader ? frameBytes : -frameBytes), 2 * BULK_BYTES);
      if (leadBytes < 0) {
        leader = query;
        leadBytes = -leadBytes;
      }
      if (frameBytes >= BULK_BYTES || (query == leader && leadBytes >= BULK_BYTES)) {
        bulkArrivedAt = now;
      }
    }
  }

  void received(int sender, byte[] frame, long now) {
    if (frame.length >= COUNTED_BYTES) {
      senders
          .computeIfAbsent(sender, _ -> new Sender())
          .received(Codec.queryOf(frame), frame.length, now);
    }
  }

  /** Whether one has come since then, and so was ahead of a frame that was sent then. */
  boolean hasAnySince(int sender, long time) {
    return senders.get(sender) instanceof Sender known && known.bulkArrivedAt >= time;
  }
}
