package org.peerlog.peer.membership;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;

/**
 * Which changes to the directory the authority agrees to. Nothing here writes a file. {@link
 * MoveRules} sees that none loses a peer's facts or tokens.
 *
 * @param isLatest the administrator's word that no node has a later directory
 */
record DirectoryRules(IssuedCertificates issued, RemovedPeers removed, boolean isLatest) {
  Register admit(
      Register before,
      List<JoinRequest> requests,
      List<Placement> placements,
      Set<Allowance> allowed) {
    Register register = before;
    for (JoinRequest request : requests) {
      String key = Keys.fingerprint(request.key());
      String name = request.claims().node();
      if (register.node(name).filter(known -> !known.key().equals(key)).isPresent()
          && !allowed.contains(Allowance.NEW_KEY)) {
        throw anotherKey(name);
      }
      if (!allowed.contains(Allowance.SHARED_HOST)) {
        checkHostIsFree(register, request);
      }
      register = register.withNode(name, request.endpoint(), key);
    }
    // A node that keeps its key goes on showing its old certificate until it has installed the new.
    List<JoinRequest> withNewKeys =
        requests.stream()
            .filter(request -> !before.listsKey(Keys.fingerprint(request.key())))
            .toList();
    for (Placement placement : placements) {
      register = withPlacement(register, placement, false, withNewKeys);
    }
    for (JoinRequest request : requests) {
      checkFit(register, request);
    }
    register = checkMoves(before, register);
    checkConsent(register);
    return register;
  }

  Register place(Register before, Placement placement, boolean newOwner) {
    return checkMoves(before, withPlacement(before, placement, newOwner, List.of()));
  }

  private Register checkMoves(Register before, Register after) {
    Register checked = MoveRules.check(before, after, removed);
    for (Placement next : checked.placements().values()) {
      Optional.ofNullable(before.placements().get(next.peer()))
          .or(() -> removed.lastPlacement(next.peer()))
          .filter(was -> !isLatest && !was.equals(next))
          .ifPresent(was -> StaleDirectory.checkPlacement(was, checked));
    }
    return checked.withHistoryAfter(before);
  }

  /** A certificate for a host lets its holder pose as any node there, and collect its tokens. */
  private static void checkHostIsFree(Register register, JoinRequest request) {
    Endpoint wanted = request.endpoint();
    List<String> there =
        register.nodes().stream()
            .map(Register.Node::address)
            .filter(wanted::sharesHostWith)
            .map(NodeAddress::name)
            .toList();
    String name = request.claims().node();
    if (!there.isEmpty() && !there.contains(name) && !Endpoint.isLoopback(wanted.host())) {
      throw new ConfigException(
          ("node %s asks for %s, which is the host of node %s, and could then pose as that node."
                  + " If whoever runs that one agrees, say --shared-host.")
              .formatted(name, wanted.host(), there.getFirst()));
    }
  }

  private static ConfigException anotherKey(String name) {
    return new ConfigException(
        "node "
            + name
            + " is listed with another key. If its owner really asks for this, say --replace; a"
            + " new node needs a name of its own.");
  }

  /** The request must agree with the register that it has just been put in. */
  private static void checkFit(Register register, JoinRequest request) {
    Register.Node node = register.node(request.claims().node()).orElseThrow();
    String name = node.address().name();
    for (Register.Node other : register.nodes()) {
      boolean clashes =
          other.key().equals(node.key()) || request.endpoint().overlaps(other.address());
      if (clashes && !other.equals(node)) {
        throw new ConfigException(
            "node %s asks for the key or a port of node %s; each needs its own"
                .formatted(name, other.address().name()));
      }
    }
    for (String peer : register.peersOn(node.address().id())) {
      if (!request.claims().peers().contains(peer)) {
        throw new ConfigException(
            "node %s holds %s, which its request leaves out; place that peer elsewhere first"
                .formatted(name, peer));
      }
    }
  }

  /**
   * @param admitted the requests for new keys, whose certificates are being issued in the same step
   */
  private Register withPlacement(
      Register register, Placement placement, boolean newOwner, List<JoinRequest> admitted) {
    String peer = placement.peer();
    int[] nodes =
        placement.hosts().stream()
            .mapToInt(host -> willingNode(register, host, peer, admitted))
            .distinct()
            .toArray();
    if (nodes.length < placement.hosts().size()) {
      throw new ConfigException("the copies of " + peer + " must be on different nodes");
    }
    if (register.peer(peer).isPresent()) {
      checkSuccession(register.placement(peer), placement, newOwner);
    } else {
      removed.lastPlacement(peer).ifPresent(last -> checkSuccession(last, placement, newOwner));
    }
    return register.withPeer(placement, nodes);
  }

  /** The peer's nodes check the same, and would refuse the whole directory. */
  private static void checkSuccession(Placement before, Placement next, boolean newOwner) {
    if (before.ownerKey().equals(next.ownerKey())) {
      if (next.signedAtMillis() < before.signedAtMillis()) {
        throw new ConfigException(
            "the owner of " + next.peer() + " has signed a later placement than this one");
      }
    } else if (!newOwner) {
      throw new ConfigException(
          ("%s is or was listed with another owner's key. If that key is no longer its owner's,"
                  + " have each node that ever held it forget that key, and then say `place"
                  + " --new-owner`.")
              .formatted(next.peer()));
    }
  }

  private static void checkConsent(Register register) {
    for (Register.Node node : register.nodes()) {
      for (String peer : register.peersOn(node.address().id())) {
        Placement signed = register.placement(peer);
        if (!signed.hosts().contains(node.host())) {
          throw new ConfigException(
              ("node %s holds %s, whose owner has not signed for its new key or address; give the"
                      + " placement from `peerlog owner place` as well")
                  .formatted(node.address().name(), peer));
        }
      }
    }
  }

  /** A node holds only the peers that its certificate names. */
  private int willingNode(
      Register register, Placement.Host host, String peer, List<JoinRequest> admitted) {
    NodeAddress node =
        register
            .node(host)
            .orElseThrow(() -> unknown("node", "at " + host.url() + " with the key " + host.key()))
            .address();
    Claims claims =
        admitted.stream()
            .map(JoinRequest::claims)
            .filter(asked -> asked.node().equals(node.name()))
            .findAny()
            .orElseGet(() -> Claims.of(issued.latest(node.name())));
    if (!claims.peers().contains(peer)) {
      throw new ConfigException(
          ("the certificate of node %s does not name %s; admit a request from it that does, wait"
                  + " until it has installed the new one, and then place the peer")
              .formatted(node.name(), peer));
    }
    return node.id();
  }

  static ConfigException unknown(String kind, String name) {
    return new ConfigException(
        "the directory has no " + kind + " " + name + "; `peerlog authority show` lists them");
  }
}
