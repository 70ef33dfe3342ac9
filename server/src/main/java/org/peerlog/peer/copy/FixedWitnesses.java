package org.peerlog.peer.copy;

import static java.util.Comparator.comparing;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;

/**
 * Chooses the nodes that hear of a copy's every write, whether or not they read it. A node ranks
 * all others once, so its peers share their witnesses, and it takes the first that are in reach.
 *
 * <p>Nothing rests on the choice staying the same, since a node that starts asks every other.
 */
final class FixedWitnesses {
  static final int FOR_EACH_COPY = 2;

  private final int self;
  private final Set<Integer> away = ConcurrentHashMap.newKeySet();
  private @Nullable Directory rankedIn;
  private List<Integer> ranking = List.of();

  FixedWitnesses(int self) {
    this.self = self;
  }

  /** From any thread. */
  void setAway(int node, boolean isAway) {
    if (isAway) {
      away.add(node);
    } else {
      away.remove(node);
    }
  }

  /** One thread at a time. */
  List<Integer> of(Peer peer, Directory directory) {
    if (rankedIn == null || rankedIn.serial() != directory.serial()) {
      rankedIn = directory;
      ranking = rank(directory);
    }
    return ranking.stream()
        .filter(node -> !peer.livesOn(node) && !away.contains(node))
        .limit(FOR_EACH_COPY)
        .toList();
  }

  /** A node that shares a peer with this one may share its operator and its snapshots too. */
  private List<Integer> rank(Directory directory) {
    Set<Integer> partners = new HashSet<>();
    directory.peers().stream()
        .filter(peer -> peer.livesOn(self))
        .forEach(peer -> partners.addAll(peer.nodes()));
    return directory.nodes().stream()
        .map(NodeAddress::id)
        .filter(node -> node != self)
        .sorted(
            comparing((Integer node) -> partners.contains(node))
                .thenComparingLong(node -> HashCommon.murmurHash3((long) self << 32 | node)))
        .toList();
  }
}
