/**
 * What makes reads cheap and keeps them exact. Start at {@link
 * org.peerlog.store.rocks.read.ChangeFeed}.
 */
package org.peerlog.store.rocks.read;
