package org.peerlog.peer.replication;

/** A write was not acknowledged. It may or may not take effect, perhaps later. */
public final class UnavailableException extends RuntimeException {
  public UnavailableException(String reason) {
    super(reason, null, false, false);
  }
}
