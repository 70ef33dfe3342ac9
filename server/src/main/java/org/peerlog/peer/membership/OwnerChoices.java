package org.peerlog.peer.membership;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.LastWriter;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.peer.trust.History;

/**
 * What an owner says in a placement, apart from the two nodes.
 *
 * @param dropsTokens whether every token that has been made so far is to be refused
 * @param formerIsOff whether the owner vouches that no copy that the peer has left is serving
 * @param survivorIsComplete whether the owner vouches that the copy which stays has everything
 * @param trustsEarlierPrimaries whether the owner vouches that the last primary never took the
 *     tokens over, so that those before it must be believed
 * @param completeCopies the nodes that were found to have the peer's facts and tokens
 * @param goOnFrom the place that a log must have, if the owner vouches that it is then complete
 * @param lastWriters by key, what each of the complete copies said of its last write
 */
public record OwnerChoices(
    boolean dropsTokens,
    boolean formerIsOff,
    boolean survivorIsComplete,
    boolean trustsEarlierPrimaries,
    List<History.CompleteCopy> completeCopies,
    @Nullable LogPlace goOnFrom,
    Map<String, LastWriter> lastWriters) {
  public static final OwnerChoices NONE = new OwnerChoices(false, false, false, List.of());

  /** With no word of the owner's own for the copy that stays. */
  public OwnerChoices(
      boolean dropsTokens, boolean formerIsOff, List<History.CompleteCopy> completeCopies) {
    this(dropsTokens, formerIsOff, false, completeCopies);
  }

  /** With no trust in earlier primaries. */
  public OwnerChoices(
      boolean dropsTokens,
      boolean formerIsOff,
      boolean survivorIsComplete,
      List<History.CompleteCopy> completeCopies) {
    this(dropsTokens, formerIsOff, survivorIsComplete, false, completeCopies);
  }

  /** With no place to go on from. */
  public OwnerChoices(
      boolean dropsTokens,
      boolean formerIsOff,
      boolean survivorIsComplete,
      boolean trustsEarlierPrimaries,
      List<History.CompleteCopy> completeCopies) {
    this(
        dropsTokens, formerIsOff, survivorIsComplete, trustsEarlierPrimaries, completeCopies, null);
  }

  /** With no word of the last write. */
  public OwnerChoices(
      boolean dropsTokens,
      boolean formerIsOff,
      boolean survivorIsComplete,
      boolean trustsEarlierPrimaries,
      List<History.CompleteCopy> completeCopies,
      @Nullable LogPlace goOnFrom) {
    this(
        dropsTokens,
        formerIsOff,
        survivorIsComplete,
        trustsEarlierPrimaries,
        completeCopies,
        goOnFrom,
        Map.of());
  }

  public OwnerChoices {
    lastWriters = Map.copyOf(lastWriters);
    completeCopies = List.copyOf(completeCopies);
  }
}
