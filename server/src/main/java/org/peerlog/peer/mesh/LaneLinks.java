package org.peerlog.peer.mesh;

import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.transport.FrameQuota;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.transport.Releases;
import org.peerlog.datalog.transport.Seals;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.mesh.handshake.Handshaker;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The links of one lane, each made when it is first named, and the lane's listener. */
final class LaneLinks implements Links, Seals {
  /** A number this far beyond our directory may be from a newer one; any other is made up. */
  private static final int UNHEARD_OF_NODES = 1024;

  private static final Logger LOG = LoggerFactory.getLogger(LaneLinks.class);

  private final Lane lane;
  private final Handshaker handshaker;
  private final int self;
  private final FrameQuota quota;
  private final List<Flusher> flushers;
  private final Map<Integer, Link> links = new ConcurrentHashMap<>();
  private final LinkMetrics.OfLane metrics;
  private final long congestionBytes;
  private final long incarnation = new SecureRandom().nextLong();
  private volatile @Nullable Listener listener;
  private volatile boolean closed;
  private volatile boolean isWithdrawn;

  LaneLinks(
      Lane lane,
      Handshaker handshaker,
      List<Flusher> flushers,
      FrameQuota quota,
      LinkMetrics metrics) {
    this.quota = quota;
    this.lane = lane;
    this.handshaker = handshaker;
    this.self = handshaker.folder().id();
    this.flushers = flushers;
    this.metrics = metrics.register(lane, links.values());
    // A node has hundreds of query links but few others, and those carry bulk.
    this.congestionBytes = lane == Lane.QUERY ? 1 << 20 : 8 << 20;
  }

  @Override
  public void send(int node, byte[] frame) {
    if (frame.length > lane.mostFrameBytes()) {
      throw new IllegalArgumentException("a frame of " + frame.length + " bytes is too large");
    }
    metrics.framesSent().increment();
    if (node == self) {
      flusherOf(node).thread().execute(() -> deliver(node, frame));
      return;
    }
    Link link = plausibleLink(node);
    if (link != null) {
      link.send(frame);
    }
  }

  @Override
  public void flush() {
    flushers.forEach(Flusher::flush);
  }

  @Override
  public void probe(int node) {
    Link link = node == self ? null : plausibleLink(node);
    if (link != null) {
      link.probe();
    }
  }

  @Override
  public boolean isCongested(int node) {
    Link link = links.get(node);
    return link != null && link.isCongested();
  }

  @Override
  public int wireVersion(int node) {
    int oldest = handshaker.release().wire().oldest();
    return links.get(node) instanceof Link link ? link.wireVersionOr(oldest) : oldest;
  }

  @Override
  public boolean isConnected(int node) {
    return links.get(node) instanceof Link link && link.isUp();
  }

  @Override
  public boolean isLagging(int node) {
    return links.get(node) instanceof Link link && link.isLagging();
  }

  @Override
  public Releases releases() {
    return handshaker.releases();
  }

  @Override
  public FrameQuota quota() {
    return quota;
  }

  @Override
  public Seals seals() {
    return this;
  }

  @Override
  public byte @Nullable [] seal(int node, long context, byte[] contents) {
    return links.get(node) instanceof Link link ? link.sealKeys().seal(context, contents) : null;
  }

  @Override
  public byte @Nullable [] open(int node, long context, byte[] sealed) {
    return links.get(node) instanceof Link link ? link.sealKeys().open(context, sealed) : null;
  }

  Link link(int node) {
    Link known = links.get(node);
    return known != null
        ? known
        : links.computeIfAbsent(node, n -> new Link(this, n, flusherOf(n)));
  }

  /** Reports a made-up number as lost, without keeping anything for it. */
  private @Nullable Link plausibleLink(int node) {
    int beyond = handshaker.folder().signedDirectory().register().nextNode() + UNHEARD_OF_NODES;
    if (node >= 0 && node < beyond) {
      return link(node);
    }
    flusherOf(node).thread().execute(() -> tell(node, Listener::lost));
    return null;
  }

  private Flusher flusherOf(int node) {
    return flushers.get(Math.floorMod(node, flushers.size()));
  }

  /** If the listener fails, the frame has not arrived, and hanging up is how its sender hears. */
  void deliver(int node, byte[] frame) {
    metrics.framesReceived().increment();
    try {
      Listener current = listener;
      if (current != null) {
        current.received(node, frame);
      }
    } catch (MalformedException e) {
      throw e;
    } catch (RuntimeException e) {
      LOG.error("A {} frame from node {} could not be handled", lane, node, e);
      throw new MalformedException("a frame could not be handled");
    }
  }

  /** Gives the listener news of a link. */
  void tell(int node, ObjIntConsumer<Listener> news) {
    try {
      Listener current = listener;
      if (current != null) {
        news.accept(current, node);
      }
    } catch (RuntimeException e) {
      LOG.error("A change in the {} link to node {} could not be handled", lane, node, e);
    }
  }

  void listen(Listener newListener) {
    listener = newListener;
  }

  void close() {
    closed = true;
    listener = null;
  }

  void setWithdrawn(boolean withdrawn) {
    isWithdrawn = withdrawn;
    if (withdrawn) {
      links.values().forEach(Link::withdraw);
    }
  }

  boolean isWithdrawn() {
    return isWithdrawn;
  }

  boolean isClosed() {
    return closed;
  }

  Collection<Link> all() {
    return links.values();
  }

  Lane lane() {
    return lane;
  }

  Handshaker handshaker() {
    return handshaker;
  }

  LinkMetrics.OfLane metrics() {
    return metrics;
  }

  /** Lower when the quota runs short, so that honest senders hold back before it refuses them. */
  long congestionBytes() {
    return Math.min(congestionBytes, quota.freeBytes() / 8);
  }

  long incarnation() {
    return incarnation;
  }
}
