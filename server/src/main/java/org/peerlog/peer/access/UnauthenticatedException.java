package org.peerlog.peer.access;

/** A token is not good at this peer. The message never holds any part of the token. */
public final class UnauthenticatedException extends RuntimeException {
  public UnauthenticatedException(String problem) {
    super(problem, null, false, false);
  }
}
