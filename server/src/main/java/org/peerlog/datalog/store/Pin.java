package org.peerlog.datalog.store;

import org.jspecify.annotations.Nullable;

/** Which version a query wants of a peer. */
public sealed interface Pin {
  /** The newest that is on both disks. */
  record Latest() implements Pin {}

  /** One that a client named. */
  record AsOf(long version) implements Pin {}

  /** One that a client named, unless a later one was being served by a time that it named too. */
  record NotBefore(long version, long millis) implements Pin {}

  /** One that a copy already served to this query, so it is known to be on both disks. */
  record Served(long version) implements Pin {}

  /** What a request's {@code as_of} and {@code not_before_ms} say of one peer. */
  static Pin named(long version, @Nullable Long notBeforeMillis) {
    return notBeforeMillis == null ? new AsOf(version) : new NotBefore(version, notBeforeMillis);
  }
}
