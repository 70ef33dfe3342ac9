package org.peerlog.copy;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.peerlog.replication.Reached;
import org.peerlog.value.Text;

/** What {@link Witnesses} have handed back, until the copies have seen it. Any thread may call. */
final class ReturnedNotes {
  /** See {@link org.peerlog.replication.ReplicatorHost#awaitsWitnesses}. */
  volatile boolean areAwaited;

  private final Map<Text, Map<Integer, Reached>> byPeer = new ConcurrentHashMap<>();

  /** By witness. */
  Map<Integer, Reached> of(Text peer) {
    return byPeer.computeIfAbsent(peer, _ -> new ConcurrentHashMap<>());
  }
}
