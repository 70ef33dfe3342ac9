package org.peerlog.peer.replication;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Store;

/**
 * What a primary makes of writes that its matched log may lack: whether to wait for the owner, and
 * whether to skip their numbers.
 */
final class Losses {
  private final Primary primary;
  private final Store store;
  private final NodeMemory memory;

  /** Whether this store came from a backup, and has opened no epoch since. */
  private boolean isRestored;

  /** Whether the log has skipped versions for the epoch that is about to open. */
  private boolean hasSkipped;

  Losses(Primary primary) {
    this.primary = primary;
    store = primary.store;
    memory = primary.memory;
    isRestored = RestoredStore.isMarked(store);
  }

  /** Null unless these replicas' nodes or this one remember a write that the log lacks. */
  @Nullable String describe(List<Reconciliation> met) {
    Assignment now = primary.host.assignment();
    List<Reached> notes = new ArrayList<>(List.of(memory.reached()));
    met.forEach(each -> notes.add(each.partnerReached));
    long version =
        notes.stream()
            .filter(memory::isLost)
            .mapToLong(note -> note.place().version())
            .max()
            .orElse(0);
    boolean isInDoubt =
        notes.stream().anyMatch(Reached::isUnreadable)
            && !knowsHowFarThePeerGot()
            && !primary.stamping.isOnOwnersWord();
    if (primary.isBeginningAfresh() || (version == 0 && !isInDoubt)) {
      primary.lostWrites = "";
      return null;
    }
    primary.lostWrites =
        Wait.describeLoss(version, primary.peer.toString(), now, Position.endOf(store));
    return primary.lostWrites;
  }

  /** Every write was noted by the primary's node, and by a replica's. */
  private boolean knowsHowFarThePeerGot() {
    return primary.isAnyCopyServing()
        || memory.reached().isKnown()
        || !primary.any(each -> !each.partnerReached.isKnown());
  }

  /**
   * Skips if a write that the log lacks may have had the next number, and returns whether it did.
   * Notes can be as old as a backup, so their silence proves nothing.
   */
  boolean skipIfDue() {
    // A replica's word moves a serving primary only once the owner has given writes up.
    if (hasSkipped
        || (primary.isWhole() && primary.host.assignment().moves().present().goOnFrom() == null)) {
      return false;
    }
    List<Reconciliation> met = primary.reconciliations(_ -> true);
    boolean isSigned = primary.stamping.isOnOwnersWord() && !memory.hasGoneOn();
    boolean isRestore = isRestored || primary.any(each -> each.isPartnerRestored);
    if (primary.isBeginningAfresh()
        || ((isRestore || isSigned) && !primary.isAnyCopyServing())
        || SkippedVersions.isKnownBeyond(primary, met)) {
      SkippedVersions.skip(primary, met, isRestore);
      hasSkipped = true;
    }
    return hasSkipped;
  }

  void epochOpened() {
    isRestored = false;
    hasSkipped = false;
  }
}
