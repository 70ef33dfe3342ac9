/**
 * What one site has to say to other nodes, and the reports by which the origin knows when a query
 * is over. Start at {@link org.peerlog.datalog.engine.exchange.Outbox}. The messages themselves and
 * their encoding are in {@code wire}.
 */
package org.peerlog.datalog.engine.exchange;
