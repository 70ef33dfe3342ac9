package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Makes the large rounds of all the queries that are asked at one node leave together. Their frames
 * for a node then share one packet, and so do that node's reports. The next beat comes once the
 * last is paid for, from a fixed budget of packets. So a lone query never waits, and a busy
 * origin's packets depend on how many nodes it talks to, and not on how many queries it has.
 *
 * <p>All of a node's workers share one, so it is thread-safe.
 */
public final class Beat {
  /** A packet and its reply cost an origin about 80 us, so these take a third of a core. */
  private static final int PACKETS_PER_MILLI = 4;

  /** An origin that has been idle may spend so much of its budget at once. */
  private static final long BURST_MILLIS = 250;

  final BulkBudget bulk = new BulkBudget();

  /** By node, the last beat in which it was sent anything. */
  private final Int2LongMap lastBeats = new Int2LongOpenHashMap();

  private long nextAt = Long.MIN_VALUE;

  /** In packets: a time, multiplied by {@link #PACKETS_PER_MILLI}. */
  private long paidUntil = Long.MIN_VALUE;

  public Beat() {
    lastBeats.defaultReturnValue(Long.MIN_VALUE);
  }

  /** When a round that is ready now may leave. That time also names the beat. */
  synchronized long next(long now) {
    if (nextAt < now) {
      nextAt = Math.max(now, paidUntil / PACKETS_PER_MILLI);
    }
    return nextAt;
  }

  synchronized void sent(int node, long beat) {
    if (lastBeats.put(node, beat) != beat) {
      paidUntil = Math.max(paidUntil, (beat - BURST_MILLIS) * PACKETS_PER_MILLI) + 1;
    }
  }
}
