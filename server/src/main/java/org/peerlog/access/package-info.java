/** Who may ask what at a peer. Knows nothing of HTTP. Start at {@link org.peerlog.access.Token}. */
package org.peerlog.access;
