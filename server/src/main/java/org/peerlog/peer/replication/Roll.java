package org.peerlog.peer.replication;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.FormerCopy;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Roster;

/**
 * Whom a copy must hear before its store gets the present placement's stamp, and whether what it
 * has heard is enough. An epoch opens only on a store with that stamp.
 *
 * <p>Invariant: a store that bears a placement's stamp has every write that was acknowledged under
 * earlier placements, and no copy still serves under those. So only the machines of the placements
 * since a stamp need be asked. Missing evidence is a wait, and never a yes.
 *
 * @param rosters the placements from the store's stamp to the present one
 * @param keys those that must answer
 * @param hasGap whether the peer may have been on machines that the rosters do not name, and that
 *     the owner has not signed off
 * @param hasNeverMoved whether two copies without a stamp may be judged by their {@link Standing}
 */
record Roll(
    Mode mode, List<Roster> rosters, List<String> keys, boolean hasGap, boolean hasNeverMoved) {
  enum Mode {
    /** No write was acknowledged without this copy, so the others need only have stopped. */
    SERVING,
    /** Its disk may be old, so its log is compared with the others'. */
    RESTARTED,
    /**
     * The owner is giving the facts up, or two serving replicas have them all between them. So the
     * others need only have stopped.
     */
    SETTLED
  }

  /**
   * @param stamps the store's own, and its partner's if its log is made to match that one's
   * @param isPlacementLost whether a node remembers a placement that the history lacks
   * @param ownKeys those that this process answers for
   */
  static Roll of(
      Mode mode,
      Moves moves,
      List<Long> stamps,
      boolean isPlacementLost,
      Collection<String> ownKeys) {
    List<Roster> history = moves.history();
    int since = newest(stamps, moves, isPlacementLost);
    List<Roster> rosters = history.subList(Math.max(0, since), history.size());
    boolean believesOff = mode != Mode.RESTARTED || moves.present().goOnFrom() != null;
    boolean isUnstamped = stamps.stream().allMatch(stamp -> stamp == Roster.NO_STAMP);
    boolean isListed = since >= 0 || (isUnstamped && !isPlacementLost && moves.hasWholeHistory());
    // A serving copy need not ask a newcomer, which can't be serving under an earlier placement.
    boolean skipsNewcomers = mode == Mode.SERVING && isListed;
    Stream<String> named =
        rosters.subList(0, rosters.size() - (skipsNewcomers ? 1 : 0)).stream()
            .flatMap(roster -> roster.keys().stream())
            .filter(key -> !(believesOff && moves.isSignedOff(key)));
    // A serving copy's own stamp would show a placement that the history has lost.
    Stream<String> ownersOnly =
        moves
            .listedFormersAfter(rosters.getFirst())
            .filter(former -> mode == Mode.RESTARTED && !(believesOff && former.isOff()))
            .map(FormerCopy::key)
            .filter(key -> rosters.stream().noneMatch(roster -> roster.keys().contains(key)));
    List<String> keys =
        Stream.concat(named, ownersOnly).distinct().filter(key -> !ownKeys.contains(key)).toList();
    boolean isExcused = believesOff && moves.present().othersAreOff();
    return new Roll(
        mode, List.copyOf(rosters), keys, !isListed && !isExcused, moves.hasNeverMoved());
  }

  /**
   * Its index in the history, or -1. A stamp that the history lacks is older than the others only
   * if the history has been cut short. Otherwise it may be one that a restored authority has lost.
   */
  private static int newest(List<Long> stamps, Moves moves, boolean isPlacementLost) {
    int newest = stamps.stream().mapToInt(moves::indexOf).max().orElseThrow();
    int length = moves.history().size();
    boolean isStampLost =
        length < Roster.MOST
            && stamps.stream()
                .anyMatch(stamp -> stamp != Roster.NO_STAMP && moves.indexOf(stamp) < 0);
    return (isPlacementLost || isStampLost) && newest < length - 1 ? -1 : newest;
  }

  /**
   * Null if the answers are enough. A roll with a gap needs the owner's word as well.
   *
   * @param answers one from each of the {@link #keys}
   * @param stampedHere this process's keys, if its own store has any stamp
   * @param has whether the log that would be served has a place
   * @param covers whether it {@link Epochs#covers} a mark
   */
  @Nullable Wait judge(
      Map<String, RollAnswer> answers,
      Collection<String> stampedHere,
      Predicate<Position> has,
      Predicate<Reach.Mark> covers) {
    if (mode != Mode.RESTARTED) {
      return null;
    }
    for (Map.Entry<String, RollAnswer> each : answers.entrySet()) {
      for (Reach.Mark mark : each.getValue().reach().marks()) {
        if (!covers.test(mark)) {
          return new Wait.Behind(each.getKey(), mark.place().version());
        }
      }
    }
    var stamped = new HashSet<>(stampedHere);
    for (Map.Entry<String, RollAnswer> each : answers.entrySet()) {
      if (!each.getValue().tellsLog()) {
        return new Wait.Doubted(each.getKey());
      }
      if (each.getValue().stamp() != Roster.NO_STAMP) {
        stamped.add(each.getKey());
      }
    }
    if (rosters.getLast().goOnFrom() instanceof LogPlace signed) {
      return has.test(Position.of(signed)) ? null : new Wait.WrongPlace(signed);
    }
    boolean hasThreeCopies = rosters.getLast().keys().size() > 2;
    return hasNeverMoved && (!hasThreeCopies || stamped.isEmpty())
        ? null
        : firstWithout(stamped::contains);
  }

  /**
   * Every write was on the primary of its placement and on a replica, and one disk at a time may be
   * behind. An emptied one is known to be, so it can't be the only witness.
   */
  private @Nullable Wait firstWithout(Predicate<String> isStamped) {
    return rosters.stream()
        .filter(roster -> roster.keys().stream().limit(1).noneMatch(isStamped))
        .filter(roster -> !roster.keys().stream().skip(1).allMatch(isStamped))
        .findFirst()
        .map(Wait.Emptied::new)
        .orElse(null);
  }
}
