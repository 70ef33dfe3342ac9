package org.peerlog.peer.trust;

/** A key, certificate, request or directory that cannot be believed. The message is for people. */
public final class TrustException extends RuntimeException {
  public TrustException(String problem) {
    super(problem);
  }

  public TrustException(String problem, Throwable cause) {
    super(problem, cause);
  }
}
