package org.peerlog.replication;

import org.jspecify.annotations.Nullable;

/**
 * How a copy stands at one moment.
 *
 * @param version the newest that is known to be on both disks; 0 until the copy is serving
 * @param storedVersion the newest on this disk
 * @param paired whether both copies are in step, so that the primary takes writes
 * @param partner null while it is out of reach
 * @param reason for people: what keeps this copy from serving or the peer from taking writes; empty
 *     if nothing does
 */
public record Status(
    CopyRole role,
    CopyState state,
    long version,
    long storedVersion,
    boolean paired,
    @Nullable Partner partner,
    String reason) {

  /** The other copy, as last heard of. */
  public record Partner(CopyState state, long storedVersion) {}

  public boolean serving() {
    return state == CopyState.SERVING;
  }
}
