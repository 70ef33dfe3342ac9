package org.peerlog.datalog.engine.path;

import static java.util.Comparator.comparingLong;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.NavigableSet;
import java.util.TreeSet;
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
  private final Int2ObjectLinkedOpenHashMap<Draft> drafts = new Int2ObjectLinkedOpenHashMap<>();
  private final NavigableSet<Draft> byHold =
      new TreeSet<>(comparingLong(Draft::heldUntil).thenComparingInt(Draft::node));
  private long dueAt = Long.MAX_VALUE;

  private record Draft(int node, ByteWriter steps, long begunAt, long heldUntil) {}

  MappingOutbox(Hints hints, MappingContext context, long longestWaitMillis) {
    this.hints = hints;
    this.context = context;
    this.longestWaitMillis = longestWaitMillis;
  }

  void add(int node, MappingStep step, long now) {
    add(node, step, now, /* holdMillis= */ 0);
  }

  /**
   * @param holdMillis while the node serves queries, the step may wait so long for others. In the
   *     second half of its frame's wait, that may {@linkplain #sendAlong share a query's packet}.
   */
  void add(int node, MappingStep step, long now, long holdMillis) {
    if (drafts.isEmpty()) {
      dueAt = now + gapMillis();
    }
    Draft draft = drafts.get(node);
    if (draft == null) {
      draft = hold(new Draft(node, new ByteWriter(256), now, now + holdMillis));
    } else if (now + holdMillis < draft.heldUntil) {
      byHold.remove(draft);
      draft = hold(new Draft(node, draft.steps, draft.begunAt, now + holdMillis));
    }
    step.writeTo(draft.steps);
    if (draft.steps.size() > FULL_BYTES) {
      sendTo(node);
    }
  }

  long dueAt() {
    if (drafts.isEmpty()) {
      return Long.MAX_VALUE;
    }
    return hints.isServing() ? Math.max(dueAt, byHold.first().heldUntil) : dueAt;
  }

  void sendIfDue(long now) {
    if (dueAt() <= now) {
      sendTo(hints.isServing() ? byHold.first().node : drafts.firstIntKey());
      dueAt = now + gapMillis();
    }
  }

  /** Another frame is leaving for that node, so one more costs no packet and wakes nobody. */
  void sendAlong(int node) {
    if (drafts.get(node) instanceof Draft draft
        && context.nowMillis() >= (draft.begunAt + draft.heldUntil) / 2
        && context.canSendTo(node)) {
      sendTo(node);
    }
  }

  private Draft hold(Draft draft) {
    drafts.put(draft.node, draft);
    byHold.add(draft);
    return draft;
  }

  private long gapMillis() {
    return longestWaitMillis / Math.max(NODES, drafts.size());
  }

  private void sendTo(int node) {
    Draft draft = drafts.remove(node);
    byHold.remove(draft);
    if (context.canSendTo(node)) {
      context.send(node, new Message.Mapping(draft.steps.toArray()));
      hints.counter(Hints.Event.FRAMES).increment();
    }
  }
}
