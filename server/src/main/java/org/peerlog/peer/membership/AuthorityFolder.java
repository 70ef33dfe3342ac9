package org.peerlog.peer.membership;

import static java.util.stream.Collectors.joining;
import static org.peerlog.peer.membership.DirectoryRules.unknown;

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
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.trust.Authority;
import org.peerlog.peer.trust.AuthorityChain;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Credentials;
import org.peerlog.peer.trust.Dismissal;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;
import org.peerlog.peer.trust.Removal;
import org.peerlog.peer.trust.SignedDirectory;
import org.peerlog.peer.trust.Standby;

/**
 * The administrator's side: the authority's keys, the latest directory and the certificates issued.
 * A refused step changes nothing.
 *
 * <p>Invariant: the directory says which key is current, and a key is saved before any directory
 * names it. So a step that is cut short loses no key.
 */
public final class AuthorityFolder {
  public static final Duration CERTIFICATE_LIFETIME = Duration.ofDays(730);

  private final Path root;
  private final IssuedCertificates issued;
  private final RemovedPeers removed;
  private final StaleDirectory stale;
  private final boolean isVouchedFor;

  private AuthorityFolder(Path root, boolean isVouchedFor) {
    this.root = root;
    this.isVouchedFor = isVouchedFor;
    this.stale = new StaleDirectory(root);
    this.issued = new IssuedCertificates(root.resolve("issued"));
    this.removed = new RemovedPeers(root.resolve("removed"));
  }

  /** Founds a consortium with no members. */
  public static AuthorityFolder create(Path root) {
    if (Files.exists(root.resolve(NodeFolder.DIRECTORY))) {
      throw new ConfigException(root + " holds a directory already; choose another folder");
    }
    return create(root, Register.EMPTY);
  }

  static AuthorityFolder create(Path root, Register founders) {
    var folder = new AuthorityFolder(root, false);
    var first = Authority.create(Instant.now());
    var chain = AuthorityChain.of(first.certificate());
    TextFiles.create(folder.certificateFile(), Pem.of(first.certificate()));
    TextFiles.createSecret(folder.keyFile(1), Pem.of(first.keys()));
    TextFiles.create(folder.directoryFile(), first.publish(founders, chain).text());
    folder.stale.noteSigned(founders.serial() + 1);
    return folder;
  }

  public static AuthorityFolder open(Path root) {
    var folder = new AuthorityFolder(root, false);
    if (!Files.exists(folder.directoryFile())
        || !Files.exists(folder.keyFile(folder.directory().authorities().links().size()))) {
      throw new ConfigException(
          root
              + " has no authority's key. Give the folder that `peerlog authority init` made, or"
              + " DIR/authority after `peerlog cluster init DIR`.");
    }
    return folder;
  }

  /** The same folder, with the administrator's word that no node has a later directory. */
  public AuthorityFolder vouchedToBeLatest() {
    return new AuthorityFolder(root, true);
  }

  /**
   * Issues a certificate for each request, and lists its node. That joins a node, moves it, renews
   * its certificate or lets it hold more peers.
   *
   * @param placements needed for each peer whose node gets another key or address
   */
  public void admit(
      List<JoinRequest> requests,
      List<Placement> placements,
      Set<Allowance> allowed,
      Duration lifetime) {
    change(
        before -> {
          Register register =
              new DirectoryRules(issued, removed, isVouchedFor)
                  .admit(before, requests, placements, allowed);
          Authority authority = current();
          for (JoinRequest request : requests) {
            issued.replace(
                request.claims().node(),
                authority.issue(request, standby(request, register), Instant.now(), lifetime));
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
    change(
        register ->
            new DirectoryRules(issued, removed, isVouchedFor).place(register, placement, newOwner));
  }

  /** Removes a peer, and those of its present and former nodes that hold no other. */
  public void removePeer(String name) {
    change(
        before -> {
          Peer peer = before.peer(name).orElseThrow(() -> unknown("peer", name));
          Register register = before.without(peer);
          for (Register.Node node : before.nodes()) {
            int id = node.address().id();
            if (register.peersOn(id).isEmpty()
                && (peer.livesOn(id) || servedOnly(name, node, before))) {
              register = register.without(node);
            }
          }
          removed.addTerm(before.placement(name), before.move(name).primarySinceMillis());
          removed.addNewcomer(before.placement(name), before.move(name).newcomer());
          removed.add(before.placement(name), before.move(name).neverHeld());
          return register;
        });
  }

  /** Such as a node that the peer has moved from, or was to move to. */
  private boolean servedOnly(String peer, Register.Node node, Register register) {
    Set<String> named = Claims.of(issued.latest(node.address().name())).peers();
    boolean heldIt =
        register.placement(peer).history().formerCopies().stream()
            .anyMatch(copy -> copy.host().key().equals(node.key()));
    return (heldIt || named.contains(peer))
        && named.stream()
            .noneMatch(other -> !other.equals(peer) && register.peer(other).isPresent());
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

  /**
   * Makes a new key, which signs from now on, and with it issues every node's certificate again.
   * Certificates from the former key are believed until {@link #retireFormerKey}.
   */
  public void rotateKey() {
    locked(
        before -> {
          issued.checkLatestAreListed(before.register());
          if (before.authorities().isRotating()) {
            if (notReissued(before.register()).isEmpty()) {
              throw new ConfigException(
                  "the last rotation is not finished; run `peerlog authority retire` first");
            }
            reissue(before.register());
            return;
          }
          Instant now = Instant.now();
          var next = Authority.create(now);
          AuthorityChain chain =
              before.authorities().rotatedTo(next.certificate(), current().keys().getPrivate());
          Path key = keyFile(chain.links().size());
          Files.deleteIfExists(key); // Left by an attempt that was cut short, and never named.
          TextFiles.createSecret(key, Pem.of(next.keys()));
          publish(before.register(), chain);
          reissue(before.register());
        });
  }

  private void reissue(Register register) {
    Authority next = current();
    for (Register.Node node : notReissued(register)) {
      Instant now = Instant.now();
      X509Certificate last = issued(node.address().name());
      var same = new JoinRequest(Claims.of(last), Endpoint.of(node.address()), last.getPublicKey());
      Duration left = Duration.between(now, last.getNotAfter().toInstant());
      issued.replace(node.address().name(), next.issue(same, standby(same, register), now, left));
    }
  }

  /** The nodes whose certificates still hold, and are not by the newest key. */
  private List<Register.Node> notReissued(Register register) {
    X509Certificate newest = certificate();
    return register.nodes().stream()
        .filter(
            node -> {
              X509Certificate last = issued(node.address().name());
              return last.getNotAfter().toInstant().isAfter(Instant.now())
                  && !Credentials.isIssuedByOneOf(List.of(newest), last);
            })
        .toList();
  }

  /** Ends a rotation: a node that has not installed its new certificate is cut off. */
  public void retireFormerKey() {
    locked(
        before -> {
          Path formerKey = keyFile(before.authorities().links().size() - 1);
          if (!before.authorities().isRotating()) {
            if (Files.deleteIfExists(formerKey)) {
              return; // The last attempt was cut short.
            }
            throw new ConfigException(
                "there is no former key to retire; `peerlog authority rotate` makes a new one");
          }
          if (!notReissued(before.register()).isEmpty()) {
            throw new ConfigException(
                "the rotation was cut short; run `peerlog authority rotate` again, and have each"
                    + " node install its new certificate");
          }
          publish(before.register(), before.authorities().withFormerRetired());
          Files.deleteIfExists(formerKey);
        });
  }

  public SignedDirectory directory() {
    X509Certificate known = TextFiles.parse(certificateFile(), Pem::certificate);
    return TextFiles.parse(directoryFile(), text -> SignedDirectory.verify(text, known));
  }

  public X509Certificate certificate() {
    return directory().authorities().latest();
  }

  /** What a peer's auditors import into a browser: it vouches only for that peer's two hosts. */
  public X509Certificate certificateForBrowsers(String peerName) {
    Register register = directory().register();
    Peer peer =
        register
            .peer(peerName)
            .orElseThrow(() -> new ConfigException("the directory has no peer " + peerName));
    List<String> hosts =
        register.nodes().stream()
            .filter(node -> peer.livesOn(node.address().id()))
            .map(node -> node.address().host())
            .toList();
    return current().limitedTo(hosts, Instant.now());
  }

  public X509Certificate issued(String node) {
    return issued.latest(node);
  }

  /** What clients trust: the authority's certificates, and the lists of those it has revoked. */
  public Path certificateFile() {
    return root.resolve(NodeFolder.AUTHORITY);
  }

  public Path directoryFile() {
    return root.resolve(NodeFolder.DIRECTORY);
  }

  public Path issuedFile(String node) {
    return issued.fileOf(node);
  }

  Authority current() {
    return trusted(directory().authorities()).getFirst();
  }

  private List<Authority> trusted(AuthorityChain chain) {
    var authorities = new ArrayList<Authority>();
    for (X509Certificate certificate : chain.trusted()) {
      Path key = keyFile(chain.links().size() - authorities.size());
      authorities.add(new Authority(TextFiles.parse(key, Pem::keys), certificate));
    }
    return authorities;
  }

  /**
   * @param number counts the authority's keys from 1
   */
  private Path keyFile(int number) {
    return root.resolve(number == 1 ? "authority.key" : "authority-" + number + ".key");
  }

  private void change(UnaryOperator<Register> step) {
    locked(
        before -> {
          removed.catchUp(before.register().removals());
          Register after = step.apply(before.register());
          if (!after.equals(before.register())) {
            keepForgottenPlacements(before.register(), after);
            keepUnlistedKeys(before.register(), after);
            Register next = after.withoutOutdatedRemovals(before.register());
            publish(next.withDismissals(dismissals(before, after)), before.authorities());
          } else {
            // The directory may have been copied into a folder from a backup.
            TextFiles.replace(certificateFile(), trustFile(after, before.authorities()));
          }
        });
  }

  private void keepForgottenPlacements(Register before, Register after) {
    for (Peer peer : before.peers()) {
      String name = peer.name().toString();
      if (after.peer(name).isPresent()
          && !MoveRules.forgottenHolders(before.placement(name), after.placement(name)).isEmpty()) {
        removed.addForgotten(before.placement(name));
      }
    }
  }

  private void keepUnlistedKeys(Register before, Register after) {
    for (Map.Entry<String, Placement> next : after.placements().entrySet()) {
      String name = next.getKey();
      Optional.ofNullable(before.placements().get(name))
          .or(() -> removed.lastPlacement(name))
          .filter(was -> !was.equals(next.getValue()))
          .ifPresent(
              was -> removed.addUnlisted(name, MoveRules.unlistedKeys(was, next.getValue())));
    }
  }

  private List<Dismissal> dismissals(SignedDirectory before, Register after) {
    var dismissals = new ArrayList<Dismissal>();
    for (Register.Node node : before.register().nodes()) {
      if (!after.listsKey(node.key())) {
        String kept =
            before.register().peersOn(node.address().id()).stream()
                .filter(peer -> after.peer(peer).isEmpty())
                .findAny()
                .orElse(Dismissal.NO_PEER);
        dismissals.add(
            Dismissal.sign(node.key(), before.serial() + 1, kept, trusted(before.authorities())));
      }
    }
    // A peer that comes back has successors, so the nodes that left with it must stop after all.
    for (Dismissal earlier : before.register().dismissals()) {
      if (after.peer(earlier.keptPeer()).isPresent()) {
        dismissals.add(
            Dismissal.sign(
                earlier.key(),
                before.serial() + 1,
                Dismissal.NO_PEER,
                trusted(before.authorities())));
      }
    }
    return dismissals;
  }

  private void publish(Register register, AuthorityChain chain) {
    List<Authority> authorities = trusted(chain);
    String forClients = trustFile(register, chain);
    Register noted = issued.withAddedPeers(register);
    TextFiles.replace(directoryFile(), authorities.getFirst().publish(noted, chain).text());
    TextFiles.replace(certificateFile(), forClients);
  }

  private String trustFile(Register register, AuthorityChain chain) {
    Instant now = Instant.now();
    return issued.trustFile(trusted(chain), register, now)
        + chain.retiredKeys(now)
        + standbyKeys(register);
  }

  private Standby standby(JoinRequest request, Register register) {
    return Standby.of(
        request,
        peer ->
            Optional.ofNullable(register.placements().get(peer))
                .or(() -> removed.lastPlacement(peer)));
  }

  /**
   * A certificate from an earlier release may lack a {@link Standby} for a peer that its node never
   * held, so {@code ca.pem} says that. It also lists the standbys that were placed, since not all
   * their records can show that.
   */
  private String standbyKeys(Register next) {
    Set<String> lines = new TreeSet<>();
    TextFiles.read(certificateFile())
        .lines()
        .filter(Standby::isPlacedOrUnplacedLine)
        .forEach(lines::add);
    Register last = directory().register();
    for (X509Certificate certificate : issued.all()) {
      String key = Keys.fingerprint(certificate.getPublicKey());
      Standby standby = Standby.of(certificate);
      for (String peer : Claims.of(certificate).peers()) {
        if (standby.includes(peer)
            && next.placements().get(peer) instanceof Placement placed
            && placed.names(key)) {
          lines.add(Standby.placedLine(key, peer));
        }
        // Every step judges again, in case an admission was cut short or the folder was restored.
        if (next.placements().containsKey(peer)
            && removed.lastPlacement(peer).isEmpty()
            && (!last.placements().containsKey(peer)
                || (!standby.namesOwnerOf(peer) && next.movesOf(peer).wasNeverOn(key)))) {
          lines.add(Standby.unplacedLine(key, peer));
        }
      }
    }
    if (!stale.isNoted(directory().serial())) {
      lines.addAll(placedLines(last));
    }
    for (Placement placed : next.placements().values()) {
      placed.keys().forEach(key -> lines.remove(Standby.unplacedLine(key, placed.peer())));
    }
    return lines.stream().map(line -> line + "\n").collect(joining());
  }

  /** A restored folder may lack the certificates of standbys that have since been placed. */
  private static List<String> placedLines(Register register) {
    List<String> lines = new ArrayList<>();
    for (String peer : register.placements().keySet()) {
      for (Roster roster : register.movesOf(peer).history()) {
        roster.keys().forEach(key -> lines.add(Standby.placedLine(key, peer)));
      }
    }
    Stream.concat(
            register.placements().values().stream(),
            register.removals().stream().map(Removal::last))
        .forEach(
            last -> last.keys().forEach(key -> lines.add(Standby.placedLine(key, last.peer()))));
    return lines;
  }

  private interface Step {
    void take(SignedDirectory before) throws IOException;
  }

  /** Two different directories with one serial would never be reconciled. */
  private void locked(Step step) {
    Path lock = root.resolve("lock");
    try (var file = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = file.lock()) {
      SignedDirectory before = directory();
      if (!isVouchedFor) {
        stale.checkFolder(before.serial());
      }
      // A step that was cut short may have saved the directory alone, and can't be taken again.
      if (!stale.isNoted(before.serial())) {
        TextFiles.replace(certificateFile(), trustFile(before.register(), before.authorities()));
      }
      step.take(before);
      stale.noteSigned(directory().serial());
    } catch (IOException e) {
      throw new ConfigException("cannot write in " + root + ": " + e.getMessage(), e);
    }
  }
}
