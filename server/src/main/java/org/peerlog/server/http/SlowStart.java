package org.peerlog.server.http;

import java.util.function.IntSupplier;

/**
 * Meets the clients that all come back at once to a restarted node. Reading a query costs a new JVM
 * milliseconds, and the compilers have most of its core, so a {@link Crowd} would be seconds behind
 * by the time that it had counted them. Confined to one event loop.
 *
 * <p>Invariant: it refuses nothing unless many clients kept the loop behind in its first seconds.
 */
final class SlowStart {
  private static final long FIRST_MILLIS = 5000;
  private static final long LATE_MILLIS = 50;
  private static final int FEW_CONNECTIONS = 16;
  private static final int TIME_PER_READING = 5;

  /** It ends once it has refused nothing for this long. */
  private static final long CALM_MILLIS = 1500;

  /** It treats all tokens alike, so a flood must not keep it going. */
  private static final long LONGEST_MILLIS = 15_000;

  private final IntSupplier connections;
  private final Runnable onRefusal;
  private final long listeningSince;
  private final ReadingBudget budget = new ReadingBudget(TIME_PER_READING);
  private long lastsUntil = Long.MIN_VALUE;

  SlowStart(IntSupplier connections, Runnable onRefusal, long listeningSince) {
    this.connections = connections;
    this.onRefusal = onRefusal;
    this.listeningSince = listeningSince;
  }

  boolean refuses(long waitedMillis, long now) {
    if (now - listeningSince < FIRST_MILLIS
        && waitedMillis > LATE_MILLIS
        && connections.getAsInt() > FEW_CONNECTIONS) {
      prolong(now);
    }
    boolean refuses = now < lastsUntil && (budget.isSpent(now) || waitedMillis > Crowd.LATE_MILLIS);
    if (refuses) {
      prolong(now);
      onRefusal.run();
    }
    return refuses;
  }

  void wasRead(double tookMillis, long now) {
    budget.spend(tookMillis, now);
  }

  private void prolong(long now) {
    lastsUntil = Math.min(now + CALM_MILLIS, listeningSince + LONGEST_MILLIS);
  }
}
