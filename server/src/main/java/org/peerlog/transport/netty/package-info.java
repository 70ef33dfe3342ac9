/**
 * {@link org.peerlog.transport.Links} over TCP and mutual TLS. Depends on {@code config} and {@code
 * trust}. Start at {@link org.peerlog.transport.netty.Mesh}.
 *
 * <p>A connection begins in the {@code Lobby}, where its {@code Greeting} proves who is at the
 * other end. It then moves to the thread of its {@code Link}, which sends from an {@code Outbox}
 * and asks {@code Liveness} when to give up.
 */
package org.peerlog.transport.netty;
