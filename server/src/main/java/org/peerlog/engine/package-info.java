/**
 * The query engine of one node, as a state machine: events in, frames and rows out, and no socket,
 * thread or clock of its own. Start at {@link org.peerlog.engine.Engine}.
 */
package org.peerlog.engine;
