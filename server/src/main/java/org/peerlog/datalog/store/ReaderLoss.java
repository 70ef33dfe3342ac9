package org.peerlog.datalog.store;

/**
 * One of a peer's copies has forgotten some queries that had read it, as it does when its process
 * dies. Such a query can't be given its first version again once the peer has a later one.
 *
 * @param isOwn whether it was this copy, and not its partner
 * @param originNode of those queries, or {@link #ANY_ORIGIN}
 * @param millis a time by which they had all begun; between copies, how long ago that was
 * @param version the one that they had read, or {@link #UNKNOWN_VERSION}
 */
public record ReaderLoss(boolean isOwn, int originNode, long millis, long version) {
  public static final int ANY_ORIGIN = -1;

  /** A copy that has just started learns the version when it meets its partner. */
  public static final long UNKNOWN_VERSION = -1;

  public ReaderLoss withMillis(long other) {
    return new ReaderLoss(isOwn, originNode, other, version);
  }

  public ReaderLoss withVersion(long other) {
    return new ReaderLoss(isOwn, originNode, millis, other);
  }

  /** As the other copy sees it. */
  public ReaderLoss forPartner() {
    return new ReaderLoss(!isOwn, originNode, millis, version);
  }
}
