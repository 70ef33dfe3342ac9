package org.peerlog.engine.path;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.function.BiConsumer;
import org.peerlog.engine.wire.Message;
import org.peerlog.value.ByteWriter;

/** Holds steps for a while, so that those for one node share a frame. */
final class WalkOutbox {
  private static final int FULL_BYTES = 64 << 10;

  private final long holdMillis;
  private final BiConsumer<Integer, Message.Walk> send;
  private final Int2ObjectMap<ByteWriter> drafts = new Int2ObjectLinkedOpenHashMap<>();
  private long dueAt = Long.MAX_VALUE;

  WalkOutbox(long holdMillis, BiConsumer<Integer, Message.Walk> send) {
    this.holdMillis = holdMillis;
    this.send = send;
  }

  void add(int node, WalkStep step, long now) {
    ByteWriter draft = drafts.computeIfAbsent(node, _ -> new ByteWriter(256));
    step.writeTo(draft);
    dueAt = Math.min(dueAt, now + holdMillis);
    if (draft.size() > FULL_BYTES) {
      send.accept(node, new Message.Walk(drafts.remove(node).toArray()));
    }
  }

  long dueAt() {
    return dueAt;
  }

  void sendIfDue(long now) {
    if (dueAt <= now) {
      drafts.forEach((node, draft) -> send.accept(node, new Message.Walk(draft.toArray())));
      drafts.clear();
      dueAt = Long.MAX_VALUE;
    }
  }
}
