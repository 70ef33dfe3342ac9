package org.peerlog.engine.table;

/**
 * An estimate of the memory that one query holds on one node. It only grows: tables are freed all
 * at once.
 */
public final class Meter {
  private long bytes;

  public void charge(long more) {
    bytes += more;
  }

  public long bytes() {
    return bytes;
  }
}
