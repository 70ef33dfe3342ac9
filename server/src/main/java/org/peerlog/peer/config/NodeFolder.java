package org.peerlog.peer.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Credentials;
import org.peerlog.peer.trust.Dismissal;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;
import org.peerlog.peer.trust.SignedDirectory;
import org.peerlog.peer.trust.TrustException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that one node needs in order to start, checked, and the current directory while it runs.
 * Thread-safe.
 *
 * <p>Invariant: the directory's serial only rises, so a removed member cannot come back by showing
 * an old one.
 */
public final class NodeFolder implements Supplier<Directory> {
  public static final String CONFIGURATION = "node.conf";
  public static final String KEY = "node.key";
  public static final String CERTIFICATE = "node.pem";
  public static final String AUTHORITY = "ca.pem";
  public static final String DIRECTORY = "directory.txt";

  private static final String DISMISSAL = "dismissed.txt";
  private static final Logger LOG = LoggerFactory.getLogger(NodeFolder.class);

  private final Path root;
  private final Configuration configuration;
  private final NodeAddress address;
  private final List<Consumer<Directory>> directoryListeners = new CopyOnWriteArrayList<>();
  private final List<Runnable> credentialListeners = new CopyOnWriteArrayList<>();
  private final List<BiConsumer<String, byte[]>> departureListeners = new CopyOnWriteArrayList<>();
  private final ForgottenPlacements forgotten;
  private final FileWatch directoryWatch;
  private final FileWatch certificateWatch;
  private final FileWatch membersWatch;
  private volatile SignedDirectory signed;
  private volatile Credentials credentials;
  private volatile Function<String, byte[]> farewell = _ -> new byte[0];
  private volatile IntPredicate handovers = _ -> false;
  private volatile Predicate<String> awaitedKeys = _ -> false;

  /** What this node acts on: the signed directory, less the peers that it has been relieved of. */
  private volatile Directory inUse;

  /** Set only once the listeners have stopped those peers' copies. */
  private volatile boolean isDismissed;

  private volatile long refusedSerial;
  private volatile KnownOwners owners;

  /** Whether the directory or the owners are only in memory, as on a full disk. */
  private boolean isUnsaved;

  private NodeFolder(Path root) {
    this.root = root;
    forgotten = new ForgottenPlacements(root);
    directoryWatch = new FileWatch(root.resolve(DIRECTORY));
    certificateWatch = new FileWatch(root.resolve(CERTIFICATE));
    membersWatch = new FileWatch(root.resolve(KnownMembers.FILE));
    configuration = Configuration.read(root.resolve(CONFIGURATION));
    X509Certificate authority = TextFiles.parse(root.resolve(AUTHORITY), Pem::certificate);
    signed =
        TextFiles.parse(root.resolve(DIRECTORY), text -> SignedDirectory.verify(text, authority));
    credentials = readCredentials();
    try {
      address = signed.identify(credentials.certificate(), Instant.now());
    } catch (TrustException e) {
      throw new ConfigException(root.resolve(CERTIFICATE) + ": " + e.getMessage(), e);
    }
    try {
      owners = KnownOwners.check(root, signed.register(), signed.register(), address.id());
    } catch (TrustException e) {
      throw new ConfigException(root.resolve(DIRECTORY) + ": " + e.getMessage(), e);
    }
    saveOrPutOff(owners::save);
    inUse = asKnownHere();
    if (Files.exists(root.resolve(DISMISSAL))) {
      try {
        dismiss(
            Dismissal.verify(TextFiles.read(root.resolve(DISMISSAL)), credentials.authorities()));
      } catch (TrustException e) {
        LOG.debug("Ignoring {}; if it still holds, other nodes will show it again", DISMISSAL, e);
      }
    }
    if (!isHttps() && !Endpoint.isLoopback(listenHost())) {
      throw new ConfigException(
          ("%s: listen = %s would expose plain HTTP, since this node is listed at %s. Remove the"
                  + " line, or move the node to a real host with `peerlog member request --host`.")
              .formatted(root.resolve(CONFIGURATION), listenHost(), address.url()));
    }
  }

  /**
   * @throws ConfigException if anything is missing or wrong
   */
  public static NodeFolder open(Path root) {
    checkIsOne(root);
    if (!Files.exists(root.resolve(CERTIFICATE))) {
      throw new ConfigException(
          root
              + " has no certificate yet. Send its request to the consortium's administrator, and"
              + " give the reply to `peerlog join` or `peerlog member install`.");
    }
    return new NodeFolder(root);
  }

  /**
   * @throws ConfigException if it is no node's folder at all
   */
  public static void checkIsOne(Path root) {
    if (!Files.isRegularFile(root.resolve(CONFIGURATION))) {
      throw new ConfigException(
          "%s is not a node's folder: it has no %s. `peerlog cluster init DIR` makes DIR/nodes/n0."
              .formatted(root, CONFIGURATION));
    }
  }

  public Path root() {
    return root;
  }

  public <T> T get(Setting<T> setting) {
    return configuration.get(setting);
  }

  /** The current directory. */
  @Override
  public Directory get() {
    return inUse;
  }

  /**
   * The current directory, less the peers on this node that its certificate does not name. Its
   * operator agrees to hold a peer by installing one that does. A process whose node has been given
   * another address holds none, since another process with the same key may be running there.
   */
  public Directory agreedDirectory() {
    Directory now = withoutForgottenPlacements(inUse);
    if (now.node(id()) instanceof NodeAddress listed
        && now.keyOf(id()).equals(ownKey())
        && !Endpoint.of(listed).equals(Endpoint.of(address))) {
      LOG.error(
          "This node is now listed at {}, and serves no peer until it is started there",
          listed.url());
      return now.without(peer -> peer.livesOn(id()));
    }
    Set<String> named = Claims.of(credentials.certificate()).peers();
    Predicate<Peer> isUnnamed =
        peer -> peer.livesOn(id()) && !named.contains(peer.name().toString());
    List<Peer> unnamed = now.peers().stream().filter(isUnnamed).toList();
    for (Peer peer : unnamed) {
      LOG.warn(
          "This node holds {} only once it has installed a certificate that names it", peer.name());
    }
    return unnamed.isEmpty() ? now : now.without(isUnnamed);
  }

  private Directory withoutForgottenPlacements(Directory now) {
    List<Peer> behind =
        now.peers().stream()
            .filter(
                peer ->
                    peer.livesOn(id())
                        && forgotten.concerns(peer.name().toString(), now.moves(peer)))
            .toList();
    for (Peer peer : behind) {
      LOG.error(
          "This node does not serve {}: its directory has forgotten a move, and another node may"
              + " have later writes. See the runbook",
          peer.name());
    }
    return behind.isEmpty() ? now : now.without(behind::contains);
  }

  /**
   * Takes another node's directory that is no newer than ours, and stops the copies of any peer
   * that has a later placement there.
   *
   * @throws TrustException if the authority did not sign it
   */
  public synchronized void compare(String text) {
    Register shown = SignedDirectory.verify(text, signed.authorities().latest()).register();
    if (shown.serial() <= signed.serial() && forgotten.learn(signed.register(), id(), shown)) {
      directoryListeners.forEach(listener -> listener.accept(inUse));
      forgotten.save();
    }
  }

  public SignedDirectory signedDirectory() {
    return signed;
  }

  /** This node, as the directory had it at the start. */
  public NodeAddress address() {
    return address;
  }

  public int id() {
    return address.id();
  }

  public Credentials credentials() {
    return credentials;
  }

  public String listenHost() {
    String chosen = get(Settings.LISTEN);
    if (!chosen.isEmpty()) {
      return chosen;
    }
    if (isHttps()) {
      return address.host().contains(":") ? "::" : "0.0.0.0";
    }
    return address.host();
  }

  public int httpPort() {
    int chosen = get(Settings.HTTP_PORT);
    return chosen != 0 ? chosen : Endpoint.of(address).httpPort();
  }

  public int linkPort() {
    int chosen = get(Settings.LINKS_PORT);
    return chosen != 0 ? chosen : address.linkPort();
  }

  /** Whether clients must use TLS, with {@link #credentials}. */
  public boolean isHttps() {
    return address.url().startsWith("https:");
  }

  /** Listeners are called in order of serial, after {@link #get()} has changed. They may block. */
  public void onDirectoryChange(Consumer<Directory> listener) {
    directoryListeners.add(listener);
  }

  /**
   * Listeners get the fingerprint of a key that the directory no longer lists, whose holder has
   * said that it serves no more, and its {@link #farewell}. They may be told again and again, and
   * must not block.
   */
  public void onDeparture(BiConsumer<String, byte[]> listener) {
    departureListeners.add(listener);
  }

  /** See {@link #onDeparture}. The caller has seen that key prove itself. */
  public void departed(String key, byte[] itsFarewell) {
    departureListeners.forEach(listener -> listener.accept(key, itsFarewell));
  }

  /**
   * What this node tells the holder of a key once it {@link #hasStoppedServing}. It may be empty.
   */
  public byte[] farewell(String key) {
    return farewell.apply(key);
  }

  /** The source must not block. */
  public void setFarewell(Function<String, byte[]> source) {
    farewell = source;
  }

  /**
   * Whether this node's own records say that one of the two may have to confirm to the other that
   * it has stopped. A placement need not list every node that its peer has left.
   */
  public boolean hasHandoverWith(int node) {
    return handovers.test(node);
  }

  /** The source must not block. */
  public void setHandovers(IntPredicate source) {
    handovers = source;
  }

  /** Whether a copy here has noted that the machine with this key may be serving its peer. */
  public boolean awaitsWordOf(String key) {
    return awaitedKeys.test(key);
  }

  /** The source must not block. */
  public void setAwaitedKeys(Predicate<String> source) {
    awaitedKeys = source;
  }

  /** For a renewed certificate, or a new key of this node's or the authority's. */
  public void onCredentialsChange(Runnable listener) {
    credentialListeners.add(listener);
  }

  /**
   * Saves and adopts a directory, if it is newer than ours.
   *
   * @throws TrustException if the authority did not sign it, or if it places one of this node's
   *     peers against its owner's will
   */
  public synchronized boolean offer(String text) {
    SignedDirectory offered = SignedDirectory.verify(text, signed.authorities().latest());
    if (offered.serial() <= signed.serial()) {
      return false;
    }
    try {
      offered.register().checkFollows(signed.register());
      owners = owners.followedBy(signed.register(), offered.register(), id());
    } catch (TrustException | ConfigException e) {
      if (offered.serial() > refusedSerial) {
        refusedSerial = offered.serial();
        LOG.error("Refusing directory {}: {}", offered.serial(), e.getMessage());
      }
      throw e;
    }
    saveOrPutOff(() -> save(offered));
    signed = offered;
    // First, since a new key's certificate may have been waiting for the authority's new key.
    if (!offered.authorities().trusted().equals(credentials.authorities())) {
      try {
        renewCredentials();
      } catch (ConfigException e) {
        LOG.error(
            "The authority's key has changed, and others will refuse this node. {}",
            e.getMessage());
      }
    }
    // Another machine may have this node's number now. Its copies are not ours to serve.
    boolean isListed = offered.directory().keyOf(id()).equals(ownKey());
    if (isListed) {
      isDismissed = false;
    }
    inUse = isListed ? asKnownHere() : withoutOwnPeers(Dismissal.NO_PEER);
    LOG.info("Now using directory {}", offered.serial());
    directoryListeners.forEach(listener -> listener.accept(inUse));
    isDismissed = !isListed;
    return true;
  }

  /**
   * Stops serving, if the notice is for this node's key and newer than its directory. A directory
   * that lists the node again ends that.
   *
   * @param notice whose signature has been checked
   */
  public synchronized void dismiss(Dismissal notice) {
    if (!isNews(notice)) {
      return;
    }
    isDismissed = false; // Or it would say that it has stopped before its last copy has.
    LOG.error(
        "This node's key is not in directory {}: the node was removed or its key replaced. It no"
            + " longer serves any peer that is still a member.",
        notice.serial());
    inUse = withoutOwnPeers(notice.keptPeer());
    try {
      TextFiles.replace(root.resolve(DISMISSAL), notice.line());
    } catch (ConfigException e) {
      LOG.error("That is not saved: {}", e.getMessage());
    }
    directoryListeners.forEach(listener -> listener.accept(inUse));
    isDismissed = true;
  }

  /** Whether {@link #dismiss} would stop anything. A second notice ends what the first had kept. */
  public boolean isNews(Dismissal notice) {
    return notice.key().equals(ownKey())
        && notice.serial() > signed.serial()
        && (!isDismissed || (notice.keptPeer().equals(Dismissal.NO_PEER) && !hasStoppedServing()));
  }

  /** A dismissed node may go on serving a peer that left with it, and that peer may come back. */
  public boolean hasStoppedServing() {
    return isDismissed && inUse.peers().stream().noneMatch(peer -> peer.livesOn(id()));
  }

  /** Whether the directory in use gives this node's number to the key that it has now. */
  public boolean isListed() {
    return inUse.serial() == signed.serial() && inUse.keyOf(id()).equals(ownKey());
  }

  /** Whether this node was removed, and has been admitted again since it started. */
  public boolean hasAnotherNumber() {
    return signed.directory().nodeWithKey(ownKey()).orElse(id()) != id();
  }

  /** Whether the authority has signed a later directory, which this node would not take. */
  public boolean refusesLaterDirectory() {
    return refusedSerial > signed.serial();
  }

  /** Whether this node has learned that its key is out. */
  public boolean isDismissed() {
    return isDismissed;
  }

  private Directory asKnownHere() {
    return signed
        .directory()
        .withUnknownOwners(KnownMembers.withUnknownOwners(root, signed.register()));
  }

  private Directory withoutOwnPeers(String keptPeer) {
    return asKnownHere()
        .without(peer -> peer.livesOn(id()) && !peer.name().toString().equals(keptPeer));
  }

  private String ownKey() {
    return Keys.fingerprint(credentials.certificate().getPublicKey());
  }

  /** See {@link KnownOwners#hasChecked}. It holds too for one that has yet to be saved. */
  public boolean hasChecked(Placement placement) {
    return owners.has(placement) || KnownOwners.hasChecked(root, placement);
  }

  /**
   * The directory first: a start learns the owners from it, but refuses one that is behind them.
   */
  private void save(SignedDirectory directory) {
    TextFiles.replaceEvenALink(root.resolve(DIRECTORY), directory.text());
    owners.save();
  }

  /** A full disk must neither keep a removed member in, nor hold up a peer's move. */
  private void saveOrPutOff(Runnable save) {
    try {
      save.run();
      isUnsaved = false;
    } catch (ConfigException e) {
      if (!isUnsaved) {
        LOG.error("The directory is in use, and is saved once it can be: {}", e.getMessage());
      }
      isUnsaved = true;
    }
  }

  private void saveAgain() {
    owners = owners.followedBy(signed.register(), signed.register(), id());
    saveOrPutOff(() -> save(signed));
    if (!isUnsaved) {
      var _ = KnownMembers.withUnknownOwners(root, signed.register()); // It saves those too.
      LOG.info("Directory {} has now been saved", signed.serial());
    }
  }

  /** Picks up a directory or certificate that was put in the folder. A bad one is only logged. */
  public synchronized void refresh() {
    try {
      if (certificateWatch.hasChanged()) {
        renewCredentials();
      }
    } catch (ConfigException e) {
      // It may be from a new key of the authority's. It is read again when that key is learned.
      LOG.warn("Ignoring a changed certificate. {}", e.getMessage());
    }
    try {
      if (directoryWatch.hasChanged()) {
        refreshDirectory(root.resolve(DIRECTORY));
      }
      if (isUnsaved) {
        saveAgain();
      }
      if (membersWatch.hasChanged() && inUse.peers().stream().anyMatch(inUse::hasUnknownOwner)) {
        inUse = inUse.withUnknownOwners(KnownMembers.withUnknownOwners(root, signed.register()));
        directoryListeners.forEach(listener -> listener.accept(inUse));
      }
    } catch (ConfigException e) {
      LOG.warn("Ignoring a changed directory. {}", e.getMessage());
    }
  }

  private void renewCredentials() {
    String formerKey = ownKey();
    credentials = readCredentials();
    LOG.info("Now using a certificate valid until {}", credentials.certificate().getNotAfter());
    credentialListeners.forEach(Runnable::run);
    if (isDismissed
        && !ownKey().equals(formerKey)
        && signed.directory().keyOf(id()).equals(ownKey())) {
      isDismissed = false; // The directory that names the new key came just before the key.
      inUse = asKnownHere();
      directoryListeners.forEach(listener -> listener.accept(inUse));
    }
  }

  /** A refused file is overwritten, or the next start would fail or go back in time. */
  private void refreshDirectory(Path file) {
    String text = TextFiles.read(file);
    try {
      if (text.equals(signed.text()) || offer(text)) {
        return;
      }
      LOG.warn("{} is not newer than directory {}, which stays", file, signed.serial());
    } catch (TrustException e) {
      LOG.warn("{}: {}", file, e.getMessage());
    }
    TextFiles.replaceEvenALink(file, signed.text());
  }

  private Credentials readCredentials() {
    List<X509Certificate> trusted = signed.authorities().trusted();
    var key = TextFiles.parse(root.resolve(KEY), Pem::keys).getPrivate();
    return TextFiles.parse(
        root.resolve(CERTIFICATE), text -> new Credentials(key, Pem.certificate(text), trusted));
  }
}
