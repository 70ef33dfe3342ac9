package org.peerlog.peer.replication;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Store;

/** All that a copy knows of one reconciliation. Dropping it drops whatever was under way. */
final class Reconciliation implements AutoCloseable {
  enum Phase {
    /** The primary has said hello. */
    CALLING,
    /** Both have described their logs, and one may be catching up. */
    MATCHING,
    /** The primary waits for the replica to adopt the log's last write. */
    ADOPTING,
    /** The primary has begun the epoch. */
    OPENING,
    /** This copy knows that both have begun it. */
    OPEN
  }

  final Partner partner;

  /** Random, and chosen by the primary. If it opens an epoch, that has the same name. */
  final long id;

  final CatchUpReceiver catchUpReceiver;
  final Backlog backlog = new Backlog();
  final Position ownEndAtStart;
  Phase phase;

  /** As the partner described itself at the start. */
  LogSummary partnersLog = LogSummary.UNKNOWN;

  private Position partnersEnd = Position.START;

  /** The replica's description, until the primary has chosen between the logs. */
  ReplicationMessage.@Nullable Welcome unjudged;

  /** How much of a checkpoint the partner has already; or empty. */
  byte[] partnersBookmark = {};

  /** Whether the partner may send its log. */
  boolean takesLog;

  /** As the replica gave it at the start. Only the primary keeps this. */
  Forgotten partnersOrder = Forgotten.NOTHING;

  /** Whether the partner has served with the present placement's stamp. */
  boolean isPartnerStamped;

  /** Whether the replica has a {@link RestoredStore}. */
  boolean isPartnerRestored;

  Reached partnerReached = Reached.NOTHING;

  /** Whether either node remembers a placement that the directory's history has lost. */
  boolean showsLostPlacement;

  /** Why the primary does not open the epoch, as it last told the replica; or empty. */
  String waitsFor = "";

  /** The newest version that queries see at both copies; negative until both serve. */
  long shown = -1;

  /** See {@link Replicator#soundReplicas}. */
  boolean owesSignOfLife;

  /** Set at the copy whose log is kept. */
  @Nullable CatchUpSender feed;

  Reconciliation(Partner partner, long id, Phase phase, Store store) {
    this.partner = partner;
    this.ownEndAtStart = Position.endOf(store);
    this.id = id;
    this.phase = phase;
    this.catchUpReceiver = new CatchUpReceiver(store);
  }

  void match(LogSummary theirs) {
    phase = Phase.MATCHING;
    partnersLog = theirs;
    reached(theirs.end());
  }

  Position partnersEnd() {
    return partnersEnd;
  }

  void reached(Position end) {
    partnersEnd = end;
    partner.storedVersion = end.version();
  }

  boolean isOn() {
    return partner.reconciliation == this;
  }

  long needsLogAfter() {
    return feed != null ? feed.sentVersion() : isPaired() ? shown : partnersEnd.version();
  }

  /** Whether this copy's log may still be changed to match its partner's. */
  boolean isReceiving() {
    return phase == Phase.MATCHING && feed == null && takesLog;
  }

  boolean isPaired() {
    return shown >= 0;
  }

  Status.Contact contact() {
    CopyState state =
        partnersLog.isWhole() || isPaired() ? CopyState.SERVING : CopyState.CATCHING_UP;
    return new Status.Contact(state, partnersEnd.version());
  }

  String describe() {
    return feed == null ? catchUpReceiver.describe() : feed.describe();
  }

  /** Lets go of the catch-up's files. */
  @Override
  public void close() {
    CatchUpSender closing = feed;
    feed = null;
    try (catchUpReceiver) {
      if (closing != null) {
        closing.close();
      }
    }
  }
}
