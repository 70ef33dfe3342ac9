/**
 * Who may ask what at a peer. Knows nothing of HTTP. Start at {@link
 * org.peerlog.peer.access.Token}.
 *
 * <p>What bounds the memory of tokens and the directory (see {@code org.peerlog.datalog.memory}):
 *
 * <ul>
 *   <li>Tokens that an owner makes: 20,000 for each peer. Beyond that: 413.
 *   <li>A list from the other copy, and all that a copy keeps ({@code Keyring}): 40,000 for each
 *       peer, in frames of 8 MiB. Beyond that: the list is malformed; a full keyring still takes
 *       revocations.
 *   <li>Lists that wait to be read: quota.
 *   <li>A dismissed node's farewell: 4 MiB and 4,096 peers; one for each key waits to be read.
 *       Beyond that: it says only that it has stopped.
 *   <li>Changes that wait for the other copy: account; each waits 5 s. Beyond that: 503.
 *   <li>Verified JWTs ({@code IdentityProvider}): 10,000 for each provider, for a minute. Beyond
 *       that: checked again.
 *   <li>A provider's keys: 1 MiB. Beyond that: refused.
 *   <li>The directory, with its placements, 2,048 dismissals and 128 removed peers: 4 MiB, and only
 *       the authority can change it. Beyond that: refused.
 * </ul>
 */
package org.peerlog.peer.access;
