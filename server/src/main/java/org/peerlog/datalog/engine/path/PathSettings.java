package org.peerlog.datalog.engine.path;

import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.ProbeStarts;

/**
 * @param memoryBytes for a node's links
 * @param deep a chain of so many calls between peers is worth a path
 * @param lifetime of a path that is not mapped again, since it shows who was on the chain
 * @param optedOut the names of this node's peers that take no part
 * @param probes null if the node knows of no goal to probe
 * @param startsProbes whether its peers probe their own keys. They pass on others' probes anyway.
 */
public record PathSettings(
    long memoryBytes,
    int deep,
    Duration lifetime,
    Set<String> optedOut,
    @Nullable ProbeStarts probes,
    boolean startsProbes) {
  public static final int USUAL_DEEP = 12;
  public static final Duration LEAST_LIFETIME = Duration.ofDays(1);

  /** Nothing is ever deep enough. */
  public static final PathSettings OFF = of(0, Integer.MAX_VALUE);

  public static PathSettings of(long memoryBytes, int deep) {
    return new PathSettings(memoryBytes, deep, LEAST_LIFETIME, Set.of(), null, false);
  }

  public PathSettings withProbes(ProbeStarts starts, boolean startsOwn) {
    return new PathSettings(memoryBytes, deep, lifetime, optedOut, starts, startsOwn);
  }

  boolean includes(Peer peer) {
    return memoryBytes > 0 && !optedOut.contains(peer.name().toString());
  }
}
