package org.peerlog.peer.replication;

import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Store;

/**
 * The last place that a node knew to be on two disks. It is kept outside the data folder, so it
 * shows when every store that had a write is old or empty. Like a {@link CopyRecord} it can cause a
 * wait, but never says that a log is current.
 *
 * <p>Invariant: no epoch opens on a store that lacks a noted place, until the owner gives that up.
 *
 * @param rival the end of another history that met this one in a conflict. An operator may choose
 *     either, until one is written to. Otherwise the same place.
 * @param placedAtMillis the placement under which it was noted
 * @param spentVersion the numbers up to this one have been used, perhaps by another history
 * @param forgotten the last order to forget, which an old store or a backup lacks
 */
public record Reached(
    Position place, Position rival, long placedAtMillis, long spentVersion, Forgotten forgotten) {
  /** The node has no note. */
  public static final Reached NOTHING = at(Position.START, 0);

  /** The node has a note, and can't read it. Its rival is in no log. */
  public static final Reached UNREADABLE = new Reached(Position.START, new Position(0, 1), 0);

  /** As much as a partner is told. */
  Reached(Position place, Position rival, long placedAtMillis) {
    this(place, rival, placedAtMillis, 0, Forgotten.NOTHING);
  }

  public static Reached at(Position place, long placedAtMillis) {
    return new Reached(place, place, placedAtMillis);
  }

  boolean isUnreadable() {
    return rival.equals(UNREADABLE.rival);
  }

  boolean leavesAChoice() {
    return !place.equals(rival) && !isUnreadable();
  }

  /** The last number that it knows to have been given to a write. */
  long lastNumber() {
    return Math.max(spentVersion, Math.max(place.version(), rival.version()));
  }

  /** Whether it says how far the peer had got. */
  boolean isKnown() {
    return place.version() > 0 || placedAtMillis > 0;
  }

  Reached withSpent(long version) {
    return new Reached(place, rival, placedAtMillis, Math.max(spentVersion, version), forgotten);
  }

  Reached with(Forgotten order) {
    return new Reached(place, rival, placedAtMillis, spentVersion, order);
  }

  /**
   * @param next a place in that store
   */
  Reached advanceTo(Position next, Store store, Moves moves) {
    boolean isNoWrite = SkippedVersions.isEndOfSkip(next);
    boolean leavesChoice =
        next.equals(place)
            || next.equals(rival)
            || (isNoWrite && !place.equals(rival) && (place.isIn(store) || rival.isIn(store)));
    boolean givesWritesUp = isNoWrite && SkippedVersions.givesWritesUp(next.epoch());
    Position passed = givesWritesUp ? next : place.isIn(store) ? Position.START : place;
    long spent = Math.max(spentVersion, passed.version());
    return leavesChoice && !isUnreadable()
        ? new Reached(place, rival, moves.placedAtMillis(), spent, forgotten)
        : new Reached(
            next, next, moves.placedAtMillis(), Math.min(spent, next.version()), forgotten);
  }

  /** Whether the store lacks this write, and the owner has not given it up. */
  boolean isLostFrom(Store store, Moves moves) {
    return !isSignedFor(moves)
        && !place.isIn(store)
        && !rival.isIn(store)
        && !SkippedVersions.isGivenUp(place.version(), store);
  }

  /** A place that any log must have, whichever history an operator chooses. */
  Position certain(Moves moves) {
    return isSignedFor(moves) || !place.equals(rival) ? Position.START : place;
  }

  /** The owner's word to go on gives up only what was noted before it. */
  private boolean isSignedFor(Moves moves) {
    return placedAtMillis != moves.placedAtMillis()
        && moves.history().stream()
            .anyMatch(each -> each.goOnFrom() != null && each.placedAtMillis() > placedAtMillis);
  }
}
