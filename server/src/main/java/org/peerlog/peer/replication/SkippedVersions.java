package org.peerlog.peer.replication;

import java.util.List;
import java.util.stream.Stream;
import org.peerlog.datalog.store.Store;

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

  /**
   * Set if the owner began afresh, or an operator chose between two histories. A signature sets
   * none: it may be older than a lost write, and itself says which notes it excuses.
   */
  private static final long GIVES_WRITES_UP = 0b100;

  private SkippedVersions() {}

  static boolean isSkipped(long version, Store store) {
    return version > 0
        && version <= store.lastVersion()
        && (store.epochAt(version) & KIND_BITS) == SKIPPED;
  }

  static boolean isEndOfSkip(Position place) {
    return (place.epoch() & KIND_BITS) == END_OF_SKIP;
  }

  /** Whether any write that had this number may be done without. */
  static boolean isGivenUp(long version, Store store) {
    return isSkipped(version, store) && givesWritesUp(store.epochAt(version));
  }

  static boolean givesWritesUp(long epochOfSkip) {
    return (epochOfSkip & GIVES_WRITES_UP) != 0;
  }

  /** Whether a node knows of a higher number than the log has, or a skip was cut short. */
  static boolean isKnownBeyond(Primary primary, List<Reconciliation> met) {
    long last = primary.store.lastVersion();
    return isSkipped(last, primary.store)
        || notes(primary, met).anyMatch(note -> note.lastNumber() > last);
  }

  static void skip(Primary primary, List<Reconciliation> met, boolean isRestore) {
    boolean givesWritesUp =
        primary.isBeginningAfresh() || notes(primary, met).anyMatch(Reached::leavesAChoice);
    long used = Math.max(primary.store.lastVersion(), primary.memory.reached().place().version());
    long name = (primary.host.random() >>> 5 | 1) << 3 | (givesWritesUp ? GIVES_WRITES_UP : 0);
    var end = new Position(primary.host.unusedVersion(used + 1), name | END_OF_SKIP);
    primary.store.skipTo(
        end.version(),
        end.epoch(),
        primary.codes.codeOfPresentAt(end),
        name | SKIPPED,
        lastConfirmed(primary, met, isRestore));
  }

  /** A later write may never have reached two disks, and then a lost one has had its number. */
  private static long lastConfirmed(Primary primary, List<Reconciliation> met, boolean isRestore) {
    // A store that was filled from a restored one has adopted all that it was sent.
    long confirmed =
        confirmedIn(primary.summary(), !isRestore || RestoredStore.isMarked(primary.store));
    for (Reconciliation each : met) {
      confirmed =
          Math.max(confirmed, confirmedIn(each.partnersLog, !isRestore || each.isPartnerRestored));
    }
    Position end = Position.endOf(primary.store);
    for (Reached note : notes(primary, met).toList()) {
      Position noted = note.place();
      // A write reaches two disks only after the earlier ones of its epoch.
      boolean followsEnd = noted.epoch() == end.epoch() && noted.equals(note.rival());
      if (followsEnd || noted.isIn(primary.store)) {
        confirmed = Math.max(confirmed, noted.version());
      }
    }
    return Math.min(confirmed, end.version());
  }

  private static long confirmedIn(LogSummary log, boolean countsAdopted) {
    return countsAdopted && log.known().version() == 0 ? log.adopted() : log.known().version();
  }

  private static Stream<Reached> notes(Primary primary, List<Reconciliation> met) {
    return Stream.concat(
        Stream.of(primary.memory.reached()), met.stream().map(each -> each.partnerReached));
  }
}
