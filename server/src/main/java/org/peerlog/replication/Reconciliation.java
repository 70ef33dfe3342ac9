package org.peerlog.replication;

import org.jspecify.annotations.Nullable;
import org.peerlog.store.Forgotten;
import org.peerlog.store.Store;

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

  /** Random, and chosen by the primary. It is also the epoch of the entries written under it. */
  final long id;

  final CatchUpReceiver catchUpReceiver;
  Phase phase;

  /** As the partner described itself at the start. */
  LogSummary partnersLog = LogSummary.UNKNOWN;

  Position partnersEnd = Position.START;

  /** As the replica gave it at the start. Only the primary keeps this. */
  Forgotten partnersOrder = Forgotten.NOTHING;

  /** Whether the partner has served with the present placement's stamp. */
  boolean isPartnerStamped;

  /** Whether either node remembers a placement that the directory's history has lost. */
  boolean showsLostPlacement;

  /** Why the primary does not open the epoch, as it last told the replica; or empty. */
  String waitsFor = "";

  /** The newest version that queries see at both copies; negative until both serve. */
  long shown = -1;

  /** Set at the copy whose log is kept. */
  @Nullable CatchUpSender feed;

  Reconciliation(long id, Phase phase, Store store) {
    this.id = id;
    this.phase = phase;
    this.catchUpReceiver = new CatchUpReceiver(store);
  }

  void match(LogSummary partner) {
    phase = Phase.MATCHING;
    partnersLog = partner;
    partnersEnd = partner.end();
  }

  /** Whether this copy's log may still be changed to match its partner's. */
  boolean isReceiving() {
    return phase == Phase.MATCHING && feed == null;
  }

  boolean isPaired() {
    return shown >= 0;
  }

  Status.Partner partner() {
    CopyState state =
        partnersLog.serving() || isPaired() ? CopyState.SERVING : CopyState.CATCHING_UP;
    return new Status.Partner(state, partnersEnd.version());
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
