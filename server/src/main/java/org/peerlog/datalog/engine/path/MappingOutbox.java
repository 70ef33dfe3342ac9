package org.peerlog.datalog.engine.path;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.value.ByteWriter;

/**
 * Sends one frame at a time, at a steady pace, to the node that has waited longest. So a few steps
 * leave soon, and many make the frames larger, but not more frequent.
 */
final class MappingOutbox {
  private static final int FULL_BYTES = 64 << 10;

  /** The pace is that of a turn for each of so many nodes, unless more are waiting. */
  private static final int NODES = 100;

  private final Hints hints;
  private final MappingContext context;
  private final long longestWaitMillis;
  private final SequencedMap<Integer, ByteWriter> drafts = new LinkedHashMap<>();
  private long dueAt = Long.MAX_VALUE;

  MappingOutbox(Hints hints, MappingContext context, long longestWaitMillis) {
    this.hints = hints;
    this.context = context;
    this.longestWaitMillis = longestWaitMillis;
  }

  void add(int node, MappingStep step, long now) {
    ByteWriter draft = drafts.computeIfAbsent(node, _ -> new ByteWriter(256));
    step.writeTo(draft);
    dueAt = Math.min(dueAt, now + gapMillis());
    if (draft.size() > FULL_BYTES) {
      sendTo(node);
    }
  }

  long dueAt() {
    return drafts.isEmpty() ? Long.MAX_VALUE : dueAt;
  }

  void sendIfDue(long now) {
    if (dueAt() <= now) {
      sendTo(drafts.firstEntry().getKey());
      dueAt = drafts.isEmpty() ? Long.MAX_VALUE : now + gapMillis();
    }
  }

  private long gapMillis() {
    return longestWaitMillis / Math.max(NODES, drafts.size());
  }

  private void sendTo(int node) {
    ByteWriter draft = requireNonNull(drafts.remove(node));
    if (context.canSendTo(node)) {
      context.send(node, new Message.Mapping(draft.toArray()));
      hints.counter(Hints.Event.FRAMES).increment();
    }
  }
}
