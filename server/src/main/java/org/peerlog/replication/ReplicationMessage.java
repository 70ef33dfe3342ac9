package org.peerlog.replication;

import java.util.List;
import org.peerlog.store.Entry;

/**
 * What two copies say to each other. Each message belongs to a reconciliation, and one from any
 * reconciliation but the current one is ignored.
 *
 * <pre>
 * primary                    replica
 *           &lt;-- Knock                  a replica without a reconciliation asks for one
 *   Hello -->                          each describes its log
 *           &lt;-- Welcome
 *  (Fetch -->)                         only if the replica's log is the one to keep
 *   Entries or Pieces, Confirm         in either direction, until the logs match
 *   Open -->                           each saves the new epoch, and serves
 *           &lt;-- Opened
 *   Entries -->                        writes, for as long as the reconciliation lasts
 *           &lt;-- Confirm
 * </pre>
 */
sealed interface ReplicationMessage {
  record Knock() implements ReplicationMessage {}

  record Hello(LogSummary standing, long highestEpoch) implements ReplicationMessage {}

  /**
   * @param holdsYours whether the primary's log is a prefix of the replica's
   * @param epoch promised for this reconciliation
   */
  record Welcome(LogSummary standing, boolean holdsYours, long epoch)
      implements ReplicationMessage {}

  record Fetch(Position end) implements ReplicationMessage {}

  /** Synced at the sender. */
  record Entries(List<Entry> entries) implements ReplicationMessage {}

  /** The next bytes of a checkpoint; {@code index} counts from 0, so that a gap shows. */
  record Piece(long index, Transfer.Part part) implements ReplicationMessage {}

  /** The checkpoint is whole, after this many pieces. */
  record Install(long pieces) implements ReplicationMessage {}

  /**
   * @param taken how many entries, piece and install messages this reconciliation has brought
   * @param end synced at the sender
   */
  record Confirm(long taken, Position end) implements ReplicationMessage {}

  record Open(long epoch, Position end) implements ReplicationMessage {}

  record Opened() implements ReplicationMessage {}

  /** Ends the reconciliation. */
  record Leave(boolean stopped, String reason) implements ReplicationMessage {}
}
