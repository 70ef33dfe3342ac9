package org.peerlog.peer.replication;

import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.SkipEpochs;
import org.peerlog.datalog.store.Store;

/**
 * The last place that a node knew to be on two disks. It is kept outside the data folder, so it
 * shows when every store that had a write is old or empty. Like a {@link CopyRecord} it can cause a
 * wait, but never says that a log is current.
 *
 * <p>Invariant: no epoch opens on a store that lacks a write up to a noted place, until the owner
 * gives that up. A store that lacks only a skip has lost nothing.
 *
 * @param rival the end of another history that met this one in a conflict. An operator may choose
 *     either, until one is written to. Otherwise the same place.
 * @param placedAtMillis the placement under which it was noted
 * @param spentVersion the numbers up to this one have been used, perhaps by another history
 * @param forgotten the last order to forget, which an old store or a backup lacks
 * @param signedAtMillis the owner's last signature to go on, which the directory forgets; or 0
 */
public record Reached(
    Position place,
    Position rival,
    long placedAtMillis,
    long spentVersion,
    Forgotten forgotten,
    long signedAtMillis) {
  /** The node has no note. */
  public static final Reached NOTHING = at(Position.START, 0);

  /** The node has a note, and can't read it. Its rival is in no log. */
  public static final Reached UNREADABLE = new Reached(Position.START, new Position(0, 1), 0);

  /** As much as a partner is told. */
  Reached(Position place, Position rival, long placedAtMillis) {
    this(place, rival, placedAtMillis, 0, Forgotten.NOTHING, 0);
  }

  public static Reached at(Position place, long placedAtMillis) {
    return new Reached(place, place, placedAtMillis);
  }

  /** A note of nothing but an order to forget. */
  public static Reached of(Forgotten order) {
    return NOTHING.with(order);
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
    long spent = Math.max(spentVersion, version);
    return new Reached(place, rival, placedAtMillis, spent, forgotten, signedAtMillis);
  }

  Reached with(Forgotten order) {
    return new Reached(place, rival, placedAtMillis, spentVersion, order, signedAtMillis);
  }

  Reached withPlacesOf(Reached other) {
    return new Reached(
        other.place, other.rival, other.placedAtMillis, spentVersion, forgotten, signedAtMillis);
  }

  /**
   * @param next a place in that store
   */
  Reached advanceTo(Position next, Store store, Moves moves) {
    boolean leavesChoice =
        next.equals(place)
            || next.equals(rival)
            || (next.isEndOfSkip() && !place.equals(rival) && isEitherIn(store));
    boolean givesWritesUp = next.isEndOfSkip() && SkipEpochs.givesWritesUp(next.epoch());
    Position passed = givesWritesUp ? next : place.hasItsWritesIn(store) ? Position.START : place;
    long spent = Math.max(spentVersion, passed.version());
    long placedAt = moves.placedAtMillis();
    long signedAt = Math.max(signedAtMillis, lastSignatureIn(moves));
    return leavesChoice && !isUnreadable()
        ? new Reached(place, rival, placedAt, spent, forgotten, signedAt)
        : new Reached(next, next, placedAt, Math.min(spent, next.version()), forgotten, signedAt);
  }

  /**
   * Whether the store lacks this write, and the owner has not given it up.
   *
   * @param signedAtMillis as this node remembers it, whoever made the note
   */
  boolean isLostFrom(Store store, Moves moves, long signedAtMillis) {
    // One that is not too old for the history, and yet is not there, was never in force.
    boolean isForgotten = signedAtMillis < moves.history().getFirst().placedAtMillis();
    return !isSignedFor(moves)
        && !(isForgotten && placedAtMillis < signedAtMillis)
        && !isEitherIn(store)
        && !SkippedVersions.isGivenUp(place.version(), store);
  }

  private boolean isEitherIn(Store store) {
    return place.hasItsWritesIn(store) || rival.hasItsWritesIn(store);
  }

  /** A place that any log must have, whichever history an operator chooses. */
  Position certain(Moves moves) {
    return isSignedFor(moves) || !place.equals(rival) ? Position.START : place;
  }

  /** The owner's word to go on gives up only what was noted before it. */
  private boolean isSignedFor(Moves moves) {
    return placedAtMillis != moves.placedAtMillis() && lastSignatureIn(moves) > placedAtMillis;
  }

  private static long lastSignatureIn(Moves moves) {
    long last = 0;
    for (Roster each : moves.history()) {
      last = each.goOnFrom() == null ? last : Math.max(last, each.placedAtMillis());
    }
    return last;
  }
}
