/**
 * Keys, certificates and the signed directory: how a node knows who is at the other end of a link.
 * Depends on {@code directory} and {@code value}. Start at {@link
 * org.peerlog.peer.trust.SignedDirectory#identify}.
 */
package org.peerlog.peer.trust;
