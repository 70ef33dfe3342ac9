package org.peerlog.simulation;

import static org.peerlog.simulation.Scheduler.MICROSECOND;
import static org.peerlog.simulation.Scheduler.MILLISECOND;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.ClearSeals;
import org.peerlog.engine.Engine;
import org.peerlog.engine.EngineHost;
import org.peerlog.engine.api.EngineLimits;
import org.peerlog.engine.evaluation.ExpansionCache;
import org.peerlog.engine.path.Hints;
import org.peerlog.engine.site.SiteContext;
import org.peerlog.engine.wire.LoadNote;
import org.peerlog.memory.MemoryBudget;
import org.peerlog.node.admission.Admissions;
import org.peerlog.node.admission.LoadMonitor;
import org.peerlog.simulation.workload.AuditMix;
import org.peerlog.store.Pin;
import org.peerlog.store.Reading;
import org.peerlog.transport.Links;
import org.peerlog.transport.PerfectLinks;
import org.peerlog.transport.Seals;

/**
 * A node with one worker, which runs the real engine behind the real admission control. Its work
 * takes virtual time: so much for each turn, lookup, frame and row. Like a real worker, it takes in
 * all the events that have come, and then gives one or more queries a slice.
 */
final class LoadedNode implements EngineHost, PerfectLinks {
  // Only the proportions matter, since the cluster scales them to the capacity that a test wants.
  private static final long TURN_NANOS = 20 * MICROSECOND;
  private static final long FRAME_NANOS = 100 * MICROSECOND;
  private static final long LOOKUP_NANOS = 30 * MICROSECOND;
  private static final long ROW_NANOS = 10 * MICROSECOND;

  final int id;
  final Admissions admissions;

  /** More cores are simulated as one that is faster. */
  int cores = 1;

  /** How many times longer than usual its work takes, as in a JVM that has just started. */
  double slowness = 1;

  /** It does nothing before this time. */
  long pausedUntil;

  /** What it says in every frame, whatever the truth. */
  @Nullable LoadNote lie;

  long busyNanos;

  private final LoadedCluster cluster;
  private final Scheduler scheduler;
  private final Engine engine;
  private final LoadMonitor monitor;
  private final Queue<Consumer<Engine>> events = new ArrayDeque<>();

  /** When the work that it has done so far will be over. */
  private long freeAt;

  private long tickedAt;
  private boolean isTurnPlanned;
  private long alarmAt = Long.MAX_VALUE;

  LoadedNode(int id, LoadedCluster cluster) {
    this.id = id;
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    engine =
        new Engine(
            new SiteContext(
                id,
                () -> cluster.directory,
                this::open,
                _ -> cluster.planner,
                _ -> {},
                limits(),
                new MemoryBudget(1L << 30),
                new ExpansionCache(0, 0),
                Hints.none()),
            this);
    admissions =
        new Admissions(
            id,
            2,
            cluster.dice::bits,
            (_, event) -> submit(event),
            this::nowMillis,
            () -> true,
            new CompositeMeterRegistry());
    monitor = admissions.newMonitor();
    scheduler.after(cluster.dice.below(Admissions.TICK_MILLIS * MILLISECOND), this::tick);
  }

  /** Slices are scaled down as the audits are, so that an audit takes as many as a real one. */
  private static EngineLimits limits() {
    EngineLimits usual = EngineLimits.usual(16);
    return new EngineLimits(
        usual.sliceFuel() / AuditMix.SCALE,
        usual.flushFuel() / AuditMix.SCALE,
        usual.batchBytes(),
        usual.sealedBatchBytes(),
        usual.fewNodes(),
        usual.inlineFuel(),
        usual.heavyMillis());
  }

  void submit(Consumer<Engine> event) {
    events.add(event);
    planTurn();
  }

  void receive(int sender, byte[] frame) {
    submit(
        running -> {
          spend(FRAME_NANOS);
          running.receive(sender, frame);
          monitor.received(sender, frame, nowMillis());
        });
  }

  void readRequest() {
    freeAt = nowNanos() + cluster.requestNanos / cores;
  }

  void writeRows(int count) {
    spend(count * ROW_NANOS);
  }

  long nowNanos() {
    return Math.max(scheduler.now(), freeAt);
  }

  private Reading open(Peer peer, Pin unused) {
    return new Reading.Ready(cluster.facts.get(peer.id()).snapshot(() -> spend(LOOKUP_NANOS)));
  }

  private void spend(long usualNanos) {
    long nanos = Math.round(usualNanos * slowness * cluster.slowness / cores);
    freeAt = nowNanos() + nanos;
    busyNanos += nanos;
    if (freeAt >= tickedAt + 2 * Admissions.TICK_MILLIS * MILLISECOND) {
      tickAdmission();
    }
  }

  private void planTurn() {
    if (!isTurnPlanned) {
      isTurnPlanned = true;
      scheduler.after(Math.max(nowNanos(), pausedUntil) - scheduler.now(), this::turn);
    }
  }

  private void turn() {
    long began = nowNanos();
    monitor.beginTurn(nowMillis());
    while (events.poll() instanceof Consumer<Engine> event) {
      event.accept(engine);
    }
    long worksUntil = nowNanos() + (nowNanos() - began) / Engine.EVENT_TIME_PER_WORK;
    while (engine.hasWork()) {
      spend(TURN_NANOS);
      engine.work();
      if (nowNanos() >= worksUntil) {
        break;
      }
    }
    monitor.endTurn(nowMillis());
    isTurnPlanned = false;
    if (engine.hasWork() || !events.isEmpty()) {
      planTurn();
    } else if (engine.wakesAt() < alarmAt) {
      alarmAt = engine.wakesAt();
      scheduler.after(
          alarmAt * MILLISECOND - scheduler.now(), () -> submit(_ -> alarmAt = Long.MAX_VALUE));
    }
  }

  private void tick() {
    submit(
        running -> {
          monitor.measured(running.backlogMillis(), nowMillis());
          tickAdmission();
          scheduler.after(Admissions.TICK_MILLIS * MILLISECOND, this::tick);
        });
  }

  /** Admission has a thread of its own, so it also ticks in the middle of a long turn. */
  private void tickAdmission() {
    tickedAt = nowNanos();
    admissions.tick(engine.footprint().openSites());
  }

  @Override
  public void send(int node, byte[] frame) {
    spend(FRAME_NANOS);
    cluster.carry(this, node, frame);
  }

  @Override
  public void probe(int node) {
    if (cluster.probes != null) {
      cluster.probes.probe(this, cluster.nodes.get(node));
    }
  }

  @Override
  public void sending(byte[] frame) {
    monitor.sending(frame, engine.backlogMillis(), nowMillis());
    if (lie != null) {
      lie.writeTo(frame);
    }
  }

  @Override
  public int busyPercent() {
    return monitor.busyPercent(nowMillis());
  }

  @Override
  public Links links() {
    return this;
  }

  @Override
  public Seals seals() {
    return new ClearSeals(id);
  }

  @Override
  public long nowMillis() {
    return nowNanos() / MILLISECOND;
  }

  @Override
  public long randomLong() {
    return cluster.dice.bits();
  }

  @Override
  public void crashed(long query, RuntimeException error) {
    throw new AssertionError("the engine met a bug", error);
  }
}
