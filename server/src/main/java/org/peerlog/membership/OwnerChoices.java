package org.peerlog.membership;

import java.util.List;
import org.peerlog.trust.History;

/**
 * What an owner says in a placement, apart from the two nodes.
 *
 * @param dropsTokens whether every token that has been made so far is to be refused
 * @param formerIsOff whether the owner vouches that no copy that the peer has left is serving
 * @param completeCopies the nodes that were found to have the peer's facts and tokens
 */
public record OwnerChoices(
    boolean dropsTokens, boolean formerIsOff, List<History.CompleteCopy> completeCopies) {
  public static final OwnerChoices NONE = new OwnerChoices(false, false, List.of());

  public OwnerChoices {
    completeCopies = List.copyOf(completeCopies);
  }
}
