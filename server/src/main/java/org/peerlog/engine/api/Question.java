package org.peerlog.engine.api;

import java.time.Duration;
import java.util.Map;
import org.peerlog.directory.Peer;
import org.peerlog.language.Query;

/**
 * A query as a client asked it.
 *
 * @param origin the peer where it was asked
 * @param query checked against that peer's rules, at its version in {@code asOf} if it has one
 * @param asOf versions by peer name
 * @param timeLeft until the deadline
 */
public record Question(
    Peer origin, Asker asker, Query query, Map<String, Long> asOf, Duration timeLeft) {
  /**
   * @param isOwner whether the query's own text may read the origin's private relations
   */
  public record Asker(String name, boolean isOwner) {}
}
