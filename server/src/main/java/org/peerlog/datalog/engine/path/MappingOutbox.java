package org.peerlog.datalog.engine.path;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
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

  private static final long LONGEST_WAIT_MILLIS = 500;

  private final BiConsumer<Integer, Message.Mapping> send;
  private final SequencedMap<Integer, ByteWriter> drafts = new LinkedHashMap<>();
  private long dueAt = Long.MAX_VALUE;

  MappingOutbox(BiConsumer<Integer, Message.Mapping> send) {
    this.send = send;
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
    return LONGEST_WAIT_MILLIS / Math.max(NODES, drafts.size());
  }

  private void sendTo(int node) {
    send.accept(node, new Message.Mapping(requireNonNull(drafts.remove(node)).toArray()));
  }
}
