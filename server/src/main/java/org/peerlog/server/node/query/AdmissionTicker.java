package org.peerlog.server.node.query;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.peerlog.server.admission.Admissions;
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
  private final Thread thread = Thread.ofPlatform().name("admission").daemon().unstarted(this::run);
  private volatile boolean isResting;

  AdmissionTicker(Admissions admissions) {
    this.admissions = admissions;
  }

  void start() {
    thread.start();
  }

  /** An idle node does not tick until this is called. */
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
      admissions.tick();
    } catch (Throwable error) {
      if (!thread.isInterrupted()) {
        // Otherwise the node would answer pings, and leave waiting queries without a reply.
        log.error("Admission met a bug, so this node stops and its partners take over", error);
        Runtime.getRuntime().halt(1);
      }
    }
  }
}
