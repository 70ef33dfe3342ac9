package org.peerlog.peer.mesh.handshake;

import org.peerlog.datalog.transport.Lane;

/** Who asked for a connection. Any thread may call. */
public interface Dialler {
  /** The node that is wanted. */
  int node();

  Lane lane();

  /**
   * @param refused whether by a decision, which dialling again at once would not change
   */
  void dialFailed(String why, boolean refused);
}
