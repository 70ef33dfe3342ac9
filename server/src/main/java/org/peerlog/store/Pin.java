package org.peerlog.store;

/** Which version a query wants of a peer. */
public sealed interface Pin {
  /** The newest that is on both disks. */
  record Latest() implements Pin {}

  /** One that a client named. */
  record AsOf(long version) implements Pin {}

  /** One that a copy already served to this query, so it is known to be on both disks. */
  record Served(long version) implements Pin {}
}
