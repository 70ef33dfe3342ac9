/**
 * The protocol between a peer's two copies, as a state machine with no threads, sockets or clock.
 * Depends on {@code store}; {@code copy} is its shell.
 */
package org.peerlog.replication;
