package org.peerlog.store.cache.table;

/** The heap that all of a node's tables share. */
public final class HeapBudget {
  private long freeBytes;

  public HeapBudget(long bytes) {
    freeBytes = bytes;
  }

  /** Two builders may both have seen the same bytes free, and a directory must be had anyway. */
  synchronized void take(long bytes) {
    freeBytes -= bytes;
  }

  synchronized void giveBack(long bytes) {
    freeBytes += bytes;
  }

  public synchronized long freeBytes() {
    return freeBytes;
  }
}
