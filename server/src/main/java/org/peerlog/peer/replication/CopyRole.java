package org.peerlog.peer.replication;

/** Which of a peer's two copies this is. The directory decides; there is no election. */
public enum CopyRole {
  /** Takes writes, and calls reconciliations. */
  PRIMARY,
  REPLICA
}
