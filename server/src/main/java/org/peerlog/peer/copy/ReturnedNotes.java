package org.peerlog.peer.copy;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.replication.Reached;

/** What {@link Witnesses} have handed back, until the copies have seen it. Any thread may call. */
final class ReturnedNotes {
  /** A witness may have several notes of one copy: its own, and those that partners carried. */
  record Source(int witness, int place) {
    /** The place of an order to forget. Those of notes begin at 1. */
    static final int ORDER = 0;
  }

  /** See {@link org.peerlog.peer.replication.ReplicatorHost#awaitsWitnesses}. */
  volatile boolean areAwaited;

  private final Map<Text, Map<Source, Reached>> byPeer = new ConcurrentHashMap<>();

  Map<Source, Reached> of(Text peer) {
    return byPeer.computeIfAbsent(peer, _ -> new ConcurrentHashMap<>());
  }
}
