package org.peerlog.trust;

import static java.util.stream.Collectors.joining;

import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.peerlog.directory.Peer;
import org.peerlog.value.Value;

/**
 * A directory from before peers had owners' keys. No node runs on one. It is read only so that it
 * can be signed again with a placement for each peer, and with every number and key unchanged.
 */
public final class FormerDirectory {
  static final String HEADING = "peerlog-directory 1\n";

  private final Register withoutPeers;
  private final List<Peer> peers;

  private FormerDirectory(String body) {
    String rest =
        body.lines().skip(1).filter(line -> !line.startsWith("peer ")).collect(joining("\n"));
    withoutPeers = Register.parse(Register.HEADING + "\n" + rest);
    peers = body.lines().filter(line -> line.startsWith("peer ")).map(this::peer).toList();
  }

  /**
   * Empty if the text is in another format.
   *
   * @throws TrustException if the authority did not sign it
   */
  public static Optional<FormerDirectory> read(String text, X509Certificate authority) {
    return text.startsWith(HEADING)
        ? Optional.of(new FormerDirectory(SignedDirectory.signedBody(text, authority)))
        : Optional.empty();
  }

  public List<Peer> peers() {
    return peers;
  }

  public Placement.Host host(int node) {
    return withoutPeers.nodes().stream()
        .filter(listed -> listed.address().id() == node)
        .findAny()
        .orElseThrow()
        .host();
  }

  /**
   * @throws TrustException unless each peer has a placement, on the nodes that hold it now
   */
  public Register with(List<Placement> placements) {
    var byPeer = new HashMap<String, Placement>();
    for (Placement placement : placements) {
      if (byPeer.put(placement.peer(), placement) != null) {
        throw new TrustException("there are two placements of " + placement.peer() + "; give one");
      }
    }
    List<String> names = peers.stream().map(peer -> peer.name().toString()).toList();
    List<String> lacking = names.stream().filter(name -> !byPeer.containsKey(name)).toList();
    if (!lacking.isEmpty()) {
      throw new TrustException(
          "every peer needs a placement from `peerlog owner place`, and there is none for "
              + String.join(", ", lacking));
    }
    for (Placement placement : placements) {
      int index = names.indexOf(placement.peer());
      if (index < 0
          || !placement.primary().equals(host(peers.get(index).primary()))
          || !placement.replica().equals(host(peers.get(index).replica()))) {
        throw new TrustException(
            "the directory does not have %s where its placement does; an upgrade moves no copy"
                .formatted(placement.peer()));
      }
    }
    Register old = withoutPeers;
    return new Register(old.serial(), old.nextNode(), old.nextPeer(), old.nodes(), peers, byPeer);
  }

  private Peer peer(String line) {
    String[] words = line.split(" ", -1);
    return new Peer(
        Integer.parseInt(words[1]),
        Value.of(words[2]),
        Integer.parseInt(words[3]),
        Integer.parseInt(words[4]));
  }
}
