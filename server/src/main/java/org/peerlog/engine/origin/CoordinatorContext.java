package org.peerlog.engine.origin;

import org.peerlog.directory.Directory;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.MessageSink;
import org.peerlog.memory.MemoryBudget;

/** What a {@link QueryCoordinator} needs from the engine that it runs in. */
public interface CoordinatorContext extends MessageSink {
  int node();

  Directory directory();

  NodeHealth health();

  MemoryBudget memory();

  long nowMillis();

  /**
   * Asks for {@link QueryCoordinator#wake}, which comes after any frames that are already waiting.
   */
  void wakeAt(long query, long millis);

  /** Like {@link #send}, for a message that nothing waits for. */
  int sendLater(int node, Message message);

  long freshId();

  /** See {@link Links#probe}. */
  void probe(int node);

  /** See {@link Links#isCongested}. */
  boolean isCongested(int node);

  /** Opens the origin's own site for an attempt, in place of any earlier one. */
  void openSite(Message.Work first, Question question);

  /** Gives the origin's own site a batch that came in a report. */
  void deliver(int sender, Message.Work work);
}
