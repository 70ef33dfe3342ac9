package org.peerlog.simulation;

import static org.peerlog.simulation.Scheduler.SECOND;

import java.util.HashMap;
import java.util.Map;

/** For how long the network has been sitting on one or more frames of each query. */
final class Stalls {
  /** A frame counts from this age on. Where a hop takes 2 ms, none lives for half as long. */
  private static final long OVERDUE = SECOND;

  private record Stalled(long total, long until) {}

  private final Map<Long, Stalled> byQuery = new HashMap<>();

  /** Frames must come in the order of their sending. */
  void add(long query, long sentAt, long arrival) {
    Stalled before = byQuery.getOrDefault(query, new Stalled(0, 0));
    long from = Math.max(before.until, sentAt + OVERDUE);
    if (arrival > from) {
      byQuery.put(query, new Stalled(before.total + arrival - from, arrival));
    }
  }

  long of(long query, long now) {
    return byQuery.get(query) instanceof Stalled it ? it.total - Math.max(0, it.until - now) : 0;
  }
}
