package org.peerlog.peer.mesh;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.mesh.handshake.Candidate;
import org.peerlog.peer.mesh.socket.Connection;

/** One link's proven connections, until the two ends agree on one of them. On the link's thread. */
final class Candidates {
  private static final int MOST = 4;

  private record Waiting(Candidate candidate, long since) {}

  private final SequencedMap<Connection, Waiting> waiting = new LinkedHashMap<>();

  /** The oldest makes way if there are too many. */
  void add(Candidate candidate, long now) {
    if (waiting.size() == MOST) {
      waiting.pollFirstEntry().getKey().abort("too many connections at once");
    }
    waiting.put(candidate.connection(), new Waiting(candidate, now));
  }

  @Nullable Candidate get(Connection connection) {
    return waiting.get(connection) instanceof Waiting known ? known.candidate : null;
  }

  /** Returns whether it was one of them. */
  boolean remove(Connection connection) {
    return waiting.remove(connection) != null;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  boolean anyDialled() {
    return waiting.values().stream().anyMatch(each -> each.candidate.dialled());
  }

  /** They are removed when they have closed. */
  void abortOverdue(long now, long patienceNanos) {
    for (Waiting each : List.copyOf(waiting.values())) {
      if (now - each.since >= patienceNanos) {
        each.candidate.connection().abort("the handshake took too long");
      }
    }
  }

  void dropAll(String why) {
    waiting.keySet().forEach(connection -> connection.abort(why));
    waiting.clear();
  }
}
