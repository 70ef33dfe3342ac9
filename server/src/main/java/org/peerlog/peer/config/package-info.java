/**
 * A node's own folder: its settings, its keys and its copy of the signed directory. Depends on
 * {@code trust}. Start at {@link org.peerlog.peer.config.NodeFolder}; every setting is in {@link
 * org.peerlog.peer.config.Settings}.
 */
package org.peerlog.peer.config;
