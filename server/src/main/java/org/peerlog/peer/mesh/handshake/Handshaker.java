package org.peerlog.peer.mesh.handshake;

import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.transport.Releases;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.Settings;
import org.peerlog.peer.mesh.socket.Acceptor;
import org.peerlog.peer.mesh.socket.Connection;
import org.peerlog.peer.mesh.socket.IoThread;
import org.peerlog.peer.mesh.socket.Tls;
import org.peerlog.peer.process.OpenFiles;
import org.peerlog.peer.trust.TrustException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dials, accepts and greets, on a thread of its own: however many handshakes are owed, and whatever
 * strangers send, the threads of established links are free to answer pings.
 */
public final class Handshaker {
  /** Enough for every node of a large consortium to dial at once, if open files allow. */
  public static final int MAX_VISITORS = 1024;

  /** From one key, which may be that of a removed member. */
  private static final int MAX_AWAITED_DIRECTORIES = 4;

  /** In units of patience. A cold JVM on a busy core may owe hundreds of handshakes at once. */
  private static final int HANDSHAKE_PATIENCE = 3;

  private static final long LOG_GAP_NANOS = Duration.ofSeconds(5).toNanos();
  private static final Logger LOG = LoggerFactory.getLogger(Handshaker.class);

  /** Counts of the connections that were proven, and of those that were turned away. */
  public record Meters(Counter handshakes, Counter refusals) {}

  private final NodeFolder folder;
  private final Release release;
  private final boolean prefersNativeTls;
  private final Map<Integer, Release> othersReleases = new ConcurrentHashMap<>();
  private final IoThread thread;
  private final Gossip gossip;
  private final Meters metrics;
  private final Consumer<Candidate> admitted;
  private final int mostVisitors = OpenFiles.share(8, MAX_VISITORS);
  private final long patienceNanos;
  private final long suspicionNanos;
  private final SequencedSet<Handshake> visitors = new LinkedHashSet<>();
  private final Map<Handshake, PublicKey> awaitedDirectories = new HashMap<>();
  private volatile Tls tls;
  private long quietUntil = System.nanoTime();

  public Handshaker(
      NodeFolder folder,
      Release release,
      boolean prefersNativeTls,
      Gossip gossip,
      Meters metrics,
      Consumer<Candidate> admitted) {
    this.folder = folder;
    this.release = release;
    this.prefersNativeTls = prefersNativeTls;
    this.thread = new IoThread("peerlog-handshakes");
    this.gossip = gossip;
    this.metrics = metrics;
    this.admitted = admitted;
    this.patienceNanos = folder.get(Settings.LINKS_PATIENCE).toNanos();
    this.suspicionNanos = folder.get(Settings.LINKS_SUSPICION).toNanos();
    this.tls = Tls.of(folder.credentials(), prefersNativeTls);
  }

  public void open() {
    try {
      var address = new InetSocketAddress(folder.listenHost(), folder.linkPort());
      Acceptor.open(address, thread, this::accepted);
    } catch (IOException e) {
      throw new ConfigException(
          ("cannot listen for other nodes on %s port %d: %s. Stop whatever uses the port, or set"
                  + " listen or links.port in %s.")
              .formatted(
                  folder.listenHost(),
                  folder.linkPort(),
                  Connection.describe(e),
                  folder.root().resolve(NodeFolder.CONFIGURATION)),
          e);
    }
  }

  /** Connections that exist keep the certificate that they were made with. */
  public void renewCredentials() {
    tls = Tls.of(folder.credentials(), prefersNativeTls);
  }

  /** From any thread. The dialler later hears either of a candidate or that the dial failed. */
  public void dial(Dialler dialler, NodeAddress to) {
    // Looking up a name blocks, and one slow name must not hold up the others.
    Thread.startVirtualThread(
        () -> {
          try {
            var address = new InetSocketAddress(to.host(), to.linkPort());
            if (address.isUnresolved()) {
              dialler.dialFailed(
                  "its host name " + to.host() + " is unknown", /* refused= */ false);
            } else {
              thread.execute(() -> connect(dialler, address));
            }
          } catch (RuntimeException e) {
            dialler.dialFailed(Connection.describe(e), /* refused= */ true);
          }
        });
  }

  private void connect(Dialler dialler, InetSocketAddress address) {
    try {
      new Handshake(this, SocketChannel.open(), dialler).begin(address);
    } catch (IOException e) {
      dialler.dialFailed("no socket can be opened; is the limit on files too low?", false);
    } catch (RuntimeException e) {
      LOG.error("A dial could not begin", e);
      dialler.dialFailed(Connection.describe(e), /* refused= */ true);
    }
  }

  private void accepted(SocketChannel channel) {
    makeRoom();
    var handshake = new Handshake(this, channel, null);
    visitors.add(handshake);
    handshake.begin(null);
  }

  /** Turning away the newest instead would let a few idle sockets lock every member out. */
  private void makeRoom() {
    if (visitors.size() >= mostVisitors) {
      Handshake oldest =
          visitors.stream()
              .filter(v -> !v.connection().isSecured())
              .findFirst()
              .orElse(visitors.getFirst());
      visitors.remove(oldest);
      oldest.connection().refuse(new TrustException("too many handshakes are under way"));
    }
  }

  void awaitDirectory(Handshake handshake, X509Certificate from) {
    PublicKey key = from.getPublicKey();
    if (Collections.frequency(awaitedDirectories.values(), key) >= MAX_AWAITED_DIRECTORIES) {
      throw new TrustException("too many directories are on their way from one node");
    }
    awaitedDirectories.put(handshake, key);
  }

  void admit(Handshake handshake, Candidate candidate) {
    forget(handshake);
    metrics.handshakes().increment();
    admitted.accept(candidate);
  }

  void leave(Handshake handshake, String why, boolean turnedAway) {
    forget(handshake);
    if (turnedAway) {
      metrics.refusals().increment();
      if (System.nanoTime() - quietUntil >= 0) {
        quietUntil = System.nanoTime() + LOG_GAP_NANOS;
        LOG.warn("No link with {}: {}", handshake.connection().remoteAddress(), why);
      }
    }
  }

  private void forget(Handshake handshake) {
    visitors.remove(handshake);
    awaitedDirectories.remove(handshake);
  }

  public NodeFolder folder() {
    return folder;
  }

  public Release release() {
    return release;
  }

  void noteRelease(int node, Release theirs) {
    othersReleases.put(node, theirs);
  }

  public Releases releases() {
    return node -> node == folder.id() ? release : othersReleases.get(node);
  }

  public IoThread thread() {
    return thread;
  }

  public Tls tls() {
    return tls;
  }

  public Gossip gossip() {
    return gossip;
  }

  public long suspicionNanos() {
    return suspicionNanos;
  }

  /** How long a connection may be silent before it becomes a link. */
  public long handshakeNanos() {
    return HANDSHAKE_PATIENCE * patienceNanos;
  }

  public long patienceNanos() {
    return patienceNanos;
  }
}
