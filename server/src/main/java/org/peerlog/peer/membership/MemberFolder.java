package org.peerlog.peer.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.Configuration;
import org.peerlog.peer.config.KnownOwners;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.file.Ownership;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Credentials;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.SignedDirectory;

/**
 * A member's side: one node's folder, before and after it has joined. The node may be running.
 *
 * <p>Invariant: the private key is made here and never leaves, and nothing is installed unless the
 * node could start with it. So every file belongs to the owner of that key, whoever runs the step.
 */
public record MemberFolder(Path root) {
  private static final String REQUEST = "request.pem";

  /** A new key waits here, while the old one serves, until its certificate comes. */
  private static final String NEXT_KEY = "next.key";

  /** What the folder holds after an installation. */
  public record Installed(
      X509Certificate authority, X509Certificate certificate, SignedDirectory directory) {}

  /** Writes a request for the administrator, and first the folder and its key if need be. */
  public Path request(Claims claims, Endpoint endpoint, boolean newKey) {
    Path key = root.resolve(NodeFolder.KEY);
    if (newKey && Files.exists(key)) {
      key = root.resolve(NEXT_KEY);
    }
    if (!Files.exists(key)) {
      TextFiles.createSecret(key, Pem.of(Keys.generate()));
      TextFiles.giveToOwnerOf(presentKey(), key);
    }
    if (!Files.exists(root.resolve(NodeFolder.CONFIGURATION))) {
      TextFiles.create(root.resolve(NodeFolder.CONFIGURATION), Configuration.template());
      TextFiles.giveToOwnerOf(presentKey(), root.resolve(NodeFolder.CONFIGURATION));
    }
    KeyPair keys = TextFiles.parse(key, Pem::keys);
    save(REQUEST, JoinRequest.write(claims, endpoint, keys));
    return root.resolve(REQUEST);
  }

  /** What the node is now, or else last asked to be: the defaults of its next request. */
  public Optional<JoinRequest> standing() {
    return present(NodeFolder.CERTIFICATE, Pem::certificate)
        .flatMap(this::asListed)
        .or(() -> present(REQUEST, JoinRequest::read));
  }

  /** Takes any of the authority's certificate, the node's certificate and a directory. */
  public Installed install(List<Path> files) {
    if (!Files.exists(root.resolve(NodeFolder.KEY))) {
      throw new ConfigException(root + " has no key; start with `peerlog member request`");
    }
    var authorities = new ArrayList<Path>();
    var certificates = new ArrayList<Path>();
    var directories = new ArrayList<Path>();
    for (Path file : files) {
      if (!TextFiles.read(file).contains("-----BEGIN")) {
        directories.add(file);
      } else if (TextFiles.parse(file, Pem::certificate).getBasicConstraints() >= 0) {
        authorities.add(file);
      } else {
        certificates.add(file);
      }
    }
    Path authorityFile = pick(authorities, NodeFolder.AUTHORITY);
    X509Certificate given = TextFiles.parse(authorityFile, Pem::certificate);
    SignedDirectory directory = directory(pick(directories, NodeFolder.DIRECTORY), given);
    if (!directory.authorities().includes(given)) {
      throw new ConfigException(
          authorityFile
              + " is another authority than this node's. If the authority has a new key, give the"
              + " latest directory too; to join another consortium, make a new node.");
    }
    Path certificateFile = pick(certificates, NodeFolder.CERTIFICATE);
    X509Certificate certificate = TextFiles.parse(certificateFile, Pem::certificate);
    boolean takesNextKey =
        present(NEXT_KEY, Pem::keys)
            .filter(next -> Keys.match(next.getPrivate(), certificate.getPublicKey()))
            .isPresent();
    Path key = root.resolve(takesNextKey ? NEXT_KEY : NodeFolder.KEY);
    var credentials =
        new Credentials(
            TextFiles.parse(key, Pem::keys).getPrivate(),
            certificate,
            directory.authorities().trusted());
    int node = directory.identify(credentials.certificate(), Instant.now()).id();
    var _ =
        KnownOwners.check(
            root, heldDirectory().orElse(directory).register(), directory.register(), node);
    for (String peer : directory.register().peersOn(node)) {
      if (!certificates.isEmpty() && !Claims.of(certificate).peers().contains(peer)) {
        throw new ConfigException(
            "%s does not name the peer %s, which this node is to hold; install the latest one"
                .formatted(certificateFile, peer));
      }
    }

    try {
      Ownership.match(key, presentKey()); // An earlier release did not, when it made the key.
    } catch (IOException e) {
      throw new ConfigException(
          "cannot give %s to the owner of %s; run this as root".formatted(key, presentKey()), e);
    }

    // The key before its certificate, whose change is what a running node watches for.
    TextFiles.rename(key, root.resolve(NodeFolder.KEY));
    save(NodeFolder.CERTIFICATE, Pem.of(certificate));
    save(NodeFolder.DIRECTORY, directory.text());
    // Last, since a directory can be checked from an earlier key of the authority's, but not a
    // later.
    save(NodeFolder.AUTHORITY, TextFiles.read(authorityFile));
    return new Installed(directory.authorities().latest(), certificate, directory);
  }

  /** Of the key that the node starts with. Empty if that can't be read. */
  public Optional<String> keyFingerprint() {
    try {
      return present(NodeFolder.KEY, Pem::keys).map(keys -> Keys.fingerprint(keys.getPublic()));
    } catch (ConfigException _) {
      return Optional.empty();
    }
  }

  /** What the node last asked to be, or else is now: what an owner signs for. */
  public JoinRequest lastRequest() {
    return present(REQUEST, JoinRequest::read)
        .or(this::standing)
        .orElseThrow(
            () -> new ConfigException(root + " has no request; see `peerlog member request`"));
  }

  private Optional<JoinRequest> asListed(X509Certificate certificate) {
    Claims claims = Claims.of(certificate);
    return heldDirectory()
        .flatMap(directory -> directory.register().node(claims.node()))
        .map(n -> new JoinRequest(claims, Endpoint.of(n.address()), certificate.getPublicKey()));
  }

  /**
   * Checks a directory from the latest key that this folder knows.
   *
   * @param firstKey believed only if it knows none
   */
  private SignedDirectory directory(Path file, X509Certificate firstKey) {
    Optional<SignedDirectory> held = heldDirectory();
    X509Certificate known =
        held.map(directory -> directory.authorities().latest())
            .or(() -> present(NodeFolder.AUTHORITY, Pem::certificate))
            .orElse(firstKey);
    SignedDirectory given = TextFiles.parse(file, text -> SignedDirectory.verify(text, known));
    long heldSerial = held.map(SignedDirectory::serial).orElse(0L);
    if (given.serial() < heldSerial) {
      throw new ConfigException(
          "%s is directory %d, older than this node's %d; leave it out, or get the latest"
              .formatted(file, given.serial(), heldSerial));
    }
    if (held.filter(
            own -> own.serial() == given.serial() && !own.register().equals(given.register()))
        .isPresent()) {
      throw new ConfigException(
          ("%s is another directory %d than the one that this node has, so no node would take it."
                  + " The authority's folder has probably been restored from a backup: copy this"
                  + " node's directory.txt into it, and make the change again.")
              .formatted(file, given.serial()));
    }
    held.ifPresent(earlier -> given.register().checkFollows(earlier.register()));
    return given;
  }

  private Optional<SignedDirectory> heldDirectory() {
    try {
      return present(NodeFolder.AUTHORITY, Pem::certificate)
          .flatMap(key -> present(NodeFolder.DIRECTORY, text -> SignedDirectory.verify(text, key)));
    } catch (ConfigException damaged) {
      return Optional.empty(); // Installing a good one is the repair.
    }
  }

  /** The one given, or else the one in the folder. */
  private Path pick(List<Path> given, String name) {
    if (given.size() > 1) {
      throw new ConfigException(
          given.get(0) + " and " + given.get(1) + " are of one kind; give only this node's latest");
    }
    if (given.isEmpty() && !Files.exists(root.resolve(name))) {
      throw new ConfigException(
          "a first installation needs three files from the administrator: ca.pem, directory.txt"
              + " and this node's certificate");
    }
    return given.isEmpty() ? root.resolve(name) : given.getFirst();
  }

  private void save(String name, String text) {
    Path file = root.resolve(name);
    if (!Files.exists(file) || !TextFiles.read(file).equals(text)) {
      TextFiles.replaceForOwnerOf(presentKey(), file, text);
    }
  }

  private Path presentKey() {
    return root.resolve(NodeFolder.KEY);
  }

  private <T> Optional<T> present(String name, Function<String, T> parser) {
    Path file = root.resolve(name);
    return Files.exists(file) ? Optional.of(TextFiles.parse(file, parser)) : Optional.empty();
  }
}
