package org.peerlog.store;

/** Refuses a write whose {@code if_version} is not the newest version. Nothing has changed. */
public final class ConflictException extends RuntimeException {
  private final long newest;

  public ConflictException(long expected, long newest) {
    super(
        "the write is for version %d, but the peer is at version %d; read the facts again, and resend with that version"
            .formatted(expected, newest),
        null,
        false,
        false);
    this.newest = newest;
  }

  public long newest() {
    return newest;
  }
}
