package org.peerlog.node.query;

import java.util.HexFormat;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.peerlog.engine.Engine;
import org.peerlog.engine.EngineHost;
import org.peerlog.engine.site.SiteContext;
import org.peerlog.engine.wire.Message;
import org.peerlog.node.admission.Admissions;
import org.peerlog.transport.Links;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread, and the engine that it alone touches. */
final class Worker implements EngineHost {
  private static final Logger log = LoggerFactory.getLogger(Worker.class);

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Admissions.TICK_MILLIS);

  /** While there is more to do, frames gather for this long and share their writes. */
  private static final long FLUSH_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** A flood of frames must not keep deadlines from being noticed. */
  private static final int MAX_EVENTS_IN_A_ROW = 1 << 16;

  /** Rules run on the stack, one frame or so for each literal. */
  private static final long STACK_BYTES = 32L << 20;

  private final Links links;
  private final Engine engine;
  private final Consumer<Worker> afterTick;
  private final Queue<Consumer<Engine>> events = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean asleep = new AtomicBoolean();
  private final Thread thread;
  private volatile boolean running = true;
  private volatile Engine.Footprint footprint = new Engine.Footprint(0, 0);

  /**
   * @param afterTick runs on this worker's thread
   */
  Worker(int number, SiteContext context, Links links, Consumer<Worker> afterTick) {
    this.links = links;
    this.afterTick = afterTick;
    this.engine = new Engine(context, this);
    this.thread =
        Thread.ofPlatform()
            .name("query-" + number)
            .stackSize(STACK_BYTES)
            .daemon()
            .uncaughtExceptionHandler(Worker::stopNode)
            .unstarted(this::run);
  }

  void start() {
    thread.start();
  }

  void submit(Consumer<Engine> event) {
    events.add(event);
    if (asleep.get() && asleep.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
  }

  /** As of the last tick. */
  Engine.Footprint footprint() {
    return footprint;
  }

  void stop() throws InterruptedException {
    running = false;
    LockSupport.unpark(thread);
    thread.join();
  }

  private void run() {
    long nextTick = System.nanoTime();
    long nextFlush = nextTick;
    while (running) {
      for (int taken = 0;
          taken < MAX_EVENTS_IN_A_ROW && events.poll() instanceof Consumer<Engine> event;
          taken++) {
        guarded(event);
      }
      guarded(Engine::work);
      long now = System.nanoTime();
      if (now - nextTick >= 0) {
        nextTick = now + TICK_NANOS;
        footprint = engine.footprint();
        afterTick.accept(this);
      }
      boolean idle = !engine.hasWork() && events.isEmpty();
      if (idle || now - nextFlush >= 0) {
        links.flush();
        nextFlush = now + FLUSH_NANOS;
      }
      if (idle) {
        long wakesAt = TimeUnit.MILLISECONDS.toNanos(engine.wakesAt());
        sleep(Math.min(nextTick, wakesAt) - now);
        nextFlush = System.nanoTime() + FLUSH_NANOS;
      }
    }
  }

  private void sleep(long nanos) {
    asleep.set(true);
    if (events.isEmpty()) {
      LockSupport.parkNanos(nanos);
    }
    asleep.set(false);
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
  public void send(int node, byte[] frame) {
    links.send(node, OneWayDelay.stamp(frame, clockMillis()));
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

  /** A node with a dead worker would answer pings but not queries, and so never be failed over. */
  private static void stopNode(Thread worker, Throwable error) {
    log.error("{} died, so this node stops and its partners take over", worker.getName(), error);
    Runtime.getRuntime().halt(1);
  }
}
