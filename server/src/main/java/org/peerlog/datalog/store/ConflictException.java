package org.peerlog.datalog.store;

/** Refuses a write that was meant for another state of the peer. Nothing has changed. */
public final class ConflictException extends RuntimeException {
  private final long newest;

  /** For a write whose {@code if_version} is not the newest version. */
  public ConflictException(long expected, long newest) {
    this(
        "the write is for version %d, but the peer is at version %d; read the facts again, and resend with that version"
            .formatted(expected, newest),
        newest);
  }

  public ConflictException(String message, long newest) {
    super(message, null, false, false);
    this.newest = newest;
  }

  public long newest() {
    return newest;
  }
}
