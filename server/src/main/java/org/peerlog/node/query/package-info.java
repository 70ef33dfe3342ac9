/**
 * The threads that run the engine, and how frames reach them. Start at {@link
 * org.peerlog.node.query.Workers}.
 */
package org.peerlog.node.query;
