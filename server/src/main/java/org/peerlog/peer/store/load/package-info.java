/**
 * Turns rows of any number into one write, in bounded memory. Start at {@link
 * org.peerlog.peer.store.load.Staging}, which sorts them on disk. A {@code Comparison} merges them
 * with the stored facts, and makes a {@code Write.Difference} of what differs.
 */
package org.peerlog.peer.store.load;
