package org.peerlog.datalog.engine.site;

import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.MessageSink;

/** What an attempt has to do at one node, in slices between which other queries run. */
public interface SlicedWork {
  boolean hasWork();

  /**
   * Works for one slice.
   *
   * @throws FaultException if the attempt can't go on
   */
  void work(MessageSink sink, CriticalPath criticalPath, long millisLeft);

  /** For work that was done on its behalf during a slice. */
  void spendFuel(int fuel);

  /** The peer that is being worked for. */
  int currentPeer();

  /** The peer to name if it is too big or broken. */
  int busiestPeer();

  /** The peer to name if memory runs out. */
  int largestPeer();

  /** Tells each peer's owner what has been taken since the last time. */
  void disclose();
}
