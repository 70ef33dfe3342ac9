package org.peerlog.peer.replication;

/** A secret that makes the {@link EntryCodes} of one primary. */
public interface CodeKey {
  /** A message authentication code for a place in the peer's log. */
  long mac(long version, long epoch);
}
