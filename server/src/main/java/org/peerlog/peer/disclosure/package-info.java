/**
 * The record of what others have taken from a peer, for its owner to read. Start at {@link
 * org.peerlog.peer.disclosure.DisclosureLog}.
 *
 * <p>What bounds the memory of the log (see {@code org.peerlog.datalog.memory}):
 *
 * <ul>
 *   <li>Entries that are not yet written: two blocks of 8 MiB for each peer; more become a gap.
 *   <li>Wrong part numbers ({@code GuessBudgets}): 5,000 hashes for each member and peer.
 *   <li>Files: {@code access.disclosure-log}.
 * </ul>
 */
package org.peerlog.peer.disclosure;
