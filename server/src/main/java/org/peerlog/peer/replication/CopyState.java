package org.peerlog.peer.replication;

import java.util.Locale;

/** Whether a copy may answer queries, and if not, why. */
public enum CopyState {
  /** Started, and has not met its partner: its disk may be old or empty. */
  WAITING_FOR_PARTNER,
  /** Has met its partner, but their logs do not match yet. */
  CATCHING_UP,
  /** Holds every acknowledged write. It stays so when its partner goes down. */
  SERVING,
  /**
   * Each copy may hold acknowledged writes that the other lacks, or damage has taken writes that
   * neither has now. Neither is changed, and neither serves, until an operator chooses.
   */
  CONFLICT,
  /**
   * Its disk failed. Only a restart brings it back, unless the failure was damaged data, a lack of
   * file descriptors, or a hang.
   */
  STOPPED;

  /** As clients see it. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
