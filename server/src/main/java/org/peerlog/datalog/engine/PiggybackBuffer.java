package org.peerlog.datalog.engine;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.engine.schedule.TimerQueue;
import org.peerlog.datalog.engine.wire.LoadNote;

/**
 * Holds the frames that nothing waits for, so that they can share a packet with the next frame for
 * the same node. A busy origin then pays no packets for telling sites that a query is over.
 */
final class PiggybackBuffer {
  private static final int HOLD_MILLIS = 400;

  private final EngineHost host;
  private final TimerQueue timers;
  private final Int2ObjectMap<Held> heldByNode = new Int2ObjectOpenHashMap<>();

  private record Held(List<byte[]> frames, TimerQueue.Timer timer) {}

  PiggybackBuffer(EngineHost host, TimerQueue timers) {
    this.host = host;
    this.timers = timers;
  }

  /** Whatever was held for that node goes too. */
  void send(int node, byte[] frame) {
    release(node);
    sendNow(node, frame);
  }

  void sendLater(int node, byte[] frame) {
    Held held =
        heldByNode.computeIfAbsent(
            node, _ -> new Held(new ArrayList<>(4), timers.newTimer(() -> release(node))));
    held.frames.add(frame);
    held.timer.runNoLaterThan(host.nowMillis() + HOLD_MILLIS);
  }

  private void release(int node) {
    if (heldByNode.remove(node) instanceof Held held) {
      held.timer.cancel();
      held.frames.forEach(frame -> sendNow(node, frame));
    }
  }

  private void sendNow(int node, byte[] frame) {
    LoadNote.writeBusyPercent(frame, host.busyPercent());
    host.sending(node, frame);
    host.links().send(node, frame);
  }
}
