package org.peerlog.client;

/**
 * A peer that a running query is waiting for. It may yet answer.
 *
 * @param reason {@code unreachable} if neither of its copies can be used, or {@code slow}
 */
public record Wait(String peer, String reason) {}
