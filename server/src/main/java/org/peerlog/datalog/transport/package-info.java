/**
 * Frames between nodes, over mutual TLS. Knows nothing of what they hold. Start at {@link
 * org.peerlog.datalog.transport.Links}. Its threads also run the {@link
 * org.peerlog.datalog.transport.Jobs} that those frames cause.
 *
 * <p>What bounds the memory of links (see {@code org.peerlog.datalog.memory}):
 *
 * <ul>
 *   <li>Handshakes under way ({@code Handshaker}): 1,024, with frames of 1 KiB. Beyond that: the
 *       oldest is closed.
 *   <li>Directories that arrive in a handshake, in part or waiting for their check ({@code
 *       Gossip}): 4 MiB each, and 32 MiB together, of which one key may take half of what is free.
 *       Beyond that: the connection is refused, and an honest node dials again.
 *   <li>Directories that arrive on a link: quota.
 *   <li>Certificates that are parsed before a directory's signature is checked ({@code
 *       AuthorityChain}): those that the authority has endorsed, and one more. Beyond that:
 *       refused.
 *   <li>Proven connections that are not yet the link ({@code Candidates}): four for each link, each
 *       with four frames and one unsent directory. Beyond that: the oldest is closed.
 *   <li>Frames in part, waiting to be handled, or waiting to be sent: quota, with 256 bytes more
 *       for each. Beyond that: the link is dropped.
 *   <li>Links ({@code LaneLinks}): three for each node in the directory, and for 1,024 numbers
 *       beyond it. Beyond that: reported as lost.
 *   <li>News that a link is lost, restored or suspect, at a busy worker or copy ({@code LinkNews}):
 *       one place for each node between two of its frames. Beyond that: it is merged.
 *   <li>Keys for sealed batches ({@code SealKeys}): three for each link, with 2 KiB each against
 *       replay. Beyond that: the oldest is forgotten.
 * </ul>
 */
package org.peerlog.datalog.transport;
