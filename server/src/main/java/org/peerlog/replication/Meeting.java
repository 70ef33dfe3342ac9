package org.peerlog.replication;

import org.jspecify.annotations.Nullable;
import org.peerlog.store.Store;

/** All that a copy knows of one meeting. Dropping it drops whatever was under way. */
final class Meeting implements AutoCloseable {
  enum Phase {
    /** The primary has said hello. */
    CALLING,
    /** Both have described their logs, and one may be catching up. */
    MATCHING,
    /** The primary has saved the epoch. */
    OPENING,
    /** This copy knows that both have saved it. */
    OPEN
  }

  final long id;
  final Intake intake;
  Phase phase;
  long epoch;
  boolean partnerServing;
  Position partnersEnd = new Position(0, 0);

  /** Set at the copy whose log is kept. */
  @Nullable Feed feed;

  Meeting(long id, Phase phase, Store store) {
    this.id = id;
    this.phase = phase;
    this.intake = new Intake(store);
  }

  void match(Standing partner, long promisedEpoch) {
    phase = Phase.MATCHING;
    epoch = promisedEpoch;
    partnerServing = partner.serving();
    partnersEnd = partner.end();
  }

  /** Whether this copy's log may still be changed to match its partner's. */
  boolean isReceiving() {
    return phase == Phase.MATCHING && feed == null;
  }

  Status.@Nullable Partner partner() {
    State state = partnerServing || phase == Phase.OPEN ? State.SERVING : State.CATCHING_UP;
    return phase == Phase.CALLING ? null : new Status.Partner(state, partnersEnd.version());
  }

  String describe() {
    return feed == null ? intake.describe() : feed.describe();
  }

  /** Lets go of the catch-up's files. */
  @Override
  public void close() {
    Feed closing = feed;
    feed = null;
    try (intake) {
      if (closing != null) {
        closing.close();
      }
    }
  }
}
