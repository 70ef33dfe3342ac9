package org.peerlog.peer.access;

/** What came of an owner's request to revoke a token. */
public enum Revocation {
  AT_BOTH_COPIES,
  /** The other copy has not confirmed it, or this is the replica. */
  ONLY_HERE,
  /** It is the last owner's token, and nothing has changed. */
  REFUSED
}
