package org.peerlog.datalog.engine.wire;

import org.peerlog.datalog.engine.api.Load;

/**
 * The worst that any chain of messages has met on its way to this one.
 *
 * @param hops the length of the longest chain
 */
public record CriticalPath(int hops, Load load) {
  public static final CriticalPath START = new CriticalPath(0, Load.NONE);

  /** After one more message. */
  public CriticalPath next() {
    return new CriticalPath(hops + 1, load);
  }

  /** After one more step at a worker. */
  public CriticalPath then(Load step) {
    return new CriticalPath(hops, load.then(step));
  }

  public CriticalPath longest(CriticalPath other) {
    return new CriticalPath(Math.max(hops, other.hops), load.worst(other.load));
  }
}
