/**
 * The threads that run the engine, and how frames reach them. Start at {@link
 * org.peerlog.server.node.query.Workers}.
 */
package org.peerlog.server.node.query;
