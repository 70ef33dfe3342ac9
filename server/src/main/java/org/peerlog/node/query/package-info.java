/**
 * The threads that run the engine, and the gate in front of them. Start at {@link
 * org.peerlog.node.query.Workers}.
 */
package org.peerlog.node.query;
