/**
 * The copies that one node hosts: the threads, stores and links around the state machine in {@code
 * replication}. Start at {@link org.peerlog.copy.Copy}. A copy works in turns, in its {@code
 * Mailbox}.
 */
package org.peerlog.copy;
