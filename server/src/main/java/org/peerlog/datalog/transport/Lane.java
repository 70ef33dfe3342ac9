package org.peerlog.datalog.transport;

/** Whose frames they are. One lane's backlog does not hold up the other's. */
public enum Lane {
  /** A batch leaves at 1 MiB, but the step that fills it can't be paused and may add more. */
  QUERY(8 << 20),
  /** One write is one frame. Only nodes that share a peer, or hand one over, may use this lane. */
  REPLICATION(32 << 20),
  /** Only for the same nodes. */
  ACCESS(8 << 20);

  private final int mostFrameBytes;

  Lane(int mostFrameBytes) {
    this.mostFrameBytes = mostFrameBytes;
  }

  public int mostFrameBytes() {
    return mostFrameBytes;
  }
}
