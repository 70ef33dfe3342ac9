package org.peerlog.datalog.store;

/** What a copy says when a query asks for a snapshot. */
public sealed interface Reading {
  record Ready(Snapshot snapshot) implements Reading {}

  /** Not here and now: the copy is not serving, or that version is not yet on both disks. */
  record Unavailable() implements Reading {}

  /** That version is in the future, or was compacted away. */
  record VersionGone(String detail) implements Reading {}
}
