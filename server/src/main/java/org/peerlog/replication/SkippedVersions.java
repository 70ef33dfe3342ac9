package org.peerlog.replication;

import java.util.ArrayList;
import java.util.Map;
import java.util.OptionalLong;
import org.peerlog.store.Entry;
import org.peerlog.store.Store;
import org.peerlog.store.Write;

/**
 * Takes a log past the numbers of writes that were given up.
 *
 * <p>Invariant: a version names one state for ever. Each such number gets an empty entry that no
 * query may read. One more empty entry ends the skip, and is the first version that is served.
 *
 * <p>The last two bits of an entry's epoch tell these apart, since a write's epoch is odd. So a
 * skip travels with every catch-up and backup, and needs no format of its own.
 */
final class SkippedVersions {
  private static final long KIND_BITS = 0b11;
  private static final long SKIPPED = 0b00;
  private static final long END_OF_SKIP = 0b10;
  private static final int ENTRIES_PER_SYNC = 16_384;
  private static final Write EMPTY = new Write.Facts(Map.of(), Map.of(), OptionalLong.empty());

  private SkippedVersions() {}

  static boolean isSkipped(long version, Store store) {
    return version > 0
        && version <= store.lastVersion()
        && (store.epochAt(version) & KIND_BITS) == SKIPPED;
  }

  static boolean isEndOfSkip(Position place) {
    return (place.epoch() & KIND_BITS) == END_OF_SKIP;
  }

  /** Returns whether the log has grown. It also ends a skip that a crash has cut short. */
  static boolean skipThrough(long spentVersion, Store store, ReplicatorHost host) {
    long last = store.lastVersion();
    if (spentVersion <= last && !isSkipped(last, store)) {
      return false;
    }
    long end = Math.max(spentVersion, last) + 1;
    long name = (host.random() >>> 4 | 1) << 2;
    var group = new ArrayList<Entry>();
    for (long version = last + 1; version <= end; version++) {
      long epoch = name | (version == end ? END_OF_SKIP : SKIPPED);
      group.add(store.prepare(EMPTY, epoch).withMac(host.mac(version, epoch)));
      if (group.size() == ENTRIES_PER_SYNC || version == end) {
        store.append(group);
        group = new ArrayList<>();
      }
    }
    return true;
  }
}
