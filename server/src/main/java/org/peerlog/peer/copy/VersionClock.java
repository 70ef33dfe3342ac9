package org.peerlog.peer.copy;

import java.util.random.RandomGenerator;

/**
 * Numbers the version at which a peer goes on after a loss.
 *
 * <p>Invariant: no peer keeps up {@link #VERSIONS_PER_MILLI} writes, so every history stays below
 * this clock. Nothing need be remembered, and so no backup or snapshot can turn it back.
 */
final class VersionClock {
  /** That gives 15 digits, which JavaScript and spreadsheets keep exact. */
  private static final long VERSIONS_PER_MILLI = 100;

  private static final long LEAST_BLIND_SKIP = 1L << 32;
  private static final long MOST_BLIND_SKIP = 1L << 40;

  private VersionClock() {}

  /** If the clock is behind, or once was ahead, only chance can keep two histories apart. */
  static long unusedVersion(long above, long nowMillis, RandomGenerator random) {
    long byClock = nowMillis * VERSIONS_PER_MILLI;
    return byClock > Math.max(above, LEAST_BLIND_SKIP)
        ? byClock
        : above + random.nextLong(LEAST_BLIND_SKIP, MOST_BLIND_SKIP);
  }
}
