package org.peerlog.datalog.engine.wire;

import org.peerlog.datalog.transport.Seals;

/**
 * Sends a message to a node, which may be this one. Delivery is always later, never within the
 * call.
 */
public interface MessageSink {
  /** Returns how many bytes crossed the network. */
  int send(int node, Message message);

  Seals seals();

  /** The newest version of the wire format that the node is known to read. */
  default int wireVersion(int node) {
    return 0;
  }
}
