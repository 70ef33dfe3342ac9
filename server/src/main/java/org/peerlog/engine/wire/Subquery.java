package org.peerlog.engine.wire;

import it.unimi.dsi.fastutil.longs.LongList;
import org.peerlog.plan.Goal;

/**
 * All that a batch of bindings has in common.
 *
 * @param negated opaque names of the relations whose negations lie above the call, one for each
 *     level; a relation that finds itself here is not stratified
 * @param forwarded whether the sender is passing on somebody else's return address
 */
public record Subquery(Goal goal, ReturnAddress address, LongList negated, boolean forwarded) {
  public Subquery withoutContinuation() {
    return address.continuation() == null
        ? this
        : new Subquery(goal, address.withoutContinuation(), negated, forwarded);
  }
}
