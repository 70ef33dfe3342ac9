package org.peerlog.peer.replication;

/**
 * The bounds on one copy's queues and waits.
 *
 * @param frameBytes a frame closes once it holds this much
 * @param catchUpFrames how many frames of a catch-up, or parts of a write, may be unconfirmed
 * @param unconfirmedBytes past this, writes wait for the replica before they are logged
 * @param queuedWrites past this many waiting, writes are refused
 * @param retryTicks the first pause after a reconciliation fails; it doubles
 * @param patienceTicks how long a partner whose node is alive may say nothing; it doubles too
 */
public record ReplicationLimits(
    int frameBytes,
    int catchUpFrames,
    int unconfirmedBytes,
    int queuedWrites,
    int retryTicks,
    int patienceTicks) {

  /** How often the shell calls {@link Replicator#tick}. */
  public static final int TICK_MILLIS = 100;

  /** How many of its open queries a copy tells its partner of. */
  public static final int MOST_READERS = 3000;

  /** Beyond this many kept versions, a copy gives up all but {@link #MOST_READERS}. */
  public static final int MOST_KEPT_VERSIONS = MOST_READERS + 500;

  /** The same for a copy that has just started, and has both its own and its partner's. */
  public static final int MOST_KEPT_VERSIONS_AT_START = 2 * MOST_KEPT_VERSIONS + MOST_READERS;

  /** How many times at which readers were forgotten a copy remembers, and tells its partner. */
  public static final int MOST_READER_LOSSES = 1024;

  /** Of how many versions one of three copies tells its partner the age. */
  public static final int MOST_VERSION_AGES = 2048;

  public static final ReplicationLimits DEFAULTS =
      new ReplicationLimits(1 << 20, 8, 16 << 20, 10_000, 5, 300);
}
