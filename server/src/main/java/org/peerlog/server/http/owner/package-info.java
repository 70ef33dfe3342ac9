/**
 * The routes for keeping a peer: its facts, rules, tokens, backups and the state of its copies.
 * Start at {@link org.peerlog.server.http.owner.WriteRoutes}.
 */
package org.peerlog.server.http.owner;
