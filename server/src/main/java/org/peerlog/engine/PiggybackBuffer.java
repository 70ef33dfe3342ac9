package org.peerlog.engine;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the frames that nothing waits for, so that they can share a packet with the next frame for
 * the same node. A busy origin then pays no packets for telling sites that a query is over.
 */
final class PiggybackBuffer {
  private static final int HOLD_MILLIS = 400;

  private final EngineHost host;

  /** By node, in the order in which they fall due. */
  private final Int2ObjectLinkedOpenHashMap<Tray> trays = new Int2ObjectLinkedOpenHashMap<>();

  private static final class Tray {
    final long dueAt;
    final List<byte[]> frames = new ArrayList<>(4);

    Tray(long dueAt) {
      this.dueAt = dueAt;
    }
  }

  PiggybackBuffer(EngineHost host) {
    this.host = host;
  }

  /** Whatever was held for that node goes too. */
  void send(int node, byte[] frame) {
    release(node);
    host.send(node, frame);
  }

  void sendLater(int node, byte[] frame) {
    trays.computeIfAbsent(node, _ -> new Tray(host.nowMillis() + HOLD_MILLIS)).frames.add(frame);
  }

  /** {@link Long#MAX_VALUE} if nothing is held. */
  long nextDueAt() {
    return trays.isEmpty() ? Long.MAX_VALUE : trays.get(trays.firstIntKey()).dueAt;
  }

  void releaseDue() {
    while (nextDueAt() <= host.nowMillis()) {
      release(trays.firstIntKey());
    }
  }

  private void release(int node) {
    if (!trays.isEmpty() && trays.remove(node) instanceof Tray tray) {
      tray.frames.forEach(frame -> host.send(node, frame));
    }
  }
}
