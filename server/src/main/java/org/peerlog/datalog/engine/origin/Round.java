package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Says when the frames that left together have been answered well enough for the next to leave.
 * What has gathered for a node meanwhile then goes in one frame, so a hub wakes once a round.
 *
 * <p>A round ends when nearly all its nodes have replied, so it keeps pace with the network
 * whatever that is. It also ends soon after half of them have, so a slow node or a lost packet does
 * not hold it up. Stragglers join a later round. Nothing here affects the answer.
 */
final class Round {
  /** A round to this many nodes is large. Chains, whose hops are a query's wait, are small. */
  static final int LARGE_NODES = 8;

  /** The next round does not wait for the last one in so many, unless the network is fast. */
  private static final int STRAGGLERS = 16;

  /** Nor for any that takes a quarter longer than the median node did, and this much more. */
  private static final long SLACK_MILLIS = 10;

  private static final long LONGEST_MILLIS = 200;

  /** On a fast network, a large round's stragglers are only busy, and get at least this long. */
  private static final long LEAST_PATIENCE_MILLIS = 40;

  private final boolean isNetworkSlow;
  private final IntSet awaited = new IntOpenHashSet(0);
  private int nodes;
  private long leftAt;
  private long givesUpAt;

  /** Whether it has the links of a path. A chain ends at its first straggler. */
  private boolean isOnChain;

  Round(boolean isNetworkSlow) {
    this.isNetworkSlow = isNetworkSlow;
  }

  void begin(long now) {
    awaited.clear();
    nodes = 0;
    isOnChain = false;
    leftAt = now;
    givesUpAt = now + LONGEST_MILLIS;
  }

  void await(int node, boolean hasLinks) {
    nodes += awaited.add(node) ? 1 : 0;
    isOnChain |= hasLinks;
  }

  boolean awaitsAny() {
    return !awaited.isEmpty();
  }

  void heardFrom(int node, long now) {
    if (awaited.remove(node) && awaited.size() == nodes / 2) {
      long patience = (now - leftAt) * 5 / 4 + SLACK_MILLIS;
      endBy(leftAt + (nodes >= LARGE_NODES ? Math.max(patience, LEAST_PATIENCE_MILLIS) : patience));
    }
  }

  void endBy(long time) {
    givesUpAt = Math.min(givesUpAt, time);
  }

  /** {@link Long#MIN_VALUE} if enough have replied. */
  long endsAt() {
    int stragglers = isNetworkSlow && !isOnChain ? nodes / STRAGGLERS : 0;
    return awaited.size() <= stragglers ? Long.MIN_VALUE : givesUpAt;
  }
}
