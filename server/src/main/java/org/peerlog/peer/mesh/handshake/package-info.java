/**
 * From a new socket to a proven {@code Candidate}: who is at the other end, and which of the two
 * has the newer directory. Start at {@link org.peerlog.peer.mesh.handshake.Handshaker}.
 */
package org.peerlog.peer.mesh.handshake;
