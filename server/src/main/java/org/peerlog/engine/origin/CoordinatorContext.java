package org.peerlog.engine.origin;

import org.peerlog.directory.Directory;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.MessageSink;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.transport.Links;

/** What a {@link QueryCoordinator} needs from the engine that it runs in. */
public interface CoordinatorContext extends MessageSink {
  int node();

  Directory directory();

  NodeHealth health();

  SharedRounds rounds();

  /** Should the account be revoked, {@link QueryCoordinator#shed} is called. */
  MemoryAccount openAccount(long query, Question question);

  long nowMillis();

  /** Like {@link #send}, for a message that nothing waits for. */
  int sendLater(int node, Message message);

  long freshId();

  /** For probes and congestion only. Messages leave by {@link #send}. */
  Links links();

  /** Opens the origin's own site for an attempt. */
  void openSite(Message.Work first, Question question);

  /** Gives the origin's own site a batch that came in a report. */
  void deliver(int sender, Message.Work work);
}
