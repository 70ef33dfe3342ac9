package org.peerlog.peer.mesh;

import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.transport.LinkState;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.mesh.handshake.Candidate;
import org.peerlog.peer.mesh.handshake.Dialler;
import org.peerlog.peer.mesh.handshake.NodeIdentity;
import org.peerlog.peer.mesh.socket.Connection;
import org.peerlog.peer.mesh.socket.Frame;
import org.peerlog.peer.mesh.socket.IoThread;
import org.peerlog.peer.trust.TrustException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One lane to one node, through any number of connections, one at a time. Confined to one thread,
 * but for the methods that say otherwise.
 *
 * <p>Invariant: frames are dropped only in {@link #lose}, before the listener is told; and they are
 * written only to the connection that both ends agreed on. So dialling each other at the same
 * moment loses nothing, and reports nothing.
 */
final class Link implements Dialler, Connection.Owner, IoThread.Watched {
  /** How long frames wait for a dial before the listener is told, in units of suspicion. */
  private static final int DIAL_SUSPICION = 4;

  private static final String WITHDRAWN = "a query worker is stuck";

  private static final Logger LOG = LoggerFactory.getLogger(Link.class);

  private final LaneLinks lane;
  private final NodeFolder folder;
  private final int node;
  private final Flusher flusher;
  private final IoThread thread;
  private final SendQueue sendQueue;
  private final SealKeys sealKeys = new SealKeys();
  private final AtomicBoolean probed = new AtomicBoolean();
  private final Candidates candidates = new Candidates();
  private final Redial redial;
  private volatile @Nullable Session session;
  private volatile boolean down;
  private volatile boolean dialling;
  private volatile LinkState lastFailure = LinkState.UNTRIED;
  private @Nullable Offer accepted;
  private long losses;
  private boolean suspected;
  private @Nullable Long neededSince;
  private String lastRefusal = "";

  Link(LaneLinks lane, int node, Flusher flusher) {
    this.lane = lane;
    this.folder = lane.handshaker().folder();
    this.node = node;
    this.flusher = flusher;
    this.thread = flusher.thread();
    this.redial = new Redial(thread, this::dial);
    this.sendQueue = new SendQueue(lane.quota().of(node), () -> flusher.enlist(this));
  }

  /** From any thread. */
  void send(byte[] payload) {
    sendQueue.add(new Frame(Frame.Kind.DATA, payload));
    if (isCongested()) {
      flusher.flush();
    }
  }

  /** From any thread. */
  void probe() {
    if (!probed.get() && probed.compareAndSet(false, true)) {
      wake();
    }
  }

  /** From any thread. */
  void wake() {
    sendQueue.enlist();
    flusher.flush();
  }

  /** From any thread. Dials though nothing is to be sent, and tells nobody if that fails. */
  void predial() {
    thread.execute(
        () -> {
          if (!down) {
            dial();
          }
        });
  }

  /** From any thread. */
  @Override
  public void dialFailed(String why, boolean refused) {
    thread.execute(
        () -> {
          dialling = false;
          attemptFailed(why, refused);
        });
  }

  /** From the handshaker's thread. */
  void take(Candidate candidate) {
    candidate.connection().moveTo(thread, () -> consider(candidate));
  }

  /** From any thread, when the directory has changed or certificates may have expired. */
  void review() {
    thread.execute(this::checkAgainstDirectory);
  }

  /** From any thread, when this node's certificate has changed. */
  void showRenewal() {
    thread.execute(
        () -> {
          if (session instanceof Session current) {
            current.showRenewal();
          }
        });
  }

  /** From any thread, once the lane is withdrawn. Redialling brings the link back afterwards. */
  void withdraw() {
    thread.execute(
        () -> {
          if (session != null || !candidates.isEmpty()) {
            candidates.dropAll(WITHDRAWN);
            lose(WITHDRAWN);
          }
        });
  }

  /** Does what senders have asked for since the last time. */
  void attend() {
    sendQueue.attend();
    Session current = session;
    if (sendQueue.hasOverflowed()) {
      lose("more waits to be sent than links.backlog allows");
    } else if (current != null) {
      current.attend();
    } else if (isNeeded()) {
      if (!down) {
        dial();
      }
      if (neededSince == null) {
        neededSince = thread.now();
        thread.watch(this);
      }
    }
  }

  @Override
  public boolean tick(long now) {
    candidates.abortOverdue(now, lane.handshaker().handshakeNanos());
    // Whoever sends should not have to wait out a dial that hangs.
    if (neededSince != null
        && now - neededSince >= DIAL_SUSPICION * lane.handshaker().suspicionNanos()) {
      if (down) {
        lose("it still does not answer");
      } else {
        suspect();
      }
    }
    return neededSince != null || !candidates.isEmpty();
  }

  private void dial() {
    if (session != null || dialling || candidates.anyDialled()) {
      return;
    }
    dialling = true;
    NodeAddress address = folder.get().node(node);
    if (lane.isWithdrawn()) {
      dialFailed(WITHDRAWN, /* refused= */ false);
    } else if (address != null) {
      lane.handshaker().dial(this, address);
    } else {
      dialFailed("it is not in the directory", /* refused= */ true);
    }
  }

  private void consider(Candidate candidate) {
    Connection connection = candidate.connection();
    if (candidate.dialled()) {
      dialling = false;
      if (session != null) {
        connection.abort("the other end dialled first");
        return;
      }
    }
    candidates.add(candidate, thread.now());
    thread.watch(this);
    connection.whenClosed(() -> closed(connection));
    if (lane.isWithdrawn()) {
      connection.send(Frame.refusal(WITHDRAWN));
      connection.abort(WITHDRAWN);
      if (!down) {
        lose(WITHDRAWN); // So that this end dials as soon as it may, since the other will not.
      }
      return;
    }
    if (!isChooser()) {
      connection.send(new Offer(lane.incarnation(), losses).frame());
    }
    connection.adopt(this);
  }

  @Override
  public void heard(Connection from, int bytes) {}

  @Override
  public void received(Connection from, Frame frame) {
    Candidate candidate = candidates.get(from);
    Frame.Kind expected = isChooser() ? Frame.Kind.OFFER : Frame.Kind.ACCEPT;
    if (candidate == null || frame.kind() != expected) {
      throw new MalformedException("a frame of kind " + frame.kind() + " came out of turn");
    }
    if (isChooser()) {
      Offer offer = Offer.read(frame.payload());
      if (session != null && accepted != null && !offer.supersedes(accepted)) {
        from.abort("we dialled first");
        // Or else our ACCEPT was lost, and the other end has never had the connection that we have.
        probe();
        return;
      }
      accepted = offer;
      from.send(Frame.ACCEPT);
    }
    establish(candidate);
  }

  private void establish(Candidate chosen) {
    candidates.remove(chosen.connection());
    if (session != null) {
      lose("it made a new connection, so it has lost the old one");
    }
    candidates.dropAll("another connection was chosen");
    var fresh = new Session(this, lane, chosen, sendQueue, probed);
    session = fresh;
    neededSince = null;
    fresh.begin();
    if (chosen.sharedSerial() != folder.get().serial()
        || chosen.nodeIdentity().serial() != folder.get().serial()) {
      checkAgainstDirectory();
    }
    if (session == null) {
      return;
    }
    redial.succeeded();
    lastFailure = LinkState.UNTRIED;
    lastRefusal = "";
    clear();
    if (down) {
      down = false;
      LOG.info("The {} link to {} is up", lane(), name());
      lane.tell(node, Links.Listener::restored);
    }
    wake();
  }

  private void checkAgainstDirectory() {
    Session current = session;
    if (current == null) {
      planRedial();
      return;
    }
    try {
      NodeIdentity.check(folder, current.certificate(), lane());
      if (lane() == Lane.QUERY) {
        current.announceDirectory();
      }
    } catch (TrustException e) {
      lose(String.valueOf(e.getMessage()));
    }
  }

  private void closed(Connection connection) {
    Session current = session;
    if (current != null && current.connection().equals(connection)) {
      lose(connection.failure());
    } else if (candidates.remove(connection)) {
      attemptFailed(connection.failure(), connection.wasRefused());
    }
  }

  private void attemptFailed(String why, boolean refused) {
    if (session != null || dialling || !candidates.isEmpty()) {
      return;
    }
    if (refused && !why.equals(lastRefusal)) {
      lastRefusal = why;
      LOG.warn("No {} link to {}: {}", lane(), name(), why);
    }
    lastFailure = refused ? LinkState.REFUSED : LinkState.OUT_OF_REACH;
    redial.failed(refused);
    if (isNeeded()) {
      lose(why);
    } else {
      planRedial();
    }
  }

  void suspect() {
    if (!suspected) {
      suspected = true;
      lane.metrics().suspicions().increment();
      lane.tell(node, Links.Listener::suspected);
    }
  }

  boolean isSuspected() {
    return suspected;
  }

  void clear() {
    if (suspected) {
      suspected = false;
      lane.tell(node, Links.Listener::cleared);
    }
  }

  /** Drops the connection and all that waits, and says so: again, if the link was down already. */
  void lose(String why) {
    Session current = session;
    if (current != null) {
      session = null;
      losses++;
      current.end(why);
      // They carry offers from before this loss, which the chooser would take for duplicates.
      candidates.dropAll(why);
    }
    probed.set(false);
    sendQueue.clear();
    suspected = false;
    neededSince = null;
    if (!down && !lane.isClosed()) {
      down = true;
      lane.metrics().losses().increment();
      LOG.info("The {} link to {} is down: {}", lane(), name(), why);
    }
    planRedial();
    lane.tell(node, Links.Listener::lost);
  }

  /** A node that is not in the directory is left alone until the directory changes. */
  private void planRedial() {
    if (down && folder.get().node(node) != null) {
      redial.plan();
    }
  }

  private boolean isNeeded() {
    return sendQueue.heldBytes() > 0 || probed.get();
  }

  private boolean isChooser() {
    return folder.id() < node;
  }

  private String name() {
    NodeAddress known = folder.get().node(node);
    return known != null ? known.name() : "node " + node;
  }

  @Override
  public int node() {
    return node;
  }

  @Override
  public Lane lane() {
    return lane.lane();
  }

  SealKeys sealKeys() {
    return sealKeys;
  }

  IoThread thread() {
    return thread;
  }

  /** From any thread. */
  int wireVersionOr(int unconnected) {
    return session instanceof Session current ? current.wireVersion() : unconnected;
  }

  /** From any thread. */
  boolean isLagging() {
    return session instanceof Session current && current.isLagging();
  }

  /** From any thread. */
  LinkState state() {
    return isUp() ? LinkState.UP : lastFailure;
  }

  boolean isUp() {
    return session != null;
  }

  boolean isDown() {
    return down;
  }

  boolean isDialling() {
    return dialling;
  }

  boolean isCongested() {
    return sendQueue.heldBytes() > lane.congestionBytes() || sendQueue.hasOverflowed();
  }

  long backlogBytes() {
    return sendQueue.heldBytes();
  }
}
