/**
 * Who may ask what at a peer, and the record of what left it. Knows nothing of HTTP. Start at
 * {@link org.peerlog.access.Token}.
 */
package org.peerlog.access;
