package org.peerlog.datalog.directory;

/**
 * A node that once held a copy of a peer. It may since have left the directory.
 *
 * @param key the fingerprint of the key that it had
 * @param leftAtMillis when the owner signed the placement that last took the peer from it
 * @param isOff whether the peer's owner vouches that this copy is not serving, and never will again
 */
public record FormerCopy(String key, String url, long leftAtMillis, boolean isOff) {}
