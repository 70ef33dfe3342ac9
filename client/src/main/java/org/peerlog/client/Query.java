package org.peerlog.client;

import java.time.Duration;
import java.util.Map;

/**
 * A question for a peer.
 *
 * @param versions pins these peers to past versions; the others use their latest
 * @param profile asks for the work done at each peer, in the verdict
 */
public record Query(String text, Duration deadline, Map<String, Long> versions, boolean profile) {
  public static final Duration DEFAULT_DEADLINE = Duration.ofSeconds(30);

  public Query {
    versions = Map.copyOf(versions);
  }

  public static Query of(String text) {
    return new Query(text, DEFAULT_DEADLINE, Map.of(), false);
  }

  public Query within(Duration deadline) {
    return new Query(text, deadline, versions, profile);
  }

  public Query asOf(Map<String, Long> versions) {
    return new Query(text, deadline, versions, profile);
  }

  public Query profiled() {
    return new Query(text, deadline, versions, true);
  }
}
