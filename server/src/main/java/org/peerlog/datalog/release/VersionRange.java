package org.peerlog.datalog.release;

import java.util.OptionalInt;

/** The versions of one format that a release can both read and write, with both ends included. */
public record VersionRange(int oldest, int newest) {
  public boolean contains(int version) {
    return oldest <= version && version <= newest;
  }

  public OptionalInt newestSharedWith(VersionRange other) {
    int version = Math.min(newest, other.newest);
    return contains(version) && other.contains(version)
        ? OptionalInt.of(version)
        : OptionalInt.empty();
  }

  @Override
  public String toString() {
    return oldest == newest ? String.valueOf(newest) : oldest + " to " + newest;
  }
}
