package org.peerlog.server.node.query;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures the time that a worker loses to the node's other work, such as uploads, replication and
 * compaction. By the clock alone, that would pass for the work of the query that was running.
 * Confined to one worker, which may change threads between turns.
 *
 * <p>Invariant: it counts no more than the rest of this process has used, so other programs on the
 * machine do not pass for load.
 */
final class Displacement {
  /** The process's time is known only to about a tenth of this. */
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LongSupplier clock;
  private final LongSupplier threadTime;
  private final LongSupplier processTime;

  private boolean isBusy;
  private long busySince;
  private boolean isSampling;
  private long sampleBeganAt;
  private long processTimeAtSample;
  private long threadTimeAtTurn;
  private long usedNanos;
  private long displacedNanos;

  /** All three are in nanoseconds. The last two are of processor time. */
  Displacement(LongSupplier clock, LongSupplier threadTime, LongSupplier processTime) {
    this.clock = clock;
    this.threadTime = threadTime;
    this.processTime = processTime;
  }

  static Displacement ofThisProcess(LongSupplier clock) {
    return new Displacement(
        clock,
        ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
        ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean system
            ? system::getProcessCpuTime
            : () -> 0);
  }

  void beginTurn() {
    threadTimeAtTurn = isSampling ? threadTime.getAsLong() : 0;
  }

  /** Processor time is costly to read, so it is left alone until the worker has long been busy. */
  void endTurn(boolean hasMoreWork) {
    long now = clock.getAsLong();
    busySince = isBusy ? busySince : now;
    isBusy = hasMoreWork;
    usedNanos += isSampling ? threadTime.getAsLong() - threadTimeAtTurn : 0;
    if (isBusy && now - (isSampling ? sampleBeganAt : busySince) >= SAMPLE_NANOS) {
      long processTimeNow = processTime.getAsLong();
      if (isSampling) {
        long most = Math.min(now - sampleBeganAt, processTimeNow - processTimeAtSample);
        displacedNanos += Math.max(0, most - usedNanos);
      }
      isSampling = true;
      sampleBeganAt = now;
      processTimeAtSample = processTimeNow;
      usedNanos = 0;
    }
    isSampling &= isBusy;
  }

  long millis() {
    return TimeUnit.NANOSECONDS.toMillis(displacedNanos);
  }
}
