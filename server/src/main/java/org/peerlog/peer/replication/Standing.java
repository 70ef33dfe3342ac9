package org.peerlog.peer.replication;

/** What a node knows of a peer's past, even if its data folder has been emptied. */
public enum Standing {
  /** It has never served this peer, which has never been anywhere else. */
  FOUNDING,
  /** It has never served this peer, which has been on other nodes. */
  JOINING,
  /** It has served the peer, which has had no write. */
  UNWRITTEN,
  /** It has served the peer, which has had writes. */
  WRITTEN
}
