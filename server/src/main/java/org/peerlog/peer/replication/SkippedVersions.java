package org.peerlog.peer.replication;

import java.util.List;
import java.util.stream.Stream;
import org.peerlog.datalog.store.SkipEpochs;
import org.peerlog.datalog.store.Store;

/**
 * Takes a log past every number that a lost write may have had. Nobody may remember those, so it
 * goes to the {@link ReplicatorHost#unusedVersion} of the moment.
 *
 * <p>Invariant: a version names one state for ever. No query may read a number that was skipped.
 * The version that ends the skip has the state from before it, and is the first that is served.
 * {@link SkipEpochs} tells these apart.
 */
final class SkippedVersions {
  private SkippedVersions() {}

  static boolean isSkipped(long version, Store store) {
    return version > 0
        && version <= store.lastVersion()
        && SkipEpochs.isSkipped(store.epochAt(version));
  }

  /** Whether any write that had this number may be done without. */
  static boolean isGivenUp(long version, Store store) {
    return isSkipped(version, store) && SkipEpochs.givesWritesUp(store.epochAt(version));
  }

  /** Whether a node knows of a higher number than the log has, or a skip was cut short. */
  static boolean isKnownBeyond(Primary primary, List<Reconciliation> met) {
    long last = primary.store.lastVersion();
    return isSkipped(last, primary.store)
        || primary.memory.witnessedVersion() > last
        || notes(primary, met).anyMatch(note -> note.lastNumber() > last);
  }

  static void skip(Primary primary, List<Reconciliation> met, boolean isRestore) {
    boolean givesWritesUp =
        primary.isBeginningAfresh() || notes(primary, met).anyMatch(Reached::leavesAChoice);
    Position from = Position.endOf(primary.store);
    Position noted = primary.memory.reached().place();
    long confirmed = lastConfirmed(primary, met, isRestore);
    // The peer has served these very facts under that number, which clients may still name.
    if (noted.version() > from.version() + 1
        && SkipEpochs.isEndAfter(noted.epoch(), from.version(), from.epoch())) {
      skipTo(noted, confirmed, primary);
      confirmed = noted.version();
    }
    long version = primary.host.unusedVersion(Math.max(from.version(), noted.version()) + 1);
    long epoch = SkipEpochs.endAfter(from.version(), from.epoch(), givesWritesUp);
    skipTo(new Position(version, epoch), confirmed, primary);
  }

  private static void skipTo(Position end, long lastConfirmed, Primary primary) {
    primary.store.skipTo(
        end.version(),
        end.epoch(),
        primary.codeWriter.codeOfPresentAt(end),
        SkipEpochs.skippedBefore(end.epoch(), lastConfirmed < primary.store.lastVersion()),
        lastConfirmed);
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
