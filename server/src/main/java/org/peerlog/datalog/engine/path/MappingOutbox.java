package org.peerlog.datalog.engine.path;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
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
  private final long holdMillis;
  private final Int2ObjectLinkedOpenHashMap<Draft> drafts = new Int2ObjectLinkedOpenHashMap<>();
  private long dueAt = Long.MAX_VALUE;

  private record Draft(ByteWriter steps, long begunAt) {}

  /**
   * @param holdMillis while the node serves queries, a frame waits so long for more steps. In the
   *     second half of that it may {@linkplain #sendAlong share a query's packet}.
   */
  MappingOutbox(Hints hints, MappingContext context, long longestWaitMillis, long holdMillis) {
    this.hints = hints;
    this.context = context;
    this.longestWaitMillis = longestWaitMillis;
    this.holdMillis = holdMillis;
  }

  void add(int node, MappingStep step, long now) {
    if (drafts.isEmpty()) {
      dueAt = now + gapMillis();
    }
    Draft draft = drafts.computeIfAbsent(node, _ -> new Draft(new ByteWriter(256), now));
    step.writeTo(draft.steps);
    if (draft.steps.size() > FULL_BYTES) {
      sendTo(node);
    }
  }

  long dueAt() {
    if (drafts.isEmpty()) {
      return Long.MAX_VALUE;
    }
    return hints.isServing()
        ? Math.max(dueAt, drafts.get(drafts.firstIntKey()).begunAt + holdMillis)
        : dueAt;
  }

  void sendIfDue(long now) {
    if (dueAt() <= now) {
      sendTo(drafts.firstIntKey());
      dueAt = now + gapMillis();
    }
  }

  /** Another frame is leaving for that node, so one more costs no packet and wakes nobody. */
  void sendAlong(int node) {
    if (drafts.get(node) instanceof Draft draft
        && context.nowMillis() - draft.begunAt >= holdMillis / 2
        && context.canSendTo(node)) {
      sendTo(node);
    }
  }

  private long gapMillis() {
    return longestWaitMillis / Math.max(NODES, drafts.size());
  }

  private void sendTo(int node) {
    Draft draft = drafts.remove(node);
    if (context.canSendTo(node)) {
      context.send(node, new Message.Mapping(draft.steps.toArray()));
      hints.counter(Hints.Event.FRAMES).increment();
    }
  }
}
