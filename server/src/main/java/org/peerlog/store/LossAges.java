package org.peerlog.store;

/**
 * How long ago each of a peer's copies last forgot readers of an earlier version than the one that
 * is being read. A query that had been routed to that copy by then may be one of them.
 */
public record LossAges(long ownMillis, long partnersMillis) {
  /** Longer than any query lasts. */
  public static final long NEVER = Integer.MAX_VALUE;

  public static final LossAges NONE = new LossAges(NEVER, NEVER);

  public LossAges {
    ownMillis = Math.clamp(ownMillis, 0, NEVER);
    partnersMillis = Math.clamp(partnersMillis, 0, NEVER);
  }

  public long eitherMillis() {
    return Math.min(ownMillis, partnersMillis);
  }
}
