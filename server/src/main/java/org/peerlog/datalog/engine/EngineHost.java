package org.peerlog.datalog.engine;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.schedule.WorkerClocks;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.transport.Links;

/** The world outside an {@link Engine}: real in a node, made up in a simulation. */
public interface EngineHost extends WorkerClocks {
  /** The engine never flushes them; the host does. */
  Links links();

  /** Null if the node keeps no records from one query to the next. */
  default @Nullable KeptStore keptStore() {
    return null;
  }

  /** Sees each frame as it leaves. */
  default void sending(int node, byte[] frame) {}

  /** Whether frames have been sent that leave only once the engine has returned to its host. */
  default boolean hasUnwrittenFrames() {
    return false;
  }

  /** Sees each message from this node to itself, which is in no frame. */
  default void sendingToSelf(Message message) {}

  /** No member can predict it, since ids and the key for tags are made from it. */
  long randomLong();

  /** The share of the last moments in which the engine's thread was not free for other work. */
  default int busyPercent() {
    return 0;
  }

  /** Of a node's engines, only the one that gets the frames of query 0 learns paths. */
  default boolean learnsPaths() {
    return true;
  }

  /** For the others: has that engine {@link Engine#learn} what a query here has asked for. */
  default void passToLearner(Message.Mapping steps) {}

  /**
   * Passes each of these to {@link Engine#queriesEnded} of the engine that gets its frames, but for
   * this engine's own, which it returns.
   *
   * @param canWait whether the others may hear of it at their next turn
   */
  default long[] passOnEnded(int origin, long[] queries, boolean canWait) {
    return queries;
  }

  /** {@link Engine#hasWork} has become true without an event. Any thread may call. */
  default void wake() {}

  /** This node has dropped a query's tables, and told its origin why. */
  default void gaveUp(int originNode, Message.Fault fault) {}

  /** A query that was asked here has taken long. The text names nodes, times and counts. */
  default void wasSlow(long query, String visits) {}

  /** A bug in the engine, which ended one query. */
  void crashed(long query, RuntimeException error);
}
