/**
 * One TLS socket as a stream of frames, and the threads that sockets run on. Knows nothing of nodes
 * or links. Start at {@link org.peerlog.peer.mesh.socket.Connection}.
 */
package org.peerlog.peer.mesh.socket;
