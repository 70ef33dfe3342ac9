/**
 * The origin's side of a query. Start at {@link org.peerlog.engine.origin.QueryCoordinator}, which
 * lasts until the verdict and keeps the {@code ResultCollector}. Each {@code Attempt} has a {@code
 * Ledger}, to know when it is over, and a {@code BatchRelay}, whose rounds leave with other
 * queries' by the {@code Beat}. After a fault, {@code Hedging} says when to start again, {@code
 * RoutePlanner} by which copies, and {@code Pinning} at which versions.
 */
package org.peerlog.engine.origin;
