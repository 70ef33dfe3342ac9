package org.peerlog.replication;

import java.util.Comparator;
import java.util.List;
import org.peerlog.directory.Moves;
import org.peerlog.store.Store;

/**
 * The last place that a node knew to be on two disks. It is kept outside the data folder, so it
 * shows when every store that had a write is old or empty. Like a {@link CopyRecord} it can cause a
 * wait or a warning, but never says that a log is current.
 *
 * @param rival the end of another history that met this one in a conflict. An operator may choose
 *     either, until one is written to. Otherwise the same place.
 * @param placedAtMillis the placement under which it was noted
 * @param loss what the peer has gone on without, until its owner acknowledges that
 */
public record Reached(Position place, Position rival, long placedAtMillis, Loss loss) {
  /**
   * The writes between two places are gone.
   *
   * @param last its epoch is 0 if it stands for several losses, which no one disk makes good
   */
  public record Loss(Position wentOnFrom, Position last) {
    public static final Loss NONE = new Loss(Position.START, Position.START);
  }

  public static final Reached NOTHING = new Reached(Position.START, Position.START, 0, Loss.NONE);

  /**
   * Whether stores that lack a remembered write count as an operator's restore, which serves and
   * reports the loss. Otherwise they wait for the owner.
   */
  static boolean allowsRestore(Assignment now) {
    return now.others().size() == 1 && now.moves().hasNeverMoved();
  }

  Reached advanceTo(Position next, Moves moves) {
    return next.equals(place) || next.equals(rival)
        ? new Reached(place, rival, moves.placedAtMillis(), loss)
        : new Reached(next, next, moves.placedAtMillis(), loss);
  }

  /** An epoch opens on this store, whatever it lacks of that which either node remembers. */
  Reached goOnFrom(Store store, Reached partners, Assignment now) {
    Moves moves = now.moves();
    Position end = Position.endOf(store);
    Position lost = lastMissing(List.of(this, partners), store, moves);
    boolean stands = loss.wentOnFrom.isIn(store) && !loss.last.isIn(store) && !isSignedFor(moves);
    Loss all = stands ? loss : Loss.NONE;
    // An emptied peer opens an epoch only on its owner's word.
    if (lost.version() > 0 && end.version() > 0 && allowsRestore(now) && !lost.equals(all.last)) {
      all =
          all.equals(Loss.NONE)
              ? new Loss(end, lost)
              : new Loss(
                  all.wentOnFrom, new Position(Math.max(lost.version(), all.last.version()), 0));
    }
    // The log's last entry may yet be given up, so the place advances only once that is secure.
    return all.equals(loss)
        ? this
        : new Reached(Position.START, Position.START, moves.placedAtMillis(), all);
  }

  /** The furthest place that a node remembers and this store lacks, or {@link Position#START}. */
  static Position lastMissing(List<Reached> notes, Store store, Moves moves) {
    return notes.stream()
        .filter(
            note -> !note.isSignedFor(moves) && !note.place.isIn(store) && !note.rival.isIn(store))
        .map(Reached::place)
        .max(Comparator.comparingLong(Position::version))
        .orElse(Position.START);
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
