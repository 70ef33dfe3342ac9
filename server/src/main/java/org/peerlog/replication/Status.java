package org.peerlog.replication;

import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Roster;

/**
 * How a copy stands at one moment.
 *
 * @param version the newest that both copies are known to be able to answer at; 0 until the copy is
 *     serving
 * @param safeVersion the newest that is known to be on both disks, and at least {@code version}
 * @param storedVersion the newest on this disk
 * @param paired whether both copies are in step, and so take writes
 * @param filledUnderMillis the last placement under which both copies met and matched their logs,
 *     since this one was opened; 0 if there is none
 * @param stamp the last placement whose roll call this store has passed, or {@link Roster#NO_STAMP}
 * @param partner null while it is out of reach
 * @param reason for people: what keeps this copy from serving or the peer from taking writes; empty
 *     if nothing does
 */
public record Status(
    CopyRole role,
    CopyState state,
    long version,
    long safeVersion,
    long storedVersion,
    boolean paired,
    long filledUnderMillis,
    long stamp,
    @Nullable Partner partner,
    String reason) {

  /** For a copy that knows of no version beyond the one that it offers. */
  public Status(
      CopyRole role,
      CopyState state,
      long version,
      long storedVersion,
      boolean paired,
      @Nullable Partner partner,
      String reason) {
    this(role, state, version, version, storedVersion, paired, 0, Roster.NO_STAMP, partner, reason);
  }

  /** The other copy, as last heard of. */
  public record Partner(CopyState state, long storedVersion) {}

  public boolean serving() {
    return state == CopyState.SERVING;
  }
}
