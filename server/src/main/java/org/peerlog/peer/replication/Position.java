package org.peerlog.peer.replication;

import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.datalog.store.Contents;
import org.peerlog.datalog.store.SkipEpochs;

/**
 * A place in a log. Only one primary ever writes in an epoch, and an epoch's name is 61 random
 * bits, so two logs that share a position share every write before it.
 */
public record Position(long version, long epoch) {
  /** Before the first entry, and so in every log. */
  public static final Position START = new Position(0, 0);

  static Position endOf(Contents store) {
    return at(store.lastVersion(), store);
  }

  static Position at(long version, Contents store) {
    return new Position(version, store.epochAt(version));
  }

  static Position of(LogPlace place) {
    return new Position(place.version(), place.epoch());
  }

  LogPlace place() {
    return new LogPlace(version, epoch);
  }

  boolean isIn(Contents store) {
    return version <= store.lastVersion() && store.epochAt(version) == epoch;
  }

  boolean isEndOfSkip() {
    return SkipEpochs.isEnd(epoch);
  }

  /** Whether that store had these very rules and facts by this number. */
  boolean isStateOf(Contents store) {
    Position then = at(Math.min(version, store.lastVersion()), store);
    return equals(then) || SkipEpochs.isEndAfter(epoch, then.version, then.epoch);
  }

  /** Whether that store has every write up to here, though it may lack a skip after them. */
  boolean hasItsWritesIn(Contents store) {
    return isIn(store) || (isEndOfSkip() && SkipEpochs.hasWritesBefore(version, epoch, store));
  }

  /** The same, and that store has got as far, so it can replace a log that ends here. */
  boolean isReachedBy(Contents store) {
    return version <= store.lastVersion() && hasItsWritesIn(store);
  }
}
