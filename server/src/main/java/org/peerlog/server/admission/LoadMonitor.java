package org.peerlog.server.admission;

/** How busy one worker is. Confined to that worker. */
public final class LoadMonitor {
  /** It is a mean over about this long. */
  public static final double BUSY_MEMORY_MILLIS = 200;

  private double busyShare;
  private long countedUntil;
  private boolean hasWork;

  public void beginTurn(long now) {
    endTurn(/* hasMoreWork= */ true, now);
  }

  /** A worker with more to do is busy between its turns too: sockets or others have its core. */
  public void endTurn(boolean hasMoreWork, long now) {
    advance(now);
    hasWork = hasMoreWork;
  }

  public int busyPercent(long now) {
    advance(now);
    return (int) (100 * busyShare);
  }

  private void advance(long now) {
    double weight = Math.clamp((now - countedUntil) / BUSY_MEMORY_MILLIS, 0, 1);
    busyShare += ((hasWork ? 1 : 0) - busyShare) * weight;
    countedUntil = now;
  }
}
