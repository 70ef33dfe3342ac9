package org.peerlog.peer.mesh.handshake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.net.SocketAddress;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.transport.FrameQuota;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.mesh.socket.Connection;
import org.peerlog.peer.mesh.socket.Frame;
import org.peerlog.peer.mesh.socket.IoThread;
import org.peerlog.peer.trust.Dismissal;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.SignedDirectory;
import org.peerlog.peer.trust.TrustException;

/**
 * A connection's first steps, on the handshaker's thread: TLS, a hello each way, and the newer
 * directory if the two differ. That last step lets a new member introduce itself to nodes that have
 * not heard of it. The older directory is shown first if it has other placements, since the newer
 * may have forgotten one.
 *
 * <p>Invariant: it ends once, by handing a proven connection to a link or by closing it.
 */
final class Handshake implements Connection.Owner, IoThread.Watched {

  /** In units of patience: the end even for one that keeps sending a byte now and then. */
  private static final int LIFETIME = 10;

  private enum Stage {
    HELLO,
    FAREWELL,
    OLDER_DIRECTORY,
    DIRECTORY,
    ADOPTING,
    /** The other end's refusal follows. */
    DISMISSED,
    REFUSED,
    OVER
  }

  private final Handshaker handshaker;
  private final NodeFolder folder;
  private final Connection connection;
  private final @Nullable Dialler dialler;
  private final long startedAt;
  private long heardAt;
  private Stage stage = Stage.HELLO;
  private Lane lane;
  private long ownSerial;
  private long theirSerial;
  private long ownPlacements;
  private int wireVersion;
  private @Nullable Release theirRelease;
  private @Nullable RuntimeException refusal;

  /**
   * @param dialler null if the other end dialled
   */
  Handshake(Handshaker handshaker, SocketChannel channel, @Nullable Dialler dialler) {
    this.handshaker = handshaker;
    this.folder = handshaker.folder();
    this.dialler = dialler;
    this.lane = dialler == null ? Lane.QUERY : dialler.lane();
    this.startedAt = handshaker.thread().now();
    this.heardAt = startedAt;
    this.connection =
        new Connection(
            channel, handshaker.tls().newEngine(dialler != null), handshaker.thread(), this);
  }

  /**
   * @param address to dial, or null if the other end dialled
   */
  void begin(@Nullable SocketAddress address) {
    connection.whenClosed(this::closed);
    handshaker.thread().watch(this);
    connection.open(address);
  }

  Connection connection() {
    return connection;
  }

  @Override
  public void secured(Connection which) {
    ownSerial = folder.hasStoppedServing() ? Hello.DISMISSED : folder.get().serial();
    ownPlacements = folder.signedDirectory().register().placementsDigest();
    connection.send(new Hello(lane, ownSerial, handshaker.release(), ownPlacements).frame());
  }

  @Override
  public void heard(Connection from, int bytes) {
    heardAt = handshaker.thread().now();
  }

  @Override
  public void received(Connection from, Frame frame) {
    try {
      if (stage == Stage.HELLO && frame.kind() == Frame.Kind.HELLO) {
        greeted(Hello.read(frame.payload()));
      } else if (stage == Stage.FAREWELL && frame.kind() == Frame.Kind.FAREWELL) {
        takeFarewell(frame.payload());
      } else if (stage == Stage.DIRECTORY && frame.kind() == Frame.Kind.DIRECTORY) {
        goOnAfter(handshaker.gossip().adopt(frame.payload(), theirSerial, share()));
      } else if (stage == Stage.OLDER_DIRECTORY && frame.kind() == Frame.Kind.DIRECTORY) {
        goOnAfter(handshaker.gossip().compare(frame.payload(), share()));
      } else if (stage == Stage.DIRECTORY && frame.kind() == Frame.Kind.DISMISSAL) {
        stage = Stage.DISMISSED;
        handshaker.gossip().takeDismissal(new String(frame.payload(), UTF_8));
      } else if (stage != Stage.REFUSED) {
        throw new MalformedException("a frame of kind " + frame.kind() + " came out of turn");
      }
    } catch (MalformedException | TrustException e) {
      refuse(e);
    }
  }

  @Override
  public boolean tick(long now) {
    if (stage == Stage.OVER) {
      return false;
    }
    long patience = handshaker.patienceNanos();
    if (refusal != null && now - heardAt >= patience) {
      connection.refuse(refusal);
    } else if (!connection.isConnected() && now - startedAt >= patience + patience / 8) {
      // A kernel answers however busy its process is, so this needs little more than a ping's time.
      connection.abort("its machine does not answer");
    } else if (now - heardAt >= handshaker.handshakeNanos()
        || now - startedAt >= LIFETIME * patience) {
      connection.abort("the handshake took too long");
    }
    return true;
  }

  private void greeted(Hello hello) {
    agreeOnVersion(hello.release());
    theirSerial = hello.serial();
    if (dialler == null) {
      lane = hello.lane();
    }
    if (ownSerial == Hello.DISMISSED) {
      String key = Keys.fingerprint(certificate().getPublicKey());
      connection.send(Frame.farewell(folder.farewell(key)));
    }
    boolean compares =
        hello.placements() != 0
            && hello.placements() != ownPlacements
            && Math.min(ownSerial, theirSerial) != Hello.DISMISSED;
    if (compares && ownSerial <= theirSerial && listedNode() != null) {
      connection.send(Frame.directory(folder.signedDirectory().text()));
    } else if (compares && ownSerial <= theirSerial) {
      connection.send(Frame.directory("")); // A former member must not learn the present ones.
    }
    if (theirSerial == Hello.DISMISSED) {
      stage = Stage.FAREWELL;
      connection.allowFrames(Frame.MAX_FAREWELL_BYTES);
      connection.chargeTo(share());
    } else if (theirSerial > ownSerial || compares) {
      stage = theirSerial > ownSerial ? Stage.DIRECTORY : Stage.OLDER_DIRECTORY;
      handshaker.awaitDirectory(this, certificate());
      connection.allowFrames(Frame.MAX_DIRECTORY_BYTES);
      connection.chargeTo(share());
    } else {
      handOver();
    }
  }

  private void agreeOnVersion(Release theirs) {
    theirRelease = theirs;
    Release own = handshaker.release();
    OptionalInt shared = own.wire().newestSharedWith(theirs.wire());
    if (shared.isPresent()) {
      wireVersion = shared.getAsInt();
      return;
    }
    NodeAddress other = listedNode();
    if (other != null) {
      handshaker.noteRelease(other.id(), theirs);
    }
    String name = other != null ? other.name() : "at " + connection.remoteAddress();
    throw new MalformedException(
        Release.whoMustUpgrade(folder.address().name(), own, name, theirs).orElseThrow());
  }

  /** Null for a newcomer, whose directory this node has yet to see. */
  private @Nullable NodeAddress listedNode() {
    try {
      return folder.signedDirectory().identify(certificate(), Instant.now());
    } catch (TrustException _) {
      return null;
    }
  }

  private void takeFarewell(byte[] farewell) {
    connection.allowFrames(Frame.MAX_CONTROL_BYTES);
    String key = Keys.fingerprint(certificate().getPublicKey());
    if (!folder.signedDirectory().register().listsKey(key)) {
      folder.departed(key, farewell);
    }
    handOver();
  }

  private FrameQuota.Share share() {
    return handshaker.gossip().shareOf(certificate().getPublicKey());
  }

  private void goOnAfter(CompletableFuture<Void> adoption) {
    stage = Stage.ADOPTING;
    connection.disown();
    adoption
        .whenCompleteAsync((_, error) -> adopted(error), handshaker.thread())
        .exceptionally(_ -> null);
  }

  private void adopted(@Nullable Throwable error) {
    if (stage != Stage.ADOPTING) {
      return;
    }
    try {
      if (error != null) {
        throw new TrustException(Connection.describe(error), error);
      }
      handOver();
    } catch (TrustException e) {
      refuse(e);
    }
  }

  private void handOver() {
    SignedDirectory directory = folder.signedDirectory();
    tellIfDismissed(directory);
    NodeIdentity nodeIdentity = NodeIdentity.check(folder, certificate(), lane);
    if (dialler != null && nodeIdentity.node() != dialler.node()) {
      throw new TrustException("another node answered at its address");
    }
    handshaker.noteRelease(nodeIdentity.node(), requireNonNull(theirRelease));
    if (theirSerial < ownSerial) {
      connection.send(Frame.directory(directory.text()));
    }
    stage = Stage.OVER;
    connection.disown();
    long shared = Math.max(ownSerial, theirSerial);
    handshaker.admit(
        this, new Candidate(connection, nodeIdentity, dialler != null, shared, wireVersion));
  }

  /** A node that is merely refused would go on answering its clients from the past. */
  private void tellIfDismissed(SignedDirectory directory) {
    String key = Keys.fingerprint(certificate().getPublicKey());
    if (!directory.register().listsKey(key)
        && theirSerial != Hello.DISMISSED
        && theirSerial < ownSerial
        && directory.register().dismissal(key).orElse(null) instanceof Dismissal notice) {
      connection.send(new Frame(Frame.Kind.DISMISSAL, notice.line().getBytes(UTF_8)));
    }
  }

  /** The other end hangs up when it has read why: closing first could discard the reason. */
  private void refuse(RuntimeException why) {
    stage = Stage.REFUSED;
    refusal = why;
    connection.allowFrames(Frame.MAX_CONTROL_BYTES);
    connection.send(Frame.refusal(String.valueOf(why.getMessage())));
  }

  private void closed() {
    if (stage == Stage.OVER) {
      return;
    }
    stage = Stage.OVER;
    String why = refusal == null ? connection.failure() : String.valueOf(refusal.getMessage());
    boolean refused = refusal != null || connection.wasRefused();
    handshaker.leave(this, why, refused && dialler == null);
    if (dialler != null) {
      dialler.dialFailed(why, refused);
    }
  }

  private X509Certificate certificate() {
    try {
      return connection.certificate();
    } catch (SSLPeerUnverifiedException e) {
      throw new TrustException("no certificate was shown", e);
    }
  }
}
