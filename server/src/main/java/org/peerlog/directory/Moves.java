package org.peerlog.directory;

import java.util.List;
import java.util.Map;

/**
 * What a peer's owner has signed of where the peer has been. Times are those of placements.
 *
 * @param placedAtMillis the placement in force
 * @param signedOffAtMillis the last one that vouched that every other copy was off, or 0
 * @param formerCopies the latest nodes that the peer has left, oldest first
 * @param returned by key, the last placement before that node came to the peer. If it has held the
 *     peer before, it had left by then. This is the authority's word.
 * @param removedKeys those that are out of the directory only because the peer was once removed.
 *     Any other key that is out may have been stolen. This is the authority's word too.
 */
public record Moves(
    long placedAtMillis,
    long signedOffAtMillis,
    List<FormerCopy> formerCopies,
    Map<String, Long> returned,
    List<String> removedKeys) {
  public static final Moves NONE = new Moves(0, 0, List.of());

  public Moves {
    formerCopies = List.copyOf(formerCopies);
    returned = Map.copyOf(returned);
    removedKeys = List.copyOf(removedKeys);
  }

  public Moves(long placedAtMillis, long signedOffAtMillis, List<FormerCopy> formerCopies) {
    this(placedAtMillis, signedOffAtMillis, formerCopies, Map.of(), List.of());
  }

  /**
   * @param leftAtMillis 0 if there is no such node
   */
  public Moves withReturn(String key, long leftAtMillis) {
    return leftAtMillis == 0
        ? this
        : new Moves(
            placedAtMillis,
            signedOffAtMillis,
            formerCopies,
            Map.of(key, leftAtMillis),
            removedKeys);
  }

  /** See {@link #removedKeys}. */
  public Moves withRemoved(List<String> keys) {
    return new Moves(placedAtMillis, signedOffAtMillis, formerCopies, returned, keys);
  }

  /** The same, less the former copies with these keys. */
  public Moves without(List<String> keys) {
    return new Moves(
        placedAtMillis,
        signedOffAtMillis,
        formerCopies.stream().filter(copy -> !keys.contains(copy.key())).toList(),
        returned,
        removedKeys);
  }

  /** Whether the placement in force vouches that only its own two nodes can be serving. */
  public boolean areAllOthersOff() {
    return signedOffAtMillis > 0 && signedOffAtMillis == placedAtMillis;
  }
}
