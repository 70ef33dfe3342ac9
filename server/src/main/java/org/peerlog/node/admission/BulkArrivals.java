package org.peerlog.node.admission;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When each other node last sent a full batch, to any of this node's workers.
 *
 * <p>Only a query with megabytes to send makes those, and it sends them as fast as the link drains.
 * So one such query keeps a queue in the link, and refusing others would not shorten it. That
 * query's own token pays for it, by its {@link Account}.
 */
final class BulkArrivals {
  /** Half of what a site gathers before it sends with work still to do. */
  private static final int BULK_BYTES = 512 << 10;

  private final Map<Integer, Long> arrivedAt = new ConcurrentHashMap<>();

  void received(int sender, int frameBytes, long now) {
    if (frameBytes >= BULK_BYTES) {
      arrivedAt.put(sender, now);
    }
  }

  /** Whether one has come since then, and so was ahead of a frame that was sent then. */
  boolean hasAnySince(int sender, long time) {
    return arrivedAt.get(sender) instanceof Long last && last >= time;
  }
}
