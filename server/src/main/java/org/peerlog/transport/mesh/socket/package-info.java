/**
 * One TLS socket as a stream of frames, and the threads that sockets run on. Knows nothing of nodes
 * or links. Start at {@link org.peerlog.transport.mesh.socket.Connection}.
 */
package org.peerlog.transport.mesh.socket;
