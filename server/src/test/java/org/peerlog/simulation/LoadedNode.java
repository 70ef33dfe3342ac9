package org.peerlog.simulation;

import static org.peerlog.simulation.Scheduler.MICROSECOND;
import static org.peerlog.simulation.Scheduler.MILLISECOND;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.ClearSeals;
import org.peerlog.datalog.engine.Engine;
import org.peerlog.datalog.engine.EngineHost;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.site.SiteContext;
import org.peerlog.datalog.engine.wire.LoadNote;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.transport.PerfectLinks;
import org.peerlog.datalog.transport.Seals;
import org.peerlog.peer.disclosure.Guesses;
import org.peerlog.server.admission.Admissions;
import org.peerlog.server.admission.LoadMonitor;
import org.peerlog.simulation.workload.AuditMix;
import org.peerlog.supply.sweep.SweepGuard;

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

  /** What the other threads took while the worker last gave way to them. */
  private long chargedBetween;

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
                SweepGuard.within(Guesses.UNLIMITED),
                limits(),
                new MemoryBudget(1L << 30),
                new ExpansionCache(0, 0),
                Hints.none()),
            this);
    admissions = new Admissions(id, 1, new AdmissionHost(), new CompositeMeterRegistry());
    monitor = new LoadMonitor();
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

  /** Admission sees a frame between two turns, before the worker takes it. */
  void receive(int sender, byte[] frame) {
    if (scheduler.now() < pausedUntil) {
      scheduler.after(pausedUntil - scheduler.now(), () -> receive(sender, frame));
      return;
    }
    if (admissions.received(sender, frame)) {
      charge(FRAME_NANOS);
      return;
    }
    submit(
        running -> {
          spend(FRAME_NANOS);
          running.receive(sender, frame);
        });
  }

  void suspects(int node, boolean isSuspected) {
    submit(isSuspected ? running -> running.suspected(node) : running -> running.cleared(node));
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

  /** Admission has a thread of its own, so it also ticks in the middle of a long event. */
  private void spend(long usualNanos) {
    charge(usualNanos);
    if (freeAt >= tickedAt + 2 * Admissions.TICK_MILLIS * MILLISECOND) {
      tickAdmission();
    }
  }

  private void tickAdmission() {
    tickedAt = nowNanos();
    if (admissions.needsTicks()) {
      admissions.tick();
    }
  }

  private void charge(long usualNanos) {
    long nanos = Math.round(usualNanos * slowness * cluster.slowness / cores);
    freeAt = nowNanos() + nanos;
    busyNanos += nanos;
  }

  private void planTurn() {
    if (!isTurnPlanned) {
      isTurnPlanned = true;
      scheduler.after(Math.max(nowNanos(), pausedUntil) - scheduler.now(), this::turn);
    }
  }

  private void turn() {
    monitor.beginTurn(nowMillis());
    takeEvents(events.size(), nowNanos());
  }

  private void takeEvents(int count, long began) {
    for (int left = count; left > 0; left--) {
      int rest = left;
      if (yieldsTo(() -> takeEvents(rest, began))) {
        return;
      }
      events.remove().accept(engine);
    }
    work(nowNanos() + (nowNanos() - began) / Engine.EVENT_TIME_PER_WORK);
  }

  /** Sockets and admission have threads of their own, so they are served during a long turn. */
  private boolean yieldsTo(Runnable rest) {
    boolean isLong = freeAt - scheduler.now() > 2 * MILLISECOND + chargedBetween;
    if (isLong) {
      scheduler.after(
          freeAt - scheduler.now(),
          () -> {
            chargedBetween = freeAt - scheduler.now();
            rest.run();
          });
    }
    return isLong;
  }

  private void work(long until) {
    while (engine.hasWork()) {
      if (yieldsTo(() -> work(until))) {
        return;
      }
      spend(TURN_NANOS);
      engine.work();
      if (nowNanos() >= until) {
        break;
      }
    }
    monitor.endTurn(engine.hasWork() || !events.isEmpty(), nowMillis());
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
    if (scheduler.now() >= pausedUntil) {
      tickAdmission();
    }
    scheduler.after(Admissions.TICK_MILLIS * MILLISECOND, this::tick);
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
  public void sending(int node, byte[] frame) {
    admissions.sending(node, frame, nowMillis());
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

  /** A booking's own frame costs as much as an engine's. */
  private final class AdmissionHost implements Admissions.Host {
    @Override
    public long nowMillis() {
      return LoadedNode.this.nowMillis();
    }

    @Override
    public long randomLong() {
      return cluster.dice.bits();
    }

    @Override
    public void submit(long query, Consumer<Engine> event) {
      LoadedNode.this.submit(event);
    }

    @Override
    public void send(int node, byte[] frame) {
      charge(FRAME_NANOS);
      cluster.carry(LoadedNode.this, node, frame);
    }

    @Override
    public void probe(int node) {
      LoadedNode.this.probe(node);
    }

    @Override
    public long sites() {
      return engine.footprint().openSites();
    }

    @Override
    public int nodes() {
      return cluster.nodes.size();
    }
  }
}
