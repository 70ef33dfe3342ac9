package org.peerlog.engine;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Gives each other node's frames a tenth of a worker's time, as a leaky bucket does. No token pays
 * for frames that are malformed or lead to nothing, so the {@link RunQueue} can't hold them back.
 * An honest node's frames take far less, since the work that they ask for is only queued.
 */
final class FrameAllowance {
  private static final int PRICE = 10;
  private static final long MOST_DEBT_MILLIS = 1000;

  /** A frame that seems to take longer has probably met a pause of the whole process. */
  private static final long LONGEST_FRAME_MILLIS = 50;

  private final Int2LongMap repaidAt = new Int2LongOpenHashMap();

  FrameAllowance() {
    repaidAt.defaultReturnValue(Long.MIN_VALUE);
  }

  void charge(int node, long millis, long now) {
    if (millis > 0) {
      long from = Math.max(repaidAt.get(node), now);
      repaidAt.put(node, from + PRICE * Math.min(millis, LONGEST_FRAME_MILLIS));
    }
  }

  /** Half of it is enough while the host is backing off. */
  boolean isSpent(int node, boolean isBackingOff, long now) {
    return repaidAt.get(node) > now + MOST_DEBT_MILLIS / (isBackingOff ? 2 : 1);
  }
}
