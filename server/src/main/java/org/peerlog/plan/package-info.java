/**
 * Rules and a binding pattern in, steps out. Each peer plans from its own rules alone. Depends on
 * {@code language}. Start at {@link org.peerlog.plan.Planner}.
 */
package org.peerlog.plan;
