package org.peerlog.directory;

import java.util.List;

/**
 * What a peer's owner has signed of where the peer has been. Times are those of placements.
 *
 * @param placedAtMillis the placement in force
 * @param signedOffAtMillis the last one that vouched that every other copy was off, or 0
 * @param formerCopies the latest nodes that the peer has left, oldest first
 */
public record Moves(long placedAtMillis, long signedOffAtMillis, List<FormerCopy> formerCopies) {
  public static final Moves NONE = new Moves(0, 0, List.of());

  public Moves {
    formerCopies = List.copyOf(formerCopies);
  }

  /** The same, less the former copies with these keys. */
  public Moves without(List<String> keys) {
    return new Moves(
        placedAtMillis,
        signedOffAtMillis,
        formerCopies.stream().filter(copy -> !keys.contains(copy.key())).toList());
  }

  /** Whether the placement in force vouches that only its own two nodes can be serving. */
  public boolean areAllOthersOff() {
    return signedOffAtMillis > 0 && signedOffAtMillis == placedAtMillis;
  }
}
