package org.peerlog.datalog.engine.api;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.plan.Goal;

/**
 * Where an application's long loops may lie, so that they can be found before any query meets them.
 * All members must name the same goal.
 *
 * @param goal the recursion that probes follow. It is given one value.
 * @param table the stored relation whose first column has a peer's own values for that goal, and
 *     whose second has those that each leads to
 * @param roots the relation of one column in which a peer may list the only values whose calls
 *     others are to see. Null if there is none.
 */
public record ProbeStarts(Goal goal, String table, @Nullable String roots) {
  public ProbeStarts(Goal goal, String table) {
    this(goal, table, null);
  }
}
