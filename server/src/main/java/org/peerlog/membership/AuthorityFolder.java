package org.peerlog.membership;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.peerlog.config.ConfigException;
import org.peerlog.config.NodeFolder;
import org.peerlog.config.TextFiles;
import org.peerlog.directory.NodeAddress;
import org.peerlog.directory.Peer;
import org.peerlog.trust.Authority;
import org.peerlog.trust.Claims;
import org.peerlog.trust.JoinRequest;
import org.peerlog.trust.Keys;
import org.peerlog.trust.Pem;
import org.peerlog.trust.Placement;
import org.peerlog.trust.Register;
import org.peerlog.trust.SignedDirectory;

/**
 * The administrator's side: the authority's key, the latest directory and the certificates issued.
 * A refused step changes nothing.
 *
 * <p>Invariant: one step never takes both copies of a peer away from their disks, for two empty
 * copies would agree that the peer is new.
 */
public final class AuthorityFolder {
  public static final Duration CERTIFICATE_LIFETIME = Duration.ofDays(730);

  private static final String KEY = "authority.key";

  private final Path root;
  private final Authority authority;

  private AuthorityFolder(Path root, Authority authority) {
    this.root = root;
    this.authority = authority;
  }

  /** Founds a consortium with no members. */
  public static AuthorityFolder create(Path root) {
    if (Files.exists(root.resolve(KEY))) {
      throw new ConfigException(root + " holds an authority already; choose another folder");
    }
    return create(root, Register.EMPTY);
  }

  static AuthorityFolder create(Path root, Register founders) {
    var folder = new AuthorityFolder(root, Authority.create(Instant.now()));
    TextFiles.create(folder.certificateFile(), Pem.of(folder.authority.certificate()));
    TextFiles.create(folder.directoryFile(), folder.authority.publish(founders).text());
    TextFiles.createSecret(root.resolve(KEY), Pem.of(folder.authority.keys()));
    return folder;
  }

  public static AuthorityFolder open(Path root) {
    if (!Files.exists(root.resolve(KEY))) {
      throw new ConfigException(
          ("%s has no %s. Give the folder that `peerlog authority init` made, or DIR/authority"
                  + " after `peerlog cluster init DIR`.")
              .formatted(root, KEY));
    }
    return new AuthorityFolder(
        root,
        new Authority(
            TextFiles.parse(root.resolve(KEY), Pem::keys),
            TextFiles.parse(root.resolve(NodeFolder.AUTHORITY), Pem::certificate)));
  }

  /**
   * Issues a certificate for each request, and lists its node. That joins a node, moves it, renews
   * its certificate or lets it hold more peers.
   *
   * @param placements needed for each peer whose node gets another key or address
   * @param replace whether a listed node may be given another key
   */
  public void admit(
      List<JoinRequest> requests, List<Placement> placements, boolean replace, Duration lifetime) {
    change(
        before -> {
          Register register = before;
          var replaced = new ArrayList<String>();
          for (JoinRequest request : requests) {
            String key = Keys.fingerprint(request.key());
            String name = request.claims().node();
            if (register.node(name).filter(known -> !known.key().equals(key)).isPresent()) {
              checkReplacement(register, name, replace, replaced);
            }
            register = register.withNode(name, request.endpoint(), key);
          }
          for (Placement placement : placements) {
            register = withPlacement(register, placement, false, requests);
          }
          for (JoinRequest request : requests) {
            checkFit(register, request);
          }
          checkConsent(register);
          for (JoinRequest request : requests) {
            TextFiles.replace(issuedFile(request.claims().node()), issue(request, lifetime));
          }
          return register;
        });
  }

  /**
   * Adds a peer, or moves one of its copies.
   *
   * @param newOwner whether a listed peer may be given another owner's key
   */
  public void place(Placement placement, boolean newOwner) {
    change(register -> withPlacement(register, placement, newOwner, List.of()));
  }

  /** Removes a peer, and those of its nodes that hold no other. */
  public void removePeer(String name) {
    change(
        before -> {
          Peer peer = before.peer(name).orElseThrow(() -> unknown("peer", name));
          Register register = before.without(peer);
          for (Register.Node node : before.nodes()) {
            int id = node.address().id();
            if (peer.livesOn(id) && register.peersOn(id).isEmpty()) {
              register = register.without(node);
            }
          }
          return register;
        });
  }

  public void removeNode(String name) {
    change(
        register -> {
          Register.Node node = register.node(name).orElseThrow(() -> unknown("node", name));
          List<String> peers = register.peersOn(node.address().id());
          if (!peers.isEmpty()) {
            throw new ConfigException(
                "node %s still holds %s; place each elsewhere, or remove it"
                    .formatted(name, String.join(", ", peers)));
          }
          return register.without(node);
        });
  }

  public SignedDirectory directory() {
    return TextFiles.parse(
        directoryFile(), text -> SignedDirectory.verify(text, authority.certificate()));
  }

  public X509Certificate certificate() {
    return authority.certificate();
  }

  public X509Certificate issued(String node) {
    return TextFiles.parse(issuedFile(node), Pem::certificate);
  }

  public Path certificateFile() {
    return root.resolve(NodeFolder.AUTHORITY);
  }

  public Path directoryFile() {
    return root.resolve(NodeFolder.DIRECTORY);
  }

  public Path issuedFile(String node) {
    return root.resolve("issued").resolve(node + ".pem");
  }

  String issue(JoinRequest request, Duration lifetime) {
    return Pem.of(authority.issue(request, Instant.now(), lifetime));
  }

  /** Under a lock, since two different directories with one serial would never be reconciled. */
  private void change(UnaryOperator<Register> step) {
    Path lock = root.resolve("lock");
    try (var file = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = file.lock()) {
      Files.createDirectories(root.resolve("issued"));
      Register before = directory().register();
      Register after = step.apply(before);
      if (!after.equals(before)) {
        TextFiles.replace(directoryFile(), authority.publish(after).text());
      }
    } catch (IOException e) {
      throw new ConfigException("cannot write in " + root + ": " + e.getMessage(), e);
    }
  }

  private static void checkReplacement(
      Register register, String name, boolean allowed, List<String> peersTouched) {
    if (!allowed) {
      throw new ConfigException(
          "node "
              + name
              + " is listed with another key. If its owner really asks for this, say --replace; a"
              + " new node needs a name of its own.");
    }
    for (String peer : register.peersOn(register.node(name).orElseThrow().address().id())) {
      if (peersTouched.contains(peer)) {
        throw new ConfigException(
            "both nodes of " + peer + " would be replaced at once; admit one, and later the other");
      }
      peersTouched.add(peer);
    }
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
   * @param admitted the requests whose certificates are being issued in the same step
   */
  private Register withPlacement(
      Register register, Placement placement, boolean newOwner, List<JoinRequest> admitted) {
    String peer = placement.peer();
    int first = willingNode(register, placement.primary(), peer, admitted);
    int second = willingNode(register, placement.replica(), peer, admitted);
    if (first == second) {
      throw new ConfigException("the two copies of " + peer + " must be on different nodes");
    }
    Peer listed = register.peer(peer).orElse(null);
    if (listed != null) {
      checkSuccession(register.placement(peer), placement, newOwner);
      if (!listed.livesOn(first) && !listed.livesOn(second)) {
        throw new ConfigException(
            "moving both copies of "
                + peer
                + " at once would lose its facts; move one, wait until it is serving, and then"
                + " move the other");
      }
    }
    return register.withPeer(placement, first, second);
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
          ("%s is listed with another owner's key. If that key was lost or stolen, have both its"
                  + " nodes forget it, and then say `place --new-owner`.")
              .formatted(next.peer()));
    }
  }

  private static void checkConsent(Register register) {
    for (Register.Node node : register.nodes()) {
      for (String peer : register.peersOn(node.address().id())) {
        Placement signed = register.placement(peer);
        if (!List.of(signed.primary(), signed.replica()).contains(node.host())) {
          throw new ConfigException(
              ("node %s holds %s, whose owner has not signed for its new key or address; give the"
                      + " placement from `peerlog owner place` as well")
                  .formatted(node.address().name(), peer));
        }
      }
    }
  }

  /** Other nodes would refuse one whose certificate does not name all its peers. */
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
            .orElseGet(() -> Claims.of(issued(node.name())));
    if (!claims.peers().contains(peer)) {
      throw new ConfigException(
          "the certificate of node %s does not name %s; admit a request from it that does"
              .formatted(node.name(), peer));
    }
    return node.id();
  }

  private static ConfigException unknown(String kind, String name) {
    return new ConfigException(
        "the directory has no " + kind + " " + name + "; `peerlog authority show` lists them");
  }
}
