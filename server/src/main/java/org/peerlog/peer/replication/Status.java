package org.peerlog.peer.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.LastWriter;
import org.peerlog.datalog.directory.Roster;

/**
 * How a copy stands at one moment.
 *
 * @param version the newest that both copies are known to be able to answer at; 0 until the copy is
 *     serving
 * @param safeVersion the newest that is known to be on both disks, and at least {@code version}
 * @param storedVersion the newest on this disk
 * @param paired whether it is in step with a partner, so that the peer takes writes
 * @param filledUnderMillis the last placement under which both copies met and matched their logs,
 *     since this one was opened; 0 if there is none
 * @param lastWriter under that placement, if this copy was its primary
 * @param stamp the last placement whose roll call this store has passed, or {@link Roster#NO_STAMP}
 * @param isSkippable whether writes may have been acknowledged without it; see {@link ReadIndex}
 * @param others the replicas for the primary, and the primary for a replica
 * @param reason for people: what keeps this copy from serving or the peer from taking writes; empty
 *     if nothing does
 * @param lostWrites for people: which writes the peer lacks, until its owner gives them up
 */
public record Status(
    CopyRole role,
    CopyState state,
    long version,
    long safeVersion,
    long storedVersion,
    boolean paired,
    long filledUnderMillis,
    LastWriter lastWriter,
    long stamp,
    boolean isSkippable,
    List<OtherCopy> others,
    String reason,
    String lostWrites) {

  /** For a copy that knows of no version beyond the one that it offers. */
  public Status(
      CopyRole role,
      CopyState state,
      long version,
      long storedVersion,
      boolean paired,
      List<OtherCopy> others,
      String reason) {
    this(
        role,
        state,
        version,
        version,
        storedVersion,
        paired,
        0,
        LastWriter.UNKNOWN,
        Roster.NO_STAMP,
        false,
        others,
        reason,
        "");
  }

  /**
   * @param contact null while it is out of reach
   * @param versionsBehind how many of this copy's versions it is not known to have
   * @param reason why it is not in step, or empty
   */
  public record OtherCopy(
      int node, @Nullable Contact contact, boolean paired, long versionsBehind, String reason) {}

  /** Another copy, as last heard of. */
  public record Contact(CopyState state, long storedVersion) {}

  /** With the first of the {@link #others}. */
  public @Nullable Contact partner() {
    return others.isEmpty() ? null : others.getFirst().contact;
  }

  public boolean serving() {
    return state == CopyState.SERVING;
  }
}
