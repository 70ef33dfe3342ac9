/**
 * A hash table of bytes that is built once and never changes, on the heap as far as there is room
 * and in a file beyond that. It knows nothing of facts. Start at {@link
 * org.peerlog.store.cache.table.HashedTable}.
 */
package org.peerlog.store.cache.table;
