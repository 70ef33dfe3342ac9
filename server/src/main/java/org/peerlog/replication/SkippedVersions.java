package org.peerlog.replication;

import org.peerlog.store.Store;

/**
 * Takes a log past every number that a lost write may have had. Nobody may remember those, so it
 * goes to the {@link ReplicatorHost#unusedVersion} of the moment.
 *
 * <p>Invariant: a version names one state for ever. No query may read a number that was skipped.
 * The version that ends the skip has the state from before it, and is the first that is served.
 *
 * <p>The last two bits of a version's epoch tell these apart, since a write's epoch is odd. So a
 * skip travels with every checkpoint and backup, and needs no format of its own.
 */
final class SkippedVersions {
  private static final long KIND_BITS = 0b11;
  private static final long SKIPPED = 0b00;
  private static final long END_OF_SKIP = 0b10;

  private SkippedVersions() {}

  static boolean isSkipped(long version, Store store) {
    return version > 0
        && version <= store.lastVersion()
        && (store.epochAt(version) & KIND_BITS) == SKIPPED;
  }

  static boolean isEndOfSkip(Position place) {
    return (place.epoch() & KIND_BITS) == END_OF_SKIP;
  }

  static void skip(Primary primary) {
    long used = Math.max(primary.store.lastVersion(), primary.memory.reached().place().version());
    long name = (primary.host.random() >>> 4 | 1) << 2;
    var end = new Position(primary.host.unusedVersion(used + 1), name | END_OF_SKIP);
    primary.store.skipTo(
        end.version(), end.epoch(), primary.codes.codeOfPresentAt(end), name | SKIPPED);
  }
}
