package org.peerlog.server.node.query;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.List;

/**
 * A clock that stands still while the garbage collector pauses, so that nobody is charged for a
 * pause. It never goes back. Confined to one worker.
 */
final class WorkClock {
  private static final long MILLISECOND = 1_000_000;

  /** The cycles of ZGC and Shenandoah run beside the program, and are not pauses. */
  private static final List<GarbageCollectorMXBean> PAUSING =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(each -> !each.getName().endsWith("Cycles"))
          .toList();

  private long readAt = System.nanoTime();
  private long pausedMillis = pausedMillis();
  private long nanos;

  /** Nearly every collection clears it, and it is much cheaper to ask than the collectors. */
  private WeakReference<Object> witness = new WeakReference<>(new Object());

  long nanos() {
    long now = System.nanoTime();
    long passed = now - readAt;
    readAt = now;
    // A shorter gap holds no pause that matters.
    if (passed > MILLISECOND && (witness.refersTo(null) || passed > 100 * MILLISECOND)) {
      witness = new WeakReference<>(new Object());
      long before = pausedMillis;
      pausedMillis = pausedMillis();
      passed = Math.max(0, passed - (pausedMillis - before) * MILLISECOND);
    }
    nanos += passed;
    return nanos;
  }

  /** This runs too seldom to be compiled, and a stream would then cost four times as much. */
  private static long pausedMillis() {
    long millis = 0;
    for (GarbageCollectorMXBean collector : PAUSING) {
      millis += collector.getCollectionTime();
    }
    return millis;
  }
}
