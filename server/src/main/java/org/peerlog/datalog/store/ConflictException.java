package org.peerlog.datalog.store;

/** Refuses a write that was meant for another state of the peer. Nothing has changed. */
public final class ConflictException extends RuntimeException {
  private static final String WRITTEN =
      "the write is for version %d, but the peer is at version %d; read the facts again, and resend"
          + " with that version";
  private static final String GONE =
      "the write is for version %d, but the peer has been restored without that version, and is at"
          + " version %d. An earlier attempt at this write may not have been saved; read the facts"
          + " again, and send what is missing with that version";

  private final long newest;
  private final boolean isVersionGone;

  /**
   * For a write whose {@code if_version} is not the newest version.
   *
   * @param isVersionGone see {@link SkipEpochs#isCutOff}
   */
  public ConflictException(long expected, long newest, boolean isVersionGone) {
    super((isVersionGone ? GONE : WRITTEN).formatted(expected, newest), null, false, false);
    this.newest = newest;
    this.isVersionGone = isVersionGone;
  }

  /** Another write has followed the expected version. */
  public ConflictException(long expected, long newest) {
    this(expected, newest, false);
  }

  public ConflictException(String message, long newest) {
    super(message, null, false, false);
    this.newest = newest;
    this.isVersionGone = false;
  }

  public long newest() {
    return newest;
  }

  /** If so, a peer's only writer must not take this for proof that its last attempt was saved. */
  public boolean isVersionGone() {
    return isVersionGone;
  }
}
