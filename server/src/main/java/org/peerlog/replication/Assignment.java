package org.peerlog.replication;

import java.util.function.ToIntFunction;
import org.peerlog.directory.Moves;

/**
 * What one directory says of a copy.
 *
 * @param nodeWithKey the number at which a key can be reached, or else this copy's own
 */
public record Assignment(
    long serial,
    int node,
    int partnerNode,
    String partnerKey,
    Moves moves,
    ToIntFunction<String> nodeWithKey) {

  boolean isPartner(Machine machine) {
    return machine.node() == partnerNode && machine.key().equals(partnerKey);
  }

  /** Whether the two copies need not meet afresh when one assignment follows the other. */
  public boolean continues(Assignment earlier) {
    return partnerKey.equals(earlier.partnerKey)
        && moves.placedAtMillis() == earlier.moves.placedAtMillis();
  }
}
