package org.peerlog.engine.wire;

import org.peerlog.transport.Seals;

/**
 * Sends a message to a node, which may be this one. Delivery is always later, never within the
 * call.
 */
public interface MessageSink {
  /** Returns how many bytes crossed the network. */
  int send(int node, Message message);

  Seals seals();
}
