package org.peerlog.engine.path;

import java.util.Set;
import org.peerlog.directory.Peer;
import org.peerlog.engine.evaluation.Exports;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.engine.evaluation.WholeCalls;
import org.peerlog.plan.Goal;

/**
 * @param memoryBytes for a node's links
 * @param walksPerSecond how many a node begins while it has keys left to sweep
 * @param deep a chain of so many calls between peers is worth mapping
 * @param optedOut the names of this node's peers that take no part
 * @param optedIn the names of those whose relations take part even if they have a mode
 */
public record PathSettings(
    long memoryBytes, int walksPerSecond, int deep, Set<String> optedOut, Set<String> optedIn) {
  public static final int USUAL_DEEP = 12;
  public static final int USUAL_WALKS_PER_SECOND = 200;

  /** Nothing is ever deep enough. */
  public static final PathSettings OFF =
      new PathSettings(0, 0, Integer.MAX_VALUE, Set.of(), Set.of());

  public static PathSettings usual() {
    return new PathSettings(128 << 20, USUAL_WALKS_PER_SECOND, USUAL_DEEP, Set.of(), Set.of());
  }

  boolean includes(Peer peer) {
    return memoryBytes > 0 && !optedOut.contains(peer.name().toString());
  }

  /**
   * Whether that relation may be walked, or be on a path. A walk sends out keys that nobody named,
   * and a link answers for a binding that its caller need not know. That is harmless only where
   * anybody may ask for all of the relation.
   */
  boolean includes(PeerContext peer, Goal goal) {
    return includes(peer.peer())
        && Exports.isPublic(peer, goal.relation())
        && (Exports.hasNoMode(peer, goal) || hasOptedIn(peer));
  }

  /**
   * Whether that goal may be a link. It must also pass on no key that only its caller knew, or its
   * id would get round the mode of the relation that it calls. This is too slow to ask of each
   * call.
   */
  boolean mayLink(PeerContext peer, Goal goal) {
    return includes(peer, goal) && (hasOptedIn(peer) || WholeCalls.cover(peer, goal));
  }

  private boolean hasOptedIn(PeerContext peer) {
    return optedIn.contains(peer.name().toString());
  }
}
