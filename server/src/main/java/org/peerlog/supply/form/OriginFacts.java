package org.peerlog.supply.form;

import java.util.function.LongFunction;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.UnreadableException;

/**
 * One answer's way to the asked peer's own facts, for what only its few findings need. They are
 * read from the asked copy, at the verdict's version.
 */
public final class OriginFacts {
  private final Peer peer;
  private final Snapshot asked;
  private final LongFunction<Reading> copy;
  private volatile long version;
  private volatile Snapshot opened;

  /**
   * @param copy opens a version of the peer
   */
  public OriginFacts(Peer peer, Snapshot asked, LongFunction<Reading> copy) {
    this.peer = peer;
    this.asked = asked;
    this.copy = copy;
    version = asked.version();
    opened = asked;
  }

  Peer peer() {
    return peer;
  }

  /** At the version by whose rules the query was read. */
  Snapshot asked() {
    return asked;
  }

  /** Call it before any part is judged. It reads nothing. */
  void follow(Verdict verdict) {
    version = verdict.versions().getOrDefault(peer.name().toString(), asked.version());
  }

  /**
   * @throws UnreadableException if this copy can't read the verdict's version
   */
  Snapshot open() {
    if (opened.version() != version) {
      if (!(copy.apply(version) instanceof Reading.Ready(Snapshot later))) {
        throw unreadable("facts");
      }
      opened = later;
    }
    return opened;
  }

  UnreadableException unreadable(String what) {
    return new UnreadableException(
        "its %s can't be read here at version %d".formatted(what, version), null);
  }
}
