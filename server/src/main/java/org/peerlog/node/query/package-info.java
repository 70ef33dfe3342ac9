/**
 * The threads that run the engine, and the gate in front of them. Start at {@link
 * org.peerlog.node.query.Workers}, and for admission at {@code Lobby}.
 */
package org.peerlog.node.query;
