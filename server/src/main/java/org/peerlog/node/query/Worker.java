package org.peerlog.node.query;

import java.util.HexFormat;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.peerlog.engine.Engine;
import org.peerlog.engine.EngineHost;
import org.peerlog.engine.site.SiteContext;
import org.peerlog.engine.wire.Message;
import org.peerlog.node.admission.Admissions;
import org.peerlog.transport.Jobs;
import org.peerlog.transport.Links;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One engine, and the events that wait for it. It works in turns, most of them on the thread that
 * read its frames: see {@link Jobs}.
 */
final class Worker implements EngineHost, Jobs.Job {
  private static final Logger log = LoggerFactory.getLogger(Worker.class);

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Admissions.TICK_MILLIS);

  /** The frames that all queries send to one node during a turn share one write. */
  private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A flood of frames must not keep deadlines from being noticed. */
  private static final int MAX_EVENTS_IN_A_ROW = 1 << 16;

  private final Links links;
  private final Engine engine;
  private final Consumer<Worker> afterTick;
  private final Queue<Consumer<Engine>> events = new ConcurrentLinkedQueue<>();
  private final Jobs.Waker waker;
  private volatile boolean running = true;
  private volatile Engine.Footprint footprint = new Engine.Footprint(0, 0);
  private long nextTick = System.nanoTime();

  /**
   * @param afterTick runs during this worker's turn
   */
  Worker(int number, SiteContext context, Links links, Jobs jobs, Consumer<Worker> afterTick) {
    this.links = links;
    this.afterTick = afterTick;
    this.engine = new Engine(context, this);
    this.waker = jobs.add("query-" + number, this);
  }

  void start() {
    waker.wake();
  }

  void submit(Consumer<Engine> event) {
    events.add(event);
    waker.wake();
  }

  /** As of the last tick. */
  Engine.Footprint footprint() {
    return footprint;
  }

  /** Waits for a turn that is under way, since the stores that it reads are closed next. */
  void stop() {
    running = false;
    synchronized (this) {
      events.clear();
    }
  }

  @Override
  public synchronized long runTurn() {
    try {
      return running ? work() : System.nanoTime() + TICK_NANOS;
    } catch (Throwable error) {
      // Otherwise the node would answer pings but not queries, and so never be failed over.
      log.error("A query worker died, so this node stops and its partners take over", error);
      Runtime.getRuntime().halt(1);
      throw error;
    }
  }

  private long work() {
    long start = System.nanoTime();
    long now;
    boolean isIdle;
    do {
      for (int taken = 0;
          taken < MAX_EVENTS_IN_A_ROW && events.poll() instanceof Consumer<Engine> event;
          taken++) {
        guarded(event);
      }
      guarded(Engine::work);
      now = System.nanoTime();
      if (now - nextTick >= 0) {
        nextTick = now + TICK_NANOS;
        footprint = engine.footprint();
        afterTick.accept(this);
      }
      isIdle = !engine.hasWork() && events.isEmpty();
    } while (!isIdle && now - start < TURN_NANOS);
    links.flush();
    return isIdle ? Math.min(nextTick, TimeUnit.MILLISECONDS.toNanos(engine.wakesAt())) : now;
  }

  private void guarded(Consumer<Engine> event) {
    try {
      event.accept(engine);
    } catch (RuntimeException e) {
      log.error("A query worker met a bug; the query concerned will end at its deadline", e);
    }
  }

  @Override
  public Links links() {
    return links;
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
    return ThreadLocalRandom.current().nextLong();
  }

  @Override
  public void crashed(long query, RuntimeException error) {
    log.error("query {} met a bug", HexFormat.of().toHexDigits(query), error);
  }

  @Override
  public void gaveUp(int originNode, Message.Fault fault) {
    log.info(
        "query {} from node {}: gave up attempt {} here, since {} {}",
        HexFormat.of().toHexDigits(fault.query()),
        originNode,
        fault.attempt() + 1,
        switch (fault.cause()) {
          case LINK_LOST, LINK_SILENT -> "frames were lost between this node and node";
          case COPY_UNAVAILABLE -> "this node has no serving copy of peer";
          case ORIGIN_UNKNOWN -> "its origin is not in the directory of node";
          case TOO_BIG -> "it ran out of memory at peer";
          case INTERNAL_ERROR -> "it met a bug at peer";
        },
        fault.subject());
  }
}
