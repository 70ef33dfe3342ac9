package org.peerlog.peer.replication;

/** Where the outcome of one write goes. It is either acknowledged or failed, once. */
public interface Receipt {
  /** The write's turn has come. Returns false if its sender has withdrawn it. */
  default boolean begin() {
    return true;
  }

  /** The write is synced on both disks, and both copies show it to queries. */
  void acknowledged(long version);

  /** An {@link UnavailableException}, or the store's reason for refusing it. */
  void failed(RuntimeException reason);
}
