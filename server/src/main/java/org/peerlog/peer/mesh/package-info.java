/**
 * {@link org.peerlog.datalog.transport.Links} over TCP and mutual TLS. Depends on {@code config}
 * and {@code trust}. Start at {@link org.peerlog.peer.mesh.Mesh}.
 *
 * <p>A connection is proven in {@code handshake}, and then moves to the thread of its {@code Link}.
 * Once both ends have chosen it, a {@code Session} writes to it from the link's {@code SendQueue},
 * and asks {@code Liveness} when to suspect the other end and when to give up.
 */
package org.peerlog.peer.mesh;
