/**
 * Delay, jitter and packet loss between nodes that share one machine. Start with {@link
 * org.peerlog.bench.network.EmulatedNetwork}.
 */
package org.peerlog.bench.network;
