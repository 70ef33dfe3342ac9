package org.peerlog.server.http.health;

/**
 * One thing that needs an operator.
 *
 * @param code stable, for scripts
 * @param message the same from every copy that sees the problem, so that a client can merge them
 * @param action a whole sentence or two
 */
record Problem(String code, String message, String action) {}
