package org.peerlog.datalog.transport;

/** How the last try to link to a node has ended. */
public enum LinkState {
  UNTRIED,
  UP,
  OUT_OF_REACH,
  /** Its machine answers, but one end does not accept the other. */
  REFUSED
}
