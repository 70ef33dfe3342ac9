package org.peerlog.datalog.engine;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The attempts that have ended of late, so that a message still on its way opens no site. */
final class FinishedAttempts {
  /**
   * How long a finished attempt is remembered. A later message opens its site again, and the origin
   * then repeats that it is finished.
   */
  private static final long TOMBSTONE_MILLIS = 5000;

  private final int most;

  /** When each expires, soonest first. Expired ones are dropped as new ones are added. */
  private final SequencedMap<Tombstone, Long> tombstones = new LinkedHashMap<>();

  /** That node has said that the attempt is over, which counts only if it is the origin. */
  private record Tombstone(long attemptKey, int node) {}

  FinishedAttempts(int most) {
    this.most = most;
  }

  void add(long attemptKey, int sender, long now) {
    while (!tombstones.isEmpty()
        && (tombstones.size() >= most || tombstones.firstEntry().getValue() <= now)) {
      tombstones.pollFirstEntry();
    }
    tombstones.putIfAbsent(new Tombstone(attemptKey, sender), now + TOMBSTONE_MILLIS);
  }

  boolean contains(long attemptKey, int origin, long now) {
    return tombstones.get(new Tombstone(attemptKey, origin)) instanceof Long expiresAt
        && expiresAt > now;
  }
}
