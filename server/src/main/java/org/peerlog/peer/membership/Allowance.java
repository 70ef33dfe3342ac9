package org.peerlog.peer.membership;

/** What the authority refuses in a node's request, unless the administrator says otherwise. */
public enum Allowance {
  /** A listed node gets another key. */
  NEW_KEY,
  /** A node gets a certificate for the host of another. */
  SHARED_HOST
}
