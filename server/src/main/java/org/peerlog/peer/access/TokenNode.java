package org.peerlog.peer.access;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.Text;

/**
 * What the parts of one node's {@link Keyrings} share.
 *
 * @param byPeer the latest exchange of each peer that has had a copy here
 */
record TokenNode(
    int id,
    Supplier<Directory> directory,
    Signers signers,
    Links links,
    Path folder,
    Path data,
    Map<Text, TokenExchange> byPeer) {
  /** Replicas make no offers to each other. */
  List<Integer> partnersOf(Peer peer) {
    return peer.primary() == id ? peer.othersThan(id) : List.of(peer.primary());
  }

  String predecessor(Peer peer) {
    return Takeover.predecessor(
        signers.placements().apply(peer), signers.moves().apply(peer).formerPrimary());
  }
}
