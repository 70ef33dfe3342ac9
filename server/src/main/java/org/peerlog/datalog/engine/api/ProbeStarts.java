package org.peerlog.datalog.engine.api;

import org.peerlog.datalog.plan.Goal;

/**
 * Where an application's long loops may lie, so that they can be found before any query meets them.
 * All members must name the same goal.
 *
 * @param goal the recursion that probes follow. It is given one value.
 * @param table the stored relation whose first column has a peer's own values for that goal
 */
public record ProbeStarts(Goal goal, String table) {}
