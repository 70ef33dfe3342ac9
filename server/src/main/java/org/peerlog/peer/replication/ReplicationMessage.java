package org.peerlog.peer.replication;

import java.util.List;
import java.util.Map;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.ReaderLoss;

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
 *  (Conflict -->)                      if neither log may be given up; this ends it
 *   Entries or Pieces, Confirm         in either direction, until the logs match
 *  (Adopt -->)                         only if the logs end in a write that was never confirmed
 *          (&lt;-- Adopted)
 *   Open -->                           each begins the new epoch
 *           &lt;-- Opened                 the primary serves
 *   Show -->                           the replica serves
 *           &lt;-- Shown
 *  (NextPart -->)                      only for a large write, a few at a time
 *          (&lt;-- PartTaken)
 *   Entries -->                        writes, for as long as the reconciliation lasts
 *           &lt;-- Confirm                the primary shows them to queries
 *   Show -->                           the replica does too
 *           &lt;-- Shown                  they are acknowledged
 * </pre>
 *
 * <p>{@link Readers} goes before each message on which the partner shows a new version, and {@link
 * KeptVersions} before it opens an epoch. {@link ReaderLosses} goes with either.
 *
 * <p>{@link Call} and {@link Present} make up a {@link RollCall}, which must end before {@link
 * Open}. They carry a random number in a reconciliation's place, and also pass between a copy and a
 * node that once held the peer.
 */
sealed interface ReplicationMessage {
  // Wire versions.
  int FIRST_WITH_RETIRED = 18;
  int FIRST_WITH_RESTORED = 18;
  int FIRST_WITH_AGES = 18;
  int FIRST_WITH_TRIALS = 18;
  int FIRST_WITH_PARTS_IN_CATCH_UP = 18;

  record Knock() implements ReplicationMessage {}

  /**
   * Who is speaking, and under which placement.
   *
   * @param lastSeenAtMillis see {@link CopyRecord}
   * @param reached what its node remembers apart from its store. Only its places and time are sent.
   */
  record Introduction(long placedAtMillis, String key, long lastSeenAtMillis, Reached reached) {}

  record Hello(LogSummary summary, Introduction introduction) implements ReplicationMessage {}

  /**
   * @param holdsYours whether the replica {@link Epochs#covers} the primary's log
   * @param holdsSettled with three copies, whether that log {@link LogSummary#isSettledIn} its own
   * @param forgotten the last order to forget that the replica has
   */
  record Welcome(
      LogSummary summary,
      boolean holdsYours,
      boolean holdsSettled,
      Introduction introduction,
      Forgotten forgotten)
      implements ReplicationMessage {}

  /** Goes before the welcome of a {@link RestoredStore}. */
  record Restored() implements ReplicationMessage {}

  record Fetch(Position end) implements ReplicationMessage {}

  record Conflict() implements ReplicationMessage {}

  /**
   * Synced at the sender.
   *
   * @param servedTimes in a catch-up, the {@link org.peerlog.datalog.store.Store#servedTimes} of
   *     these
   */
  record Entries(List<Entry> entries, Map<Long, Long> servedTimes) implements ReplicationMessage {
    Entries(List<Entry> entries) {
      this(entries, Map.of());
    }
  }

  /** It is not synced at the sender, and counts only if its entry follows in this epoch. */
  record NextPart(Part part) implements ReplicationMessage {}

  /** The part with this index has been applied, though not synced. */
  record PartTaken(long index) implements ReplicationMessage {}

  /** The next bytes of a checkpoint; {@code index} counts from 0, so that a gap shows. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
  record Piece(long index, byte[] bytes) implements ReplicationMessage {}

  /** The sender's {@link org.peerlog.datalog.store.Store#bookmark}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
  record Resume(byte[] bookmark) implements ReplicationMessage {}

  /** The checkpoint is whole, after this many pieces. */
  record Install(long pieces) implements ReplicationMessage {}

  /**
   * @param taken how many entries, part, piece and install messages this reconciliation has brought
   * @param end synced at the sender
   */
  record Confirm(long taken, Position end) implements ReplicationMessage {}

  /**
   * The replica commits itself to an unconfirmed write before the primary does. Otherwise it could
   * give up a write that the primary's disk no longer can.
   */
  record Adopt(Position end) implements ReplicationMessage {}

  record Adopted() implements ReplicationMessage {}

  record Open(Position end) implements ReplicationMessage {}

  record Opened() implements ReplicationMessage {}

  /** The primary knows that this version is on both disks, so the replica may offer it. */
  record Show(long version) implements ReplicationMessage {}

  record Shown(long version) implements ReplicationMessage {}

  /** The sender has this order on its disk. The replica answers the primary's with its own. */
  record Forget(Forgotten order) implements ReplicationMessage {}

  /**
   * The queries that have read the sender's copy, whose latest version is this, and are not over.
   */
  record Readers(long version, List<OpenQuery> queries) implements ReplicationMessage {}

  /** By query. They are for a copy that has not been serving, and so may lack some. */
  record KeptVersions(Map<OpenQuery, Long> versions) implements ReplicationMessage {}

  /**
   * The readers that either copy has forgotten, as the receiver sees them.
   *
   * @param version the one that the sender serves, or else where its log ended when it started
   */
  record ReaderLosses(long version, List<ReaderLoss> losses) implements ReplicationMessage {}

  /** By version, for how many milliseconds a peer with three copies has served it. */
  record Ages(Map<Long, Long> millis) implements ReplicationMessage {}

  /** Asks a machine to answer the roll call, if the placement with this stamp is its latest. */
  record Call(long placement) implements ReplicationMessage {}

  record Present(String key, RollAnswer answer) implements ReplicationMessage {}

  /** The sender is serving, and has just given its store the present stamp. */
  record Stamped() implements ReplicationMessage {}

  /**
   * The logs match, but the primary's roll call has not ended. This is for the replica's status.
   */
  record Waiting(String reason) implements ReplicationMessage {}

  /**
   * For a {@link ReadIndex}. It and its answer have a random number in a reconciliation's place.
   */
  record AskLatest(long placement) implements ReplicationMessage {}

  /**
   * From a copy that serves under that placement.
   *
   * @param skippableUnder see {@link LogSummary#skippableUnder}
   */
  record Latest(long skippableUnder, Position shown, long safeVersion, long forgottenBefore)
      implements ReplicationMessage {}

  /** From any other. */
  record NotServing() implements ReplicationMessage {}

  /**
   * The last word of a primary's process, to just one of its two replicas. If that has all this, it
   * is whole: no primary can open an epoch without it.
   */
  record Retired(Position end, long shownVersion, long forgottenBefore)
      implements ReplicationMessage {}

  /** Ends the reconciliation. */
  record Leave(boolean stopped, String reason) implements ReplicationMessage {}
}
