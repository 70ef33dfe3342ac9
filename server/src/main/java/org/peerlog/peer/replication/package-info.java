/**
 * The protocol between a peer's two copies, as a state machine with no threads, sockets or clock.
 * It depends on {@code store}, and {@code copy} is its shell.
 *
 * <p>Read {@link org.peerlog.peer.replication.Replicator} first, then {@link
 * org.peerlog.peer.replication.ReplicationMessage} for the conversation.
 */
package org.peerlog.peer.replication;
