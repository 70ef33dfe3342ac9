package org.peerlog.node.query;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.peerlog.node.admission.Admissions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells admission that time has passed. It has a thread of its own, since the decisions that end an
 * overload must not wait for a worker that is overloaded.
 */
final class AdmissionTicker implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(AdmissionTicker.class);

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Admissions.TICK_MILLIS);

  private final Admissions admissions;
  private final LongSupplier sites;
  private final Thread thread = Thread.ofPlatform().name("admission").daemon().unstarted(this::run);
  private volatile boolean isResting;

  /**
   * @param sites how many queries have tables on this node
   */
  AdmissionTicker(Admissions admissions, LongSupplier sites) {
    this.admissions = admissions;
    this.sites = sites;
  }

  void start() {
    thread.start();
  }

  /** Call it after each arrival, since an idle node does not tick. */
  void resume() {
    if (isResting) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    while (!thread.isInterrupted()) {
      isResting = true; // Set first, so that a query that arrives during the check wakes us.
      if (!admissions.needsTicks()) {
        LockSupport.park();
      }
      isResting = false;
      LockSupport.parkNanos(TICK_NANOS);
      tick();
    }
  }

  private void tick() {
    try {
      admissions.tick(sites.getAsLong());
    } catch (Throwable error) {
      if (!thread.isInterrupted()) {
        // Otherwise the node would answer pings, and leave waiting queries without a reply.
        log.error("Admission met a bug, so this node stops and its partners take over", error);
        Runtime.getRuntime().halt(1);
      }
    }
  }
}
