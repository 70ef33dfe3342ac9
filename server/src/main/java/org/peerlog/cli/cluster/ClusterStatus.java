package org.peerlog.cli.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import org.peerlog.client.Cluster;
import org.peerlog.client.RefusedException;

/** What each copy in a cluster says of itself. */
final class ClusterStatus {
  /** One peer's copy on one node, with no version if it did not answer. */
  record Copy(Cluster.Peer peer, Cluster.Node node, String state, long version, boolean isPaired) {
    Copy(Cluster.Peer peer, Cluster.Node node, String state, long version) {
      this(peer, node, state, version, false);
    }

    /** Two copies that serve but have lost each other take no writes. */
    String describe() {
      return isServing() && !isPaired ? "serving, not paired" : state;
    }

    boolean isServing() {
      return state.equals("serving");
    }

    @Override
    public String toString() {
      return "%s on %s: %s".formatted(peer.name(), node.name(), state);
    }
  }

  static final long NO_VERSION = -1;
  private static final String DOWN = "down";

  private ClusterStatus() {}

  /** Asks all nodes at once. The copies come in no particular order. */
  static List<Copy> take(Cluster cluster) {
    List<Copy> copies = Collections.synchronizedList(new ArrayList<>());
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.nodes().forEach(node -> threads.execute(() -> copies.addAll(at(cluster, node))));
    }
    return copies;
  }

  static Optional<Copy> firstNotServing(Cluster cluster, Cluster.Peer peer) {
    return peer.copies().stream()
        .map(node -> ask(cluster, peer, node))
        .filter(copy -> !copy.isServing())
        .findFirst();
  }

  private static List<Copy> at(Cluster cluster, Cluster.Node node) {
    var copies = new ArrayList<Copy>();
    for (Cluster.Peer peer : cluster.peers()) {
      if (peer.copies().contains(node)) {
        // A paused node costs one timeout, not one for each of its peers.
        boolean isDown = !copies.isEmpty() && copies.getLast().state.equals(DOWN);
        copies.add(isDown ? new Copy(peer, node, DOWN, NO_VERSION) : ask(cluster, peer, node));
      }
    }
    return copies;
  }

  private static Copy ask(Cluster cluster, Cluster.Peer peer, Cluster.Node node) {
    try {
      var status = cluster.client(peer.name(), peer.ownerToken(), List.of(node)).status();
      return new Copy(peer, node, status.state(), status.version(), status.paired());
    } catch (RefusedException | IllegalArgumentException _) {
      return new Copy(peer, node, "refuses the token, or has no such peer", NO_VERSION);
    } catch (IOException _) {
      return new Copy(peer, node, DOWN, NO_VERSION);
    }
  }
}
