/**
 * Frames between nodes, over mutual TLS. Knows nothing of what they hold. Start at {@link
 * org.peerlog.transport.Links}.
 */
package org.peerlog.transport;
