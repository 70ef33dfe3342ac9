package org.peerlog.engine.wire;

/**
 * The longest chain of messages that led to this one, by two measures.
 *
 * @param queuedMillis the time that it spent in queues, on the way and for workers: the signal for
 *     admission
 */
public record CriticalPath(int hops, long queuedMillis) {
  public static final CriticalPath START = new CriticalPath(0, 0);

  /** After one more message has been received, and has waited that long. */
  public CriticalPath next(long waitedMillis) {
    return new CriticalPath(hops + 1, queuedMillis + waitedMillis);
  }

  /** After unfinished work has waited that long for its next turn. */
  public CriticalPath after(long waitedMillis) {
    return new CriticalPath(hops, queuedMillis + waitedMillis);
  }

  public CriticalPath longest(CriticalPath other) {
    return new CriticalPath(Math.max(hops, other.hops), Math.max(queuedMillis, other.queuedMillis));
  }
}
