package org.peerlog.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.peerlog.directory.Directory;
import org.peerlog.directory.NodeAddress;
import org.peerlog.directory.Peer;
import org.peerlog.value.Text;

/**
 * What the authority signs: the directory, each node's key, and the next unused numbers. Immutable.
 *
 * <p>Invariant: a number is never given out twice, so a late frame from a removed node or peer
 * cannot be taken for a newcomer's.
 */
public record Register(
    long serial, int nextNode, int nextPeer, List<Node> nodes, List<Peer> peers) {
  public static final Register EMPTY = new Register(0, 0, 0, List.of(), List.of());

  private static final String HEADING = "peerlog-directory 1";

  /**
   * @param key the fingerprint of the one key that may speak as this node
   */
  public record Node(NodeAddress address, String key) {}

  public Register {
    nodes = List.copyOf(nodes);
    peers = List.copyOf(peers);
  }

  public Optional<Node> node(String name) {
    return nodes.stream().filter(node -> node.address().name().equals(name)).findAny();
  }

  public Optional<Peer> peer(String name) {
    var text = new Text(name.getBytes(UTF_8));
    return peers.stream().filter(peer -> peer.name().equals(text)).findAny();
  }

  public List<String> peersOn(int node) {
    return peers.stream().filter(p -> p.livesOn(node)).map(p -> p.name().toString()).toList();
  }

  /** Adds the node, or changes the address and key of the one with that name. */
  public Register withNode(String name, Endpoint at, String key) {
    int id = node(name).map(known -> known.address().id()).orElse(nextNode);
    var node = new Node(new NodeAddress(id, name, at.host(), at.linkPort(), at.url()), key);
    List<Node> changed =
        id == nextNode
            ? Stream.concat(nodes.stream(), Stream.of(node)).toList()
            : nodes.stream().map(old -> old.address().id() == id ? node : old).toList();
    return new Register(serial, Math.max(nextNode, id + 1), nextPeer, changed, peers);
  }

  /** Adds the peer, or changes the nodes of the one with that name. */
  public Register withPeer(String name, int primary, int replica) {
    int id = peer(name).map(Peer::id).orElse(nextPeer);
    var peer = new Peer(id, new Text(name.getBytes(UTF_8)), primary, replica);
    List<Peer> changed =
        id == nextPeer
            ? Stream.concat(peers.stream(), Stream.of(peer)).toList()
            : peers.stream().map(old -> old.id() == id ? peer : old).toList();
    return new Register(serial, nextNode, Math.max(nextPeer, id + 1), nodes, changed);
  }

  public Register without(Node node) {
    List<Node> rest = nodes.stream().filter(other -> !other.equals(node)).toList();
    return new Register(serial, nextNode, nextPeer, rest, peers);
  }

  public Register without(Peer peer) {
    List<Peer> rest = peers.stream().filter(other -> !other.equals(peer)).toList();
    return new Register(serial, nextNode, nextPeer, nodes, rest);
  }

  Register withNextSerial() {
    return new Register(serial + 1, nextNode, nextPeer, nodes, peers);
  }

  Directory directory() {
    return new Directory(serial, nodes.stream().map(Node::address).toList(), peers);
  }

  /** One line for each node and peer, so that members can read and compare directories. */
  String text() {
    var text = new StringBuilder(HEADING + "\n");
    text.append("serial " + serial + "\nnext " + nextNode + " " + nextPeer + "\n");
    for (Node node : nodes) {
      NodeAddress at = node.address();
      text.append("node " + at.id() + " " + at.name() + " " + at.host() + " " + at.linkPort());
      text.append(" " + at.url() + " " + node.key() + "\n");
    }
    for (Peer peer : peers) {
      text.append("peer " + peer.id() + " " + peer.name());
      text.append(" " + peer.primary() + " " + peer.replica() + "\n");
    }
    return text.toString();
  }

  /** Only for text whose signature has been checked. */
  static Register parse(String text) {
    if (!text.startsWith(HEADING + "\n")) {
      throw new TrustException(
          "the directory is not in the format \"" + HEADING + "\"; upgrade Peerlog on this node");
    }
    List<String[]> lines = text.lines().map(line -> line.split(" ", -1)).toList();
    var nodes = new ArrayList<Node>();
    var peers = new ArrayList<Peer>();
    for (String[] words : lines.subList(3, lines.size())) {
      int id = Integer.parseInt(words[1]);
      if (words[0].equals("node")) {
        var at = new NodeAddress(id, words[2], words[3], Integer.parseInt(words[4]), words[5]);
        nodes.add(new Node(at, words[6]));
      } else {
        var name = new Text(words[2].getBytes(UTF_8));
        peers.add(new Peer(id, name, Integer.parseInt(words[3]), Integer.parseInt(words[4])));
      }
    }
    long serial = Long.parseLong(lines.get(1)[1]);
    String[] next = lines.get(2);
    return new Register(serial, Integer.parseInt(next[1]), Integer.parseInt(next[2]), nodes, peers);
  }
}
