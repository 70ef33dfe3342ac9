package org.peerlog.server.node.query;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.Engine;
import org.peerlog.datalog.engine.EngineHost;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.site.SiteContext;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.transport.Jobs;
import org.peerlog.datalog.transport.LinkNews;
import org.peerlog.datalog.transport.Links;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.process.Heartbeat;
import org.peerlog.server.admission.Admissions;
import org.peerlog.server.admission.LoadMonitor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One engine, and the events that wait for it. It works in turns, most of them on the thread that
 * read its frames: see {@link Jobs}.
 */
final class Worker implements EngineHost, Jobs.Job {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Logger log = LoggerFactory.getLogger(Worker.class);
  private static final Logger slowLog = LoggerFactory.getLogger(Worker.class.getName() + ".Slow");

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Admissions.TICK_MILLIS);

  /** The frames that all queries send to one node during a turn share one write. */
  private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A job must name some time for its next turn, even if it has nothing to do. */
  private static final long LONGEST_SLEEP_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final long LAZY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Stands for a node, as the source of the events that begin at this one. */
  private static final int HERE = -1;

  /** See {@link EngineHost#passOnEnded}. */
  interface Siblings {
    long[] passOnEnded(Worker from, int origin, long[] queries, boolean canWait);
  }

  private final Siblings siblings;
  private final @Nullable Worker learner;
  private final KeptStore kept;
  private final Links links;
  private final Engine engine;
  private final Admissions admissions;
  private final LoadMonitor monitor;
  private final WorkClock workClock = new WorkClock();
  private final FrameIntake<Consumer<Engine>> events = new FrameIntake<>(workClock::nanos);
  private final LinkNews<Engine> news = new LinkNews<>(this::enqueue);
  private final Displacement displacement = Displacement.ofThisProcess(workClock::nanos);
  private final Jobs.Waker waker;

  /** Every visit needs some, and each call for them takes a lock that all threads share. */
  private final ByteBuffer randomBytes = ByteBuffer.allocate(512).position(512);

  private volatile boolean running = true;
  private volatile @Nullable Heartbeat turn;
  private volatile Engine.Footprint footprint = new Engine.Footprint(0, 0);
  private volatile long sleepsUntil = System.nanoTime();
  private boolean hasUnwrittenFrames;
  private long lastRoundNanos;
  private long awakeMeasuredAt = System.nanoTime();
  private long sleptNanos;
  private double awakeShare;
  private long nextTick = System.nanoTime();

  /**
   * @param learner the worker that learns paths, or null if this one does
   */
  Worker(
      int number,
      SiteContext context,
      KeptStore kept,
      Links links,
      Jobs jobs,
      Admissions admissions,
      Siblings siblings,
      @Nullable Worker learner) {
    this.siblings = siblings;
    this.admissions = admissions;
    this.monitor = admissions.newMonitor();
    this.learner = learner;
    this.kept = kept;
    this.links = links;
    this.engine = new Engine(context, this);
    this.waker = jobs.add("query-" + number, this);
  }

  void start() {
    waker.wake();
  }

  void submit(Consumer<Engine> event) {
    submit(HERE, event);
  }

  /** A frame from that node. */
  void submit(int node, Consumer<Engine> event) {
    news.separate(node);
    enqueue(node, event);
  }

  /** The same, but it does not wake a worker that will soon have a turn in any case. */
  void submitLazily(int node, Consumer<Engine> event) {
    events.add(node, event);
    if (sleepsUntil - System.nanoTime() > LAZY_NANOS) {
      waker.wake();
    }
  }

  /** News of that node's link. */
  void tell(int node, String kind, Consumer<Engine> event) {
    news.tell(node, kind, event);
  }

  private void enqueue(int node, Consumer<Engine> event) {
    events.add(node, event);
    waker.wake();
  }

  /** Only for this worker's events. */
  LoadMonitor monitor() {
    return monitor;
  }

  /** The heartbeat of the thread that has this worker's turn, or null between turns. */
  @Nullable Heartbeat turn() {
    return turn;
  }

  /** As of the last turn. */
  Engine.Footprint footprint() {
    return footprint;
  }

  /** Waits for a turn that is under way, since the stores that it reads are closed next. */
  void stop() {
    running = false;
    synchronized (this) {
      events.takeRound(0, /* hasSpareTime= */ true, _ -> {});
      engine.stop();
    }
  }

  @Override
  public synchronized long runTurn() {
    try {
      turn = Heartbeat.ofThisThread();
      Heartbeat.beat();
      return running ? work() : System.nanoTime() + TICK_NANOS;
    } catch (Throwable error) {
      // Otherwise the node would answer pings but not queries, and so never be failed over.
      var fatal = new AssertionError("a query worker died", error);
      Failures.stopIfFatal(fatal);
      throw fatal;
    } finally {
      turn = null;
    }
  }

  private long work() {
    long start = System.nanoTime();
    long now = start;
    boolean isIdle;
    monitor.beginTurn(nowMillis());
    displacement.beginTurn();
    measureAwakeShare(now);
    do {
      long began = now;
      events.takeRound(lastRoundNanos, !engine.hasLightWork(), this::guarded);
      now = System.nanoTime();
      long worksUntil = now + (now - began) / Engine.EVENT_TIME_PER_WORK;
      do {
        guarded(Engine::work);
        now = System.nanoTime();
      } while (now - worksUntil < 0 && engine.hasWork() && !engine.awaitsWrites());
      if (now - nextTick >= 0) {
        nextTick = now + TICK_NANOS;
        monitor.measured(engine.backlogMillis(), nowMillis());
      }
      isIdle = !engine.hasWork() && events.isEmpty();
      lastRoundNanos = isIdle ? 0 : now - began;
    } while (!isIdle && now - start < TURN_NANOS && !engine.awaitsWrites());
    links.flush();
    hasUnwrittenFrames = false;
    monitor.endTurn(!isIdle, nowMillis());
    displacement.endTurn(!isIdle);
    footprint = engine.footprint();
    if (!isIdle) {
      return now;
    }
    sleepsUntil =
        Math.min(TimeUnit.MILLISECONDS.toNanos(engine.wakesAt()), now + LONGEST_SLEEP_NANOS);
    return events.isEmpty() ? sleepsUntil : now;
  }

  @Override
  public long workMillis() {
    return TimeUnit.NANOSECONDS.toMillis(workClock.nanos());
  }

  @Override
  public long displacedMillis() {
    return displacement.millis();
  }

  private void guarded(Consumer<Engine> event) {
    Heartbeat.beat();
    try {
      event.accept(engine);
    } catch (RuntimeException e) {
      log.error("A query worker met a bug; the query concerned will end at its deadline", e);
    }
  }

  @Override
  public KeptStore keptStore() {
    return kept;
  }

  @Override
  public Links links() {
    return links;
  }

  @Override
  public boolean learnsPaths() {
    return learner == null;
  }

  @Override
  public void passToLearner(Message.Mapping steps) {
    requireNonNull(learner).submit(other -> other.learn(steps));
  }

  @Override
  public long[] passOnEnded(int origin, long[] queries, boolean canWait) {
    return siblings.passOnEnded(this, origin, queries, canWait);
  }

  /** Sockets and TLS take about as long as turns do, but a worker may also have its own thread. */
  @Override
  public int busyPercent() {
    return Math.max(monitor.busyPercent(nowMillis()), (int) (100 * awakeShare));
  }

  private void measureAwakeShare(long now) {
    double nanos = (double) Math.max(1, now - awakeMeasuredAt);
    long slept = waker.sleptNanos() - sleptNanos;
    awakeMeasuredAt = now;
    sleptNanos += slept;
    double weight = Math.min(1, nanos / 1e6 / LoadMonitor.BUSY_MEMORY_MILLIS);
    awakeShare += weight * (Math.max(0, 1 - slept / nanos) - awakeShare);
  }

  @Override
  public void sending(int node, byte[] frame) {
    long now = nowMillis();
    monitor.sending(frame, engine.backlogMillis(), now);
    admissions.sending(node, frame, now);
    hasUnwrittenFrames = true;
  }

  @Override
  public boolean hasUnwrittenFrames() {
    return hasUnwrittenFrames;
  }

  @Override
  public int workers() {
    return admissions.workers();
  }

  @Override
  public void worked(long query, int originNode, long millis, boolean isLong, boolean canWait) {
    admissions.worked(
        query, originNode, millis, isLong, canWait, monitor.takeBusyMillis(nowMillis()));
  }

  @Override
  public long nowMillis() {
    return clockMillis();
  }

  static long clockMillis() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  @Override
  public void wake() {
    submit(_ -> {});
  }

  @Override
  public long randomLong() {
    if (!randomBytes.hasRemaining()) {
      RANDOM.nextBytes(randomBytes.clear().array());
    }
    return randomBytes.getLong();
  }

  @Override
  public void wasSlow(long query, String visits) {
    slowLog.info("slow query {}: {}", HexFormat.of().toHexDigits(query), visits);
  }

  @Override
  public void crashed(long query, RuntimeException error) {
    log.error("query {} met a bug", HexFormat.of().toHexDigits(query), error);
  }

  @Override
  public void gaveUp(int originNode, Message.Fault fault) {
    log.info(
        "query {} from node {}: gave up attempt {} here, since {}",
        HexFormat.of().toHexDigits(fault.query()),
        originNode,
        HexFormat.of().toHexDigits(fault.attempt()),
        describe(fault.cause()));
  }

  private static String describe(FaultCause cause) {
    return switch (cause) {
      case FaultCause.StaleKey(int node) ->
          "a sealed batch could not be opened, which came from node " + node;
      case FaultCause.LinkLost(int node) -> "frames were lost between this node and node " + node;
      case FaultCause.LinkSilent(int node) -> "it had no answer from node " + node;
      case FaultCause.OriginUnknown(int node) ->
          "its origin is not in the directory of node " + node;
      case FaultCause.CopyUnavailable(int peer) -> "this node has no serving copy of peer " + peer;
      case FaultCause.TooBig(int peer) -> "it ran out of memory at peer " + peer;
      case FaultCause.NodeFull(int peer) -> "other requests needed its memory at peer " + peer;
      case FaultCause.Bug(int peer) -> "it met a bug at peer " + peer;
      case FaultCause.Outdated(int peer) ->
          "the directory has changed, or the exports of peer " + peer;
    };
  }
}
