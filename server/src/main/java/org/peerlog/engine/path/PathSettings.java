package org.peerlog.engine.path;

import java.util.Set;
import org.peerlog.directory.Peer;

/**
 * @param memoryBytes for a node's links
 * @param walksPerSecond how many a node begins while it has keys left to sweep
 * @param deep a chain of so many calls between peers is worth mapping
 * @param optedOut the names of this node's peers that take no part
 */
public record PathSettings(long memoryBytes, int walksPerSecond, int deep, Set<String> optedOut) {
  public static final int USUAL_DEEP = 12;
  public static final int USUAL_WALKS_PER_SECOND = 200;

  /** Nothing is ever deep enough. */
  public static final PathSettings OFF = new PathSettings(0, 0, Integer.MAX_VALUE, Set.of());

  public static PathSettings usual() {
    return new PathSettings(128 << 20, USUAL_WALKS_PER_SECOND, USUAL_DEEP, Set.of());
  }

  boolean includes(Peer peer) {
    return memoryBytes > 0 && !optedOut.contains(peer.name().toString());
  }
}
