package org.peerlog.replication;

import java.util.List;
import org.peerlog.store.Entry;

/**
 * What two copies say to each other. Each message belongs to a meeting, and one from any meeting
 * but the current one is ignored.
 *
 * <pre>
 * primary                    replica
 *           &lt;-- Knock                  a replica without a meeting asks for one
 *   Hello -->                          each describes its log
 *           &lt;-- Welcome
 *  (Fetch -->)                         only if the replica's log is the one to keep
 *   Entries or Pieces, Confirm         in either direction, until the logs match
 *   Open -->                           each saves the new epoch, and serves
 *           &lt;-- Opened
 *   Entries -->                        writes, for as long as the meeting lasts
 *           &lt;-- Confirm
 * </pre>
 */
sealed interface Message {
  record Knock() implements Message {}

  record Hello(Standing standing, long highestEpoch) implements Message {}

  /**
   * @param holdsYours whether the primary's log is a prefix of the replica's
   * @param epoch promised for this meeting
   */
  record Welcome(Standing standing, boolean holdsYours, long epoch) implements Message {}

  record Fetch(Position end) implements Message {}

  /** Synced at the sender. */
  record Entries(List<Entry> entries) implements Message {}

  /** The next bytes of a checkpoint; {@code index} counts from 0, so that a gap shows. */
  record Piece(long index, Transfer.Part part) implements Message {}

  /** The checkpoint is whole, after this many pieces. */
  record Install(long pieces) implements Message {}

  /**
   * @param taken how many entries, piece and install messages this meeting has brought
   * @param end synced at the sender
   */
  record Confirm(long taken, Position end) implements Message {}

  record Open(long epoch, Position end) implements Message {}

  record Opened() implements Message {}

  /** Ends the meeting. */
  record Leave(boolean stopped, String reason) implements Message {}
}
