package org.peerlog.engine;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the frames that can wait, so that several share a packet. Only the verdict waits for a
 * report, so holding them delays a query once, not at every hop. The origin hears from every site,
 * and is where packets run out first.
 *
 * <p>Reports are held whole, not merged: two sites' merged reports could each rest on the other's,
 * and neither could be applied.
 */
final class Mailroom {
  /** The more nodes, the more thinly a query is spread, and the longer it pays to wait. */
  private static final int NODES_PER_MILLI = 8;

  private static final int LONGEST_HOLD_MILLIS = 40;
  private static final int MOST_BYTES = 32 << 10;

  private final Host host;

  /** By node, in the order in which they fall due. */
  private final Int2ObjectLinkedOpenHashMap<Bundle> bundles = new Int2ObjectLinkedOpenHashMap<>();

  private static final class Bundle {
    final long dueAt;
    final List<byte[]> frames = new ArrayList<>(4);
    int bytes;

    Bundle(long dueAt) {
      this.dueAt = dueAt;
    }
  }

  Mailroom(Host host) {
    this.host = host;
  }

  /** Whatever was held for that node goes too. */
  void send(int node, byte[] frame) {
    release(node);
    host.links().send(node, frame);
  }

  /**
   * @param nodes in the consortium
   */
  void sendSoon(int node, byte[] frame, int nodes) {
    int holdMillis = Math.min(LONGEST_HOLD_MILLIS, nodes / NODES_PER_MILLI);
    Bundle bundle = bundles.computeIfAbsent(node, _ -> new Bundle(host.nowMillis() + holdMillis));
    bundle.frames.add(frame);
    bundle.bytes += frame.length;
    if (holdMillis == 0 || bundle.bytes > MOST_BYTES) {
      release(node);
    }
  }

  /** {@link Long#MAX_VALUE} if nothing is held. */
  long nextDueAt() {
    return bundles.isEmpty() ? Long.MAX_VALUE : bundles.get(bundles.firstIntKey()).dueAt;
  }

  void releaseDue() {
    while (nextDueAt() <= host.nowMillis()) {
      release(bundles.firstIntKey());
    }
  }

  private void release(int node) {
    if (!bundles.isEmpty() && bundles.remove(node) instanceof Bundle bundle) {
      bundle.frames.forEach(frame -> host.links().send(node, frame));
    }
  }
}
