/**
 * One node: the HTTP API, admission, and the wiring of all the layers below. Start with {@link
 * org.peerlog.server.node.Node}.
 */
package org.peerlog.server;
