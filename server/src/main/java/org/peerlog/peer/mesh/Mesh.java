package org.peerlog.peer.mesh;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.transport.FrameQuota;
import org.peerlog.datalog.transport.Jobs;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.transport.LinkState;
import org.peerlog.datalog.transport.Links;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.Settings;
import org.peerlog.peer.mesh.handshake.Candidate;
import org.peerlog.peer.mesh.handshake.Gossip;
import org.peerlog.peer.mesh.handshake.Handshaker;
import org.peerlog.peer.mesh.socket.IoThread;
import org.peerlog.peer.process.Failures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's links to all others. Make it, give each lane its listener, and start it. While it
 * runs, it also keeps the node's directory and certificate up to date.
 */
public final class Mesh implements Jobs, AutoCloseable {
  private static final Duration EXPIRY_NOTICE = Duration.ofDays(30);
  private static final Logger LOG = LoggerFactory.getLogger(Mesh.class);

  private final NodeFolder folder;
  private final MeshTuning tuning;
  private final ScheduledExecutorService housekeeper =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("peerlog-directory").daemon().factory());
  private final List<Flusher> flushers;
  private final Map<Lane, LaneLinks> lanes = new EnumMap<>(Lane.class);
  private final Handshaker handshaker;
  private final AtomicInteger jobs = new AtomicInteger();

  public Mesh(NodeFolder folder, MeterRegistry registry) {
    this(folder, registry, Release.CURRENT, MeshTuning.forThisMachine());
  }

  Mesh(NodeFolder folder, MeterRegistry registry, Release release, MeshTuning tuning) {
    this.folder = folder;
    this.tuning = tuning;
    flushers =
        IntStream.range(0, tuning.threads())
            .mapToObj(i -> new Flusher(new IoThread("peerlog-links-" + i)))
            .toList();
    LinkMetrics metrics = LinkMetrics.register(registry, folder);
    handshaker =
        new Handshaker(
            folder,
            release,
            tuning.prefersNativeTls(),
            new Gossip(folder, housekeeper),
            metrics.handshakes(),
            this::admit);
    metrics.watchReleases(folder, handshaker.releases());
    var quota = new FrameQuota(backlogBytes(folder));
    for (Lane lane : Lane.values()) {
      lanes.put(lane, new LaneLinks(lane, handshaker, flushers, quota, metrics));
    }
  }

  /** May be used at once; what is sent waits for {@link #start}. */
  public Links links(Lane lane) {
    return lane(lane);
  }

  /** Of the query lane, on which every node is dialled. Any thread may call. */
  public LinkState stateOf(int node) {
    return lane(Lane.QUERY).link(node).state();
  }

  @Override
  public Waker add(String name, Job job) {
    return flushers.get(jobs.getAndIncrement() % flushers.size()).thread().add(name, job);
  }

  /**
   * While a lane is withdrawn it has no links, so other nodes fail over as if this one were down.
   * Any thread may call.
   */
  public void setWithdrawn(Lane lane, boolean isWithdrawn) {
    lane(lane).setWithdrawn(isWithdrawn);
  }

  /** Before {@link #start}. */
  public void listen(Lane lane, Links.Listener listener) {
    lane(lane).listen(listener);
  }

  /**
   * @throws org.peerlog.peer.config.ConfigException if the port cannot be had
   */
  @SuppressWarnings("FutureReturnValueIgnored") // They run until the housekeeper is shut down.
  public void start() {
    handshaker.open();
    LOG.info(
        "Links on {} port {}, with {}", folder.listenHost(), folder.linkPort(), handshaker.tls());
    var predialler = new Predialler(folder, lane(Lane.QUERY), handshaker.thread());
    folder.onCredentialsChange(handshaker::renewCredentials);
    folder.onCredentialsChange(
        () -> lanes.values().forEach(lane -> lane.all().forEach(Link::showRenewal)));
    folder.onDirectoryChange(
        _ -> {
          reviewLinks();
          // Even with predialling off: this is how the news reaches nodes that we never talk to.
          predialler.beginRound();
        });
    housekeeper.scheduleWithFixedDelay(Failures.guarded(this::refreshFolder), 1, 1, SECONDS);
    var removed = new RemovedNodes(folder, handshaker);
    housekeeper.scheduleWithFixedDelay(Failures.guarded(removed::dial), 1, 2, SECONDS);
    housekeeper.scheduleWithFixedDelay(Failures.guarded(this::reviewLinks), 10, 10, MINUTES);
    housekeeper.scheduleWithFixedDelay(Failures.guarded(this::warnOfExpiry), 0, 1, DAYS);
    flushers.forEach(Flusher::start);
    if (tuning.predials()) {
      predialler.beginRound();
    }
  }

  /** What is queued gets one last write. Listeners hear nothing more. */
  @Override
  public void close() {
    lanes.values().forEach(LaneLinks::close);
    flushers.forEach(Flusher::flush);
    handshaker.thread().stop();
    flushers.forEach(flusher -> flusher.thread().stop());
    // Waits, so that no directory is saved or announced once this has returned.
    housekeeper.close();
  }

  private void admit(Candidate candidate) {
    lane(candidate.nodeIdentity().lane()).link(candidate.nodeIdentity().node()).take(candidate);
  }

  private void reviewLinks() {
    lanes.values().forEach(lane -> lane.all().forEach(Link::review));
  }

  private void refreshFolder() {
    try {
      folder.refresh();
    } catch (RuntimeException e) {
      LOG.error("A change in {} could not be applied", folder.root(), e);
    }
  }

  private void warnOfExpiry() {
    Instant expiry = folder.credentials().certificate().getNotAfter().toInstant();
    if (Instant.now().plus(EXPIRY_NOTICE).isAfter(expiry)) {
      LOG.warn("This node's certificate expires at {}; see `peerlog member request`", expiry);
    }
  }

  private LaneLinks lane(Lane lane) {
    return Objects.requireNonNull(lanes.get(lane));
  }

  /** One node may take half, which must have room for the largest frame and others beside it. */
  private static long backlogBytes(NodeFolder folder) {
    long chosen = folder.get(Settings.LINKS_BACKLOG);
    long least = 3L * Lane.REPLICATION.mostFrameBytes();
    return chosen != 0 ? chosen : Math.max(least, Runtime.getRuntime().maxMemory() / 5);
  }
}
