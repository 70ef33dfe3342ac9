/**
 * Frames between nodes, over mutual TLS. Knows nothing of what they hold. Start at {@link
 * org.peerlog.transport.Links}. Its threads also run the {@link org.peerlog.transport.Jobs} that
 * those frames cause.
 */
package org.peerlog.transport;
