package org.peerlog.engine;

import org.peerlog.engine.wire.Message;
import org.peerlog.transport.Links;

/** The world outside an {@link Engine}: real in a node, made up in a simulation. */
public interface EngineHost {
  /** The engine never flushes them; the host does. */
  Links links();

  /** Sees each frame as it leaves. */
  default void sending(byte[] frame) {}

  /** Never goes back. Shared with no other node. */
  long nowMillis();

  /** The clock by which work is charged. It stands still while the garbage collector pauses. */
  default long workMillis() {
    return nowMillis();
  }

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
  default void passToLearner(Message.Walk walk) {}

  /** {@link Engine#hasWork} has become true without an event. Any thread may call. */
  default void wake() {}

  /** This node has dropped a query's tables, and told its origin why. */
  default void gaveUp(int originNode, Message.Fault fault) {}

  /** For how long, in all, this worker has had work while the node's other work had the cores. */
  default long displacedMillis() {
    return 0;
  }

  /** A bug in the engine, which ended one query. */
  void crashed(long query, RuntimeException error);
}
