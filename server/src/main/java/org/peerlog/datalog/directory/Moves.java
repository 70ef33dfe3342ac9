package org.peerlog.datalog.directory;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a peer's owner has signed of where the peer has been. Times are those of placements.
 *
 * @param placedAtMillis the placement in force
 * @param signedOffAtMillis the last one that vouched that every other copy was off, or 0
 * @param formerCopies the latest nodes that the peer has left, oldest first
 * @param removedKeys those that are out of the directory only because the peer was once removed.
 *     Any other key that is out may have been stolen. This is the authority's word.
 * @param history the latest placements that were in force, ending with the present one. The earlier
 *     ones are the authority's word.
 * @param hasWholeHistory whether that names every machine that has held the peer
 * @param listedFormers the owner's former copies that are still nodes, whatever the authority says
 *     of them. Only the owner may remember a placement that a restored authority has lost.
 * @param codeKeys null if the placement in force hands out none
 */
public record Moves(
    long placedAtMillis,
    long signedOffAtMillis,
    List<FormerCopy> formerCopies,
    List<String> removedKeys,
    List<Roster> history,
    boolean hasWholeHistory,
    List<FormerCopy> listedFormers,
    @Nullable CodeKeys codeKeys) {
  private static final List<Roster> UNSIGNED = List.of(new Roster(1, 0, List.of(), false, null));

  public static final Moves NONE = new Moves(0, 0, List.of());

  public Moves {
    formerCopies = List.copyOf(formerCopies);
    removedKeys = List.copyOf(removedKeys);
    history = List.copyOf(history);
    listedFormers = List.copyOf(listedFormers);
  }

  public Moves(long placedAtMillis, long signedOffAtMillis, List<FormerCopy> formerCopies) {
    this(placedAtMillis, signedOffAtMillis, formerCopies, null);
  }

  public Moves(
      long placedAtMillis,
      long signedOffAtMillis,
      List<FormerCopy> formerCopies,
      @Nullable CodeKeys codeKeys) {
    this(
        placedAtMillis,
        signedOffAtMillis,
        formerCopies,
        List.of(),
        UNSIGNED,
        true,
        formerCopies,
        codeKeys);
  }

  /** See {@link #removedKeys}. */
  public Moves withRemoved(List<String> keys) {
    return new Moves(
        placedAtMillis,
        signedOffAtMillis,
        formerCopies,
        keys,
        history,
        hasWholeHistory,
        listedFormers,
        codeKeys);
  }

  /** The same, less the former copies with these keys. */
  public Moves without(List<String> keys) {
    return new Moves(
        placedAtMillis,
        signedOffAtMillis,
        formerCopies.stream().filter(copy -> !keys.contains(copy.key())).toList(),
        removedKeys,
        history,
        hasWholeHistory,
        listedFormers,
        codeKeys);
  }

  /** See {@link #listedFormers}. */
  public Moves withListed(Predicate<String> isListed) {
    List<FormerCopy> listed =
        listedFormers.stream().filter(copy -> isListed.test(copy.key())).toList();
    return new Moves(
        placedAtMillis,
        signedOffAtMillis,
        formerCopies,
        removedKeys,
        history,
        hasWholeHistory,
        listed,
        codeKeys);
  }

  /** Those of the {@link #listedFormers} that the owner says have left since this placement. */
  public Stream<FormerCopy> listedFormersAfter(Roster placement) {
    return listedFormers.stream().filter(copy -> copy.leftAtMillis() > placement.placedAtMillis());
  }

  /** The history is whole unless it has been cut short, or the owner knows of other machines. */
  public Moves withHistory(List<Roster> rosters) {
    List<String> named = rosters.stream().flatMap(roster -> roster.keys().stream()).toList();
    boolean isWhole =
        rosters.size() < Roster.MOST
            && formerCopies.stream().map(FormerCopy::key).allMatch(named::contains);
    return new Moves(
        placedAtMillis,
        signedOffAtMillis,
        formerCopies,
        removedKeys,
        rosters,
        isWhole,
        listedFormers,
        codeKeys);
  }

  public Roster present() {
    return history.getLast();
  }

  /** Where the placement with this stamp is in the history, or -1. */
  public int indexOf(long stamp) {
    return history.stream().map(Roster::stamp).toList().lastIndexOf(stamp);
  }

  /** Whether a placement of this time should be in the history, and is not. */
  public boolean hasLost(long placementMillis) {
    return placementMillis > history.getFirst().placedAtMillis()
        && history.stream().noneMatch(roster -> roster.placedAtMillis() == placementMillis);
  }

  /** The placements from the one with this stamp on, or all if the history lacks it. */
  public List<Roster> since(long stamp) {
    return history.subList(Math.max(0, indexOf(stamp)), history.size());
  }

  /** Whether the peer has left this key {@link #since} that stamp. */
  public boolean hasLeft(String key, long stamp) {
    List<Roster> rosters = since(stamp);
    return !present().keys().contains(key)
        && (rosters.stream().anyMatch(roster -> roster.keys().contains(key))
            || listedFormersAfter(rosters.getFirst()).anyMatch(copy -> copy.key().equals(key)));
  }

  /** Whether the owner has signed that all others are off, since the peer last left this key. */
  public boolean isSignedOff(String key) {
    return history.reversed().stream()
        .takeWhile(roster -> !roster.keys().contains(key))
        .anyMatch(Roster::othersAreOff);
  }

  /** Whether only the present machines have ever held the peer. */
  public boolean hasNeverMoved() {
    return hasWholeHistory
        && history.stream().map(roster -> Set.copyOf(roster.keys())).distinct().count() == 1;
  }

  /** False if the history may have lost that machine. */
  public boolean wasNeverOn(String key) {
    return hasWholeHistory && history.stream().noneMatch(roster -> roster.keys().contains(key));
  }

  /** Whether one of the {@link #codeKeys} must have made the code on the peer's last write. */
  public boolean requiresCodes() {
    if (codeKeys == null) {
      return false;
    }
    long beganAtMillis = history.size() < Roster.MOST ? history.getFirst().placedAtMillis() : 0;
    return codeKeys.checkedFromMillis() <= beganAtMillis;
  }

  /** Whether the placement in force vouches that only its own two nodes can be serving. */
  public boolean areAllOthersOff() {
    return signedOffAtMillis > 0 && signedOffAtMillis == placedAtMillis;
  }
}
