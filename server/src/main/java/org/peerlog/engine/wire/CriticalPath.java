package org.peerlog.engine.wire;

/**
 * The longest chain of messages that led to this one, by two measures.
 *
 * @param queuedMillis how long it waited for workers that were busy with other queries. This is the
 *     load signal for admission. Each node measures its own part by its own clock, so neither
 *     distance nor a lost packet adds to it.
 */
public record CriticalPath(int hops, long queuedMillis) {
  public static final CriticalPath START = new CriticalPath(0, 0);

  /** After one more message. */
  public CriticalPath next() {
    return new CriticalPath(hops + 1, queuedMillis);
  }

  /** After waiting that long for a worker. */
  public CriticalPath after(long waitedMillis) {
    return new CriticalPath(hops, queuedMillis + waitedMillis);
  }

  public CriticalPath longest(CriticalPath other) {
    return new CriticalPath(Math.max(hops, other.hops), Math.max(queuedMillis, other.queuedMillis));
  }
}
