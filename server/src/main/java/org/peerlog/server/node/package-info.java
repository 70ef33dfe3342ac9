/**
 * One process: its copies, workers, links and API, put together and taken apart in order. May
 * depend on everything but {@code cli}. Start at {@link org.peerlog.server.node.Node}.
 */
package org.peerlog.server.node;
