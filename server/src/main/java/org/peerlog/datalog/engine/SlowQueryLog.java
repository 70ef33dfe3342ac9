package org.peerlog.datalog.engine;

import org.peerlog.datalog.engine.origin.VisitTimes;

/** Tells the host which visits a slow query waited for, at a rate that an overload can't raise. */
final class SlowQueryLog {
  private static final long SLOW_MILLIS = 1000;
  private static final long MILLIS_PER_LINE = 250;
  private static final int BURST_LINES = 40;

  private final EngineHost host;
  private long paidAt = Long.MIN_VALUE;

  SlowQueryLog(EngineHost host) {
    this.host = host;
  }

  void queryEnded(long query, VisitTimes visits) {
    long now = host.nowMillis();
    if (visits.elapsedMillis(now) >= SLOW_MILLIS
        && !visits.isEmpty()
        && paidAt < now + BURST_LINES * MILLIS_PER_LINE) {
      paidAt = Math.max(paidAt, now) + MILLIS_PER_LINE;
      host.wasSlow(query, visits.describe(now));
    }
  }
}
