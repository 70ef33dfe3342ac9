/**
 * What one copy keeps so as not to read RocksDB, each part exact at every version. Start at {@link
 * org.peerlog.store.rocks.cached.ReadCache}.
 */
package org.peerlog.store.rocks.cached;
