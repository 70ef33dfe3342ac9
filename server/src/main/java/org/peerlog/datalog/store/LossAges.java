package org.peerlog.datalog.store;

/**
 * How long ago each of a peer's copies last forgot readers of an earlier version than the one that
 * is being read. A query that had been routed to that copy by then may be one of them.
 *
 * @param skippedMillis {@link #NEVER} unless the peer has two replicas. A write may skip either,
 *     and so pass its readers by. This is then the age of the version that is being read.
 */
public record LossAges(long ownMillis, long partnersMillis, long skippedMillis) {
  /** Longer than any query lasts. */
  public static final long NEVER = Integer.MAX_VALUE;

  public static final LossAges NONE = new LossAges(NEVER, NEVER);

  public LossAges {
    ownMillis = Math.clamp(ownMillis, 0, NEVER);
    partnersMillis = Math.clamp(partnersMillis, 0, NEVER);
    skippedMillis = Math.clamp(skippedMillis, 0, NEVER);
  }

  public LossAges(long ownMillis, long partnersMillis) {
    this(ownMillis, partnersMillis, NEVER);
  }

  public LossAges withTwoReplicas(long versionMillis) {
    return new LossAges(ownMillis, partnersMillis, Math.min(versionMillis, NEVER - 1));
  }

  public boolean hasTwoReplicas() {
    return skippedMillis != NEVER;
  }

  public long eitherMillis() {
    return Math.min(Math.min(ownMillis, partnersMillis), skippedMillis);
  }
}
