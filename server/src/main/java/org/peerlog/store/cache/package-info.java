/**
 * A node's cache of facts, as bytes in a few large arrays. Depends on nothing. What must hold whole
 * indexes is in {@code table}. Start at {@link org.peerlog.store.cache.FactCache}.
 */
package org.peerlog.store.cache;
