package org.peerlog.peer.mesh;

import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.FormerCopy;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.mesh.handshake.Dialler;
import org.peerlog.peer.mesh.handshake.Handshaker;

/**
 * Dials the nodes that were removed with a peer that has come back to this node, while a copy waits
 * for them. They get no new directory, so they can't know whom to tell that they have stopped.
 *
 * <p>Invariant: no such dial becomes a link. The handshake shows the node its dismissal, or takes
 * its farewell, and then refuses it.
 */
final class RemovedNodes {
  private static final int NO_NODE = -1;

  private final NodeFolder folder;
  private final Handshaker handshaker;
  private final Set<String> underWay = ConcurrentHashMap.newKeySet();

  RemovedNodes(NodeFolder folder, Handshaker handshaker) {
    this.folder = folder;
    this.handshaker = handshaker;
  }

  void dial() {
    Directory now = folder.get();
    for (Peer peer : now.peers()) {
      if (peer.livesOn(folder.id())) {
        for (FormerCopy copy : now.formerCopies(peer)) {
          if (now.moves(peer).removedKeys().contains(copy.key())
              && folder.awaitsWordOf(copy.key())
              && underWay.add(copy.url())) {
            dial(copy.url());
          }
        }
      }
    }
  }

  /**
   * A placement has only the port for clients. A request always asks for the next one for links.
   */
  private void dial(String url) {
    URI at;
    try {
      at = URI.create(url);
    } catch (IllegalArgumentException _) {
      return; // It stays in the set, and is not tried again.
    }
    handshaker.dial(
        new Call(url), new NodeAddress(NO_NODE, "", at.getHost(), at.getPort() + 1, url));
  }

  private final class Call implements Dialler {
    private final String url;

    Call(String url) {
      this.url = url;
    }

    @Override
    public int node() {
      return NO_NODE;
    }

    @Override
    public Lane lane() {
      return Lane.QUERY;
    }

    @Override
    public void dialFailed(String why, boolean refused) {
      underWay.remove(url);
    }
  }
}
