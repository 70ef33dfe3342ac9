package org.peerlog.peer.replication;

import org.peerlog.datalog.value.MalformedException;

/**
 * A queue of frames that is kept outside memory, and need not survive a crash. If its disk fails or
 * lacks room it throws {@link MalformedException}, which ends only the reconciliation.
 */
public interface Spool extends AutoCloseable {
  void add(byte[] frame);

  boolean isEmpty();

  byte[] first();

  void removeFirst();

  @Override
  void close();
}
