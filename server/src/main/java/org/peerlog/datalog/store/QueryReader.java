package org.peerlog.datalog.store;

/**
 * One query as a reader of all the copies that it reaches on one node. Each copy keeps a reference
 * to it, so the query leaves them all at once, without visiting any. Safe for many threads.
 */
public final class QueryReader {
  private final OpenQuery query;
  private volatile boolean isReleased;

  public QueryReader(OpenQuery query) {
    this.query = query;
  }

  public OpenQuery query() {
    return query;
  }

  /** It will read no copy again, and no version need be kept for it. */
  public void release() {
    isReleased = true;
  }

  public boolean isReleased() {
    return isReleased;
  }
}
