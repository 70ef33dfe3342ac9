package org.peerlog.replication;

/** Where the outcome of one write goes. Exactly one method is called, once. */
public interface Receipt {
  /** The write is synced on both disks, and both copies show it to queries. */
  void acknowledged(long version);

  /** An {@link UnavailableException}, or the store's reason for refusing it. */
  void failed(RuntimeException reason);
}
