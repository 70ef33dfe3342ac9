package org.peerlog.engine.wire;

/**
 * Sends a message to a node, which may be this one. Delivery is always later, never within the
 * call.
 */
public interface Post {
  /** Returns how many bytes crossed the network. */
  int send(int node, Message message);

  /** Like {@link #send}, for a message that may wait a moment for company. */
  int sendSoon(int node, Message message);
}
