package org.peerlog.engine.wire;

/**
 * The longest chain of messages that led to this one, by two measures.
 *
 * @param queuedMillis the time that it spent in queues, on the way and for workers: the signal for
 *     admission
 */
public record Trail(int hops, long queuedMillis) {
  public static final Trail START = new Trail(0, 0);

  /** After one more message has been received, and has waited that long. */
  public Trail next(long waitedMillis) {
    return new Trail(hops + 1, queuedMillis + waitedMillis);
  }

  /** After unfinished work has waited that long for its next turn. */
  public Trail after(long waitedMillis) {
    return new Trail(hops, queuedMillis + waitedMillis);
  }

  public Trail longest(Trail other) {
    return new Trail(Math.max(hops, other.hops), Math.max(queuedMillis, other.queuedMillis));
  }
}
